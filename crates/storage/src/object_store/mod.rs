//! Object stores, and objects that are named by the digest of their contents.

mod union;

use std::fmt::{self, Debug, Display};
use std::io;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::union::StoreUnion;
use crate::StorageError;

/// A store of whole objects, whose names are paths such as `a/b/c`. Every call blocks, ends within
/// a bounded time, and reports a missing object as `NotFound`, and one that it has but cannot read as
/// `InvalidData`. A write is atomic and durable.
pub trait ObjectStore: Send + Sync + Debug {
    /// Fails with `AlreadyExists` instead of overwriting.
    fn create(&self, name: &str, contents: Bytes) -> io::Result<()>;
    fn replace(&self, name: &str, contents: Bytes) -> io::Result<()>;
    fn get(&self, name: &str) -> io::Result<Bytes>;
    /// Reads non-empty ranges concurrently. A result is shorter if its object ends in the range.
    fn get_ranges(&self, ranges: &[(&str, Range<u64>)]) -> Vec<io::Result<Bytes>>;
    /// Returns the names of all objects below `directory`, at any depth, sorted.
    fn list(&self, directory: &str) -> io::Result<Vec<String>>;
}

/// The SHA-256 of an object. Its hexadecimal form is the last part of the object's name.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ObjectDigest([u8; 32]);

impl ObjectDigest {
    pub fn compute(contents: &[u8]) -> Self {
        let digest = ring::digest::digest(&ring::digest::SHA256, contents);
        Self(digest.as_ref().try_into().expect("SHA-256 has 32 bytes"))
    }

    pub fn get_object_name(self, directory: &str) -> String {
        format!("{directory}/{self}")
    }
}

impl Display for ObjectDigest {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

impl Debug for ObjectDigest {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        Display::fmt(self, formatter)
    }
}

/// Stores `contents` in `directory` under their digest. An existing object of that name is
/// replaced only if it is damaged.
pub fn put_object(
    store: &dyn ObjectStore,
    directory: &str,
    contents: Bytes,
) -> Result<ObjectDigest, StorageError> {
    let digest = ObjectDigest::compute(&contents);
    let name = digest.get_object_name(directory);
    match store.create(&name, contents.clone()) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            let is_intact = match store.get(&name) {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => false,
                result => {
                    result.map_err(|it| StorageError::from_object_error(&name, it))? == contents
                }
            };
            if !is_intact {
                store.replace(&name, contents).map_err(StorageError::StoreUnavailable)?;
            }
        }
        result => result.map_err(StorageError::StoreUnavailable)?,
    }
    Ok(digest)
}

/// Returns the objects that [`put_object`] may have written below `directory`, sorted. It leaves out
/// stray files, such as those of an editor or of an interrupted copy.
pub fn list_objects(store: &dyn ObjectStore, directory: &str) -> Result<Vec<String>, StorageError> {
    let is_digest = |text: &str| {
        text.len() == 2 * size_of::<ObjectDigest>() && text.bytes().all(|it| it.is_ascii_hexdigit())
    };
    let mut names = store.list(directory).map_err(StorageError::StoreUnavailable)?;
    names.retain(|name| name.rsplit('/').next().is_some_and(is_digest));
    Ok(names)
}

/// Returns the contents of an object that [`put_object`] wrote, verified against its name.
pub fn get_object(store: &dyn ObjectStore, name: &str) -> Result<Bytes, StorageError> {
    let contents = store.get(name).map_err(|error| StorageError::from_object_error(name, error))?;
    if !name.ends_with(&format!("/{}", ObjectDigest::compute(&contents))) {
        return Err(StorageError::damaged_object(name, "its SHA-256 differs from its name"));
    }
    Ok(contents)
}

/// Copies a verified object, and returns its size. This repairs a damaged one in `destination`.
pub fn copy_object(
    source: &dyn ObjectStore,
    destination: &dyn ObjectStore,
    name: &str,
) -> Result<usize, StorageError> {
    let contents = get_object(source, name)?;
    let (directory, _) = name.rsplit_once('/').expect("the name ends in a digest");
    put_object(destination, directory, contents.clone())?;
    Ok(contents.len())
}

/// Reads `ranges` as one batch. Each result has the requested length.
pub(crate) fn read_ranges(
    store: &dyn ObjectStore,
    ranges: &[(&str, Range<u64>)],
) -> Result<Vec<Bytes>, StorageError> {
    let check = |(result, (name, range)): (io::Result<Bytes>, &(&str, Range<u64>))| match result {
        Ok(bytes) if bytes.len() as u64 == range.end - range.start => Ok(bytes),
        Ok(_) => Err(StorageError::damaged_object(name, "the object is truncated")),
        Err(error) => Err(StorageError::from_object_error(name, error)),
    };
    store.get_ranges(ranges).into_iter().zip(ranges).map(check).collect()
}
