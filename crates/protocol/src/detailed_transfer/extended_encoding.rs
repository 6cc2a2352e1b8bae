//! Encodes a list of [`TransferDetails`] with the fields of cluster version 8. For `#[serde(with)]`.

use serde::{Deserialize, Deserializer, Serializer};

use super::{PostingSource, SOURCE_COUNT_MAX, TransferDetails};
use crate::bounded::{decode_batch, decode_list};

#[derive(Deserialize)]
struct ExtendedDetails(
    TransferDetails,
    Option<u16>,
    #[serde(deserialize_with = "decode_list::<_, _, SOURCE_COUNT_MAX>")] Vec<(u8, PostingSource)>,
    bool,
    bool,
);

pub fn serialize<S: Serializer>(
    list: &[TransferDetails],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer
        .collect_seq(list.iter().map(|it| (it, it.code, &it.sources, it.is_seizure, it.is_capture)))
}

pub fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<TransferDetails>, D::Error> {
    let merge = |ExtendedDetails(details, code, sources, is_seizure, is_capture)| TransferDetails {
        code,
        sources,
        is_seizure,
        is_capture,
        ..details
    };
    Ok(decode_batch(deserializer)?.into_iter().map(merge).collect())
}
