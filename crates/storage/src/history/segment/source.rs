//! Batched reads of segments, which may be in files or in the archive.

use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::file::PAYLOAD_OFFSET;
use crate::{Archive, DiskFile, StorageError};

/// Where the payload of a segment is read from.
pub enum Source {
    File { name: String, file: Box<dyn DiskFile> },
    Object { name: String, archive: Arc<Archive> },
}

impl Source {
    pub fn describe_damage(&self, detail: impl Display) -> StorageError {
        match self {
            Self::File { name, .. } => StorageError::damaged(name, detail),
            Self::Object { name, .. } => StorageError::damaged_object(name, detail),
        }
    }
}

/// Reads ranges of payloads. All reads start before any is waited for. The objects must be in one
/// store.
pub fn read_extents(extents: &[(&Source, Range<usize>)]) -> Result<Vec<Bytes>, StorageError> {
    let (mut archive, mut object_ranges) = (None, Vec::new());
    for (source, extent) in extents.iter().filter(|(_, extent)| !extent.is_empty()) {
        match source {
            // A single read has nothing to overlap with.
            Source::File { .. } if extents.len() == 1 => {}
            Source::File { file, .. } => {
                file.prefetch((PAYLOAD_OFFSET + extent.start) as u64, extent.len() as u64);
            }
            Source::Object { name, archive: object_archive } => {
                archive = Some(object_archive);
                object_ranges.push((name.as_str(), extent.start as u64..extent.end as u64));
            }
        }
    }
    let objects = archive.map(|archive| archive.read_ranges(&object_ranges)).transpose()?;
    let mut objects = objects.into_iter().flatten();
    let read_extent = |(source, extent): &(&Source, Range<usize>)| match source {
        _ if extent.is_empty() => Ok(Bytes::new()),
        Source::Object { .. } => Ok(objects.next().expect("each range has a result")),
        Source::File { name, file } => {
            let mut bytes = vec![0; extent.len()];
            file.read_at((PAYLOAD_OFFSET + extent.start) as u64, &mut bytes)
                .map_err(|error| StorageError::from_required_read(name, error))?;
            Ok(bytes.into())
        }
    };
    extents.iter().map(read_extent).collect()
}
