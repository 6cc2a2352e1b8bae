//! The fields that a later version adds to a value which earlier binaries must still decode.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::wire::{DecodeError, decode_value, encode_value};

pub trait Extension: Serialize + DeserializeOwned {
    /// Never reused. A changed encoding takes a new tag.
    const TAG: u32;
}

/// Encoded values by tag. A binary keeps those that it does not know, so an older client's update of
/// the cluster map loses none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Extensions(BTreeMap<u32, Bytes>);

impl Extensions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get<T: Extension>(&self) -> Result<Option<T>, DecodeError> {
        self.0.get(&T::TAG).map(|bytes| decode_value(bytes)).transpose()
    }

    pub fn insert<T: Extension>(&mut self, value: &T) {
        let mut bytes = Vec::new();
        encode_value(value, &mut bytes);
        self.0.insert(T::TAG, bytes.into());
    }

    /// Takes the value that `source` has for `tag`, if any.
    pub(crate) fn copy_value(&mut self, source: &Self, tag: u32) {
        self.0.extend(source.0.get(&tag).map(|bytes| (tag, bytes.clone())));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeStatus;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct LaterField(String);

    impl Extension for LaterField {
        const TAG: u32 = 1000;
    }

    #[test]
    fn a_binary_that_does_not_know_an_extension_keeps_it() {
        let mut status = NodeStatus::default();
        assert_eq!(status.extensions.get::<LaterField>(), Ok(None));
        status.extensions.insert(&LaterField("east".into()));
        let mut bytes = Vec::new();
        encode_value(&status, &mut bytes);
        let decoded: NodeStatus = decode_value(&bytes).unwrap();
        assert_eq!(decoded.extensions.get(), Ok(Some(LaterField("east".into()))));
    }
}
