//! The cursors of lists that are not histories: a position, and a checksum that ties it to its list.

use std::fmt::Display;

use bursa_protocol::ClusterVersion;

use crate::Client;

/// Earlier nodes issue and accept only the bare position.
const CHECKSUM_VERSION: ClusterVersion = ClusterVersion(9);

impl Client {
    /// `list` names the resource, and `position` has no underscore.
    pub fn encode_list_cursor(&self, list: &str, position: impl Display) -> String {
        match self.get_map().cluster_version >= CHECKSUM_VERSION {
            true => append_checksum(list, &position.to_string()),
            false => position.to_string(),
        }
    }
}

/// Returns the position of `cursor`, or `None` if it was issued for another list.
pub fn decode_list_cursor<'a>(list: &str, cursor: &'a str) -> Option<&'a str> {
    // Cursors do not expire, so those of version 0.4.0 stay valid.
    let Some((position, _)) = cursor.split_once('_') else { return Some(cursor) };
    (append_checksum(list, position) == cursor).then_some(position)
}

fn append_checksum(list: &str, position: &str) -> String {
    format!("{position}_{:x}", crc32fast::hash(format!("{position}_{list}").as_bytes()))
}
