//! The archived segments whose loss the operator has accepted.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use anyhow::anyhow;
use bursa_client::Client;
use bursa_protocol::{ArchiveConfig, BackupProgress, ObjectCheck, ShardId, UploadTarget};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::cut::upload_cut;

/// Has only the shards that have lost a segment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LostSegments(BTreeMap<ShardId, Vec<Range<u64>>>);

impl LostSegments {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Takes the ranges of every shard, in order.
impl FromIterator<Vec<Range<u64>>> for LostSegments {
    fn from_iter<I: IntoIterator<Item = Vec<Range<u64>>>>(shards: I) -> Self {
        Self((0..).zip(shards).filter(|(_, ranges)| !ranges.is_empty()).collect())
    }
}

impl fmt::Display for LostSegments {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let ranges = self.0.iter().flat_map(|(shard, ranges)| {
            ranges.iter().map(move |it| format!("{} to {} of shard {shard}", it.start, it.end - 1))
        });
        write!(formatter, "segments {}", Vec::from_iter(ranges).join(", "))
    }
}

/// Has each shard commit what `archive`, which has the probe `nonce`, lacks after a copy from
/// `source`. Without `accepts_loss`, a shard only drops the segments that have returned.
pub async fn record_lost_segments(
    client: &Client,
    source: &ArchiveConfig,
    (archive, nonce): (&ArchiveConfig, Uuid),
    accepts_loss: bool,
) -> anyhow::Result<LostSegments> {
    let (url, source) = (archive.url.clone(), source.clone());
    let target = UploadTarget::LossRecord { url, nonce, source, accepts_loss };
    let results = upload_cut(client, target, ObjectCheck::Digest).await?.results;
    let shards = results.into_iter().map(|result| match result {
        BackupProgress::LossRecorded(ranges) => Ok(ranges),
        result => Err(anyhow!("a node answered with {result:?}")),
    });
    shards.collect()
}
