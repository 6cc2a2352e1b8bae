use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::ObjectStore;

/// A read-only view of the objects of several stores. A read goes to the first that has the object.
#[derive(Debug)]
pub struct StoreUnion(pub Vec<Arc<dyn ObjectStore>>);

impl StoreUnion {
    /// The object is `NotFound` only if every store says so.
    fn read_first(
        &self,
        read: impl Fn(&dyn ObjectStore) -> io::Result<Bytes>,
    ) -> io::Result<Bytes> {
        let mut last_error = io::ErrorKind::NotFound.into();
        for store in &self.0 {
            match read(&**store) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => last_error = error,
                result => return result,
            }
        }
        Err(last_error)
    }
}

impl ObjectStore for StoreUnion {
    fn create(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn replace(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.create(name, contents)
    }

    fn get(&self, name: &str) -> io::Result<Bytes> {
        self.read_first(|store| store.get(name))
    }

    fn get_ranges(&self, ranges: &[(&str, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        let get_range =
            |range| self.read_first(|it| it.get_ranges(std::slice::from_ref(range)).remove(0));
        ranges.iter().map(get_range).collect()
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        let lists = self.0.iter().map(|store| store.list(directory));
        let names = BTreeSet::from_iter(lists.collect::<io::Result<Vec<_>>>()?.concat());
        Ok(names.into_iter().collect())
    }
}
