use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fmt, io};

use bytes::Bytes;

use super::ObjectStore;

/// An object store for tests and the simulator. Clones share their objects.
#[derive(Clone, Default)]
pub struct MemoryObjectStore {
    state: Arc<Mutex<State>>,
    ignores_faults: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreFault {
    /// Every call fails.
    Down,
    /// Writes fail.
    Full,
    /// Writes take effect, but report a timeout.
    LostReplies,
}

#[derive(Default)]
struct State {
    objects: BTreeMap<String, Bytes>,
    fault: Option<StoreFault>,
    request_count: u64,
}

impl MemoryObjectStore {
    pub fn set_fault(&self, fault: Option<StoreFault>) {
        self.lock().fault = fault;
    }

    /// Returns a handle that can read while the store is down, for a checker.
    pub fn without_outages(&self) -> Self {
        Self { ignores_faults: true, ..self.clone() }
    }

    /// Returns the number of requests so far. Each range counts as one.
    pub fn get_request_count(&self) -> u64 {
        self.lock().request_count
    }

    /// Gives direct access to the objects, regardless of any fault.
    pub fn edit_objects<T>(&self, edit: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> T {
        edit(&mut self.lock().objects)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    fn begin_request(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.lock();
        state.request_count += 1;
        match state.fault {
            Some(StoreFault::Down) if !self.ignores_faults => {
                Err(io::ErrorKind::ConnectionRefused.into())
            }
            _ => Ok(state),
        }
    }
}

impl State {
    fn write(&mut self, name: &str, contents: Bytes) -> io::Result<()> {
        if self.fault == Some(StoreFault::Full) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.objects.insert(name.to_owned(), contents);
        match self.fault {
            Some(StoreFault::LostReplies) => Err(io::ErrorKind::TimedOut.into()),
            _ => Ok(()),
        }
    }
}

impl ObjectStore for MemoryObjectStore {
    fn create(&self, name: &str, contents: Bytes) -> io::Result<()> {
        let mut state = self.begin_request()?;
        if state.objects.contains_key(name) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        state.write(name, contents)
    }

    fn replace(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.begin_request()?.write(name, contents)
    }

    fn get(&self, name: &str) -> io::Result<Bytes> {
        self.begin_request()?.objects.get(name).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    fn get_ranges(&self, ranges: &[(&str, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        let get_range = |(name, range): &(&str, Range<u64>)| {
            let contents = self.get(name)?;
            let [start, end] = [range.start, range.end].map(|at| contents.len().min(at as usize));
            Ok(contents.slice(start..end))
        };
        ranges.iter().map(get_range).collect()
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        let (state, prefix) = (self.begin_request()?, format!("{directory}/"));
        let names = state.objects.range(prefix.clone()..).map(|(name, _)| name);
        Ok(names.take_while(|name| name.starts_with(&prefix)).cloned().collect())
    }
}

impl fmt::Debug for MemoryObjectStore {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("MemoryObjectStore").finish_non_exhaustive()
    }
}
