use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fmt, io};

use bursa_storage::ObjectStore;
use bytes::Bytes;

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
    /// The former contents of the objects that were damaged on purpose.
    intact_objects: BTreeMap<String, Bytes>,
    fault: Option<StoreFault>,
    request_count: u64,
    /// The requests that ran concurrently with an earlier one of the same call.
    concurrent_request_count: u64,
}

impl MemoryObjectStore {
    pub fn set_fault(&self, fault: Option<StoreFault>) {
        self.lock().fault = fault;
    }

    /// Replaces the object `name` with `contents`, or removes it, until [`Self::restore_objects`].
    pub fn damage_object(&self, name: &str, contents: Option<Bytes>) {
        let mut state = self.lock();
        let intact = state.objects.remove(name).expect("the object exists");
        state.objects.extend(contents.map(|contents| (name.to_owned(), contents)));
        state.intact_objects.entry(name.to_owned()).or_insert(intact);
    }

    /// Undoes every [`Self::damage_object`].
    pub fn restore_objects(&self) {
        let State { objects, intact_objects, .. } = &mut *self.lock();
        objects.append(intact_objects);
    }

    /// Returns the objects that [`Self::restore_objects`] would leave unchanged.
    pub fn list_undamaged_objects(&self) -> Vec<(String, Bytes)> {
        let state = self.lock();
        let objects = state.objects.iter();
        let undamaged = objects.filter(|(name, _)| !state.intact_objects.contains_key(*name));
        undamaged.map(|(name, contents)| (name.clone(), contents.clone())).collect()
    }

    /// Returns a handle that reads despite [`StoreFault::Down`] and [`Self::damage_object`], for a
    /// checker.
    pub fn without_faults(&self) -> Self {
        Self { ignores_faults: true, ..self.clone() }
    }

    /// Returns the number of requests so far. Each range counts as one.
    pub fn get_request_count(&self) -> u64 {
        self.lock().request_count
    }

    /// Returns the number of round trips so far. The ranges of one call share one.
    pub fn get_round_trip_count(&self) -> u64 {
        let state = self.lock();
        state.request_count - state.concurrent_request_count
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
        let state = self.begin_request()?;
        let intact = state.intact_objects.get(name).filter(|_| self.ignores_faults);
        intact.or(state.objects.get(name)).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    fn get_ranges(&self, ranges: &[(&str, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        let get_range = |(name, range): &(&str, Range<u64>)| {
            let contents = self.get(name)?;
            let [start, end] = [range.start, range.end].map(|at| contents.len().min(at as usize));
            Ok(contents.slice(start..end))
        };
        let results = ranges.iter().map(get_range).collect();
        self.lock().concurrent_request_count += ranges.len().saturating_sub(1) as u64;
        results
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        let (state, prefix) = (self.begin_request()?, format!("{directory}/"));
        let intact_objects = Some(&state.intact_objects).filter(|_| self.ignores_faults);
        let names = intact_objects.into_iter().chain([&state.objects]).flat_map(|objects| {
            let names = objects.range(prefix.clone()..).map(|(name, _)| name);
            names.take_while(|name| name.starts_with(&prefix))
        });
        Ok(BTreeSet::from_iter(names.cloned()).into_iter().collect())
    }
}

impl fmt::Debug for MemoryObjectStore {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("MemoryObjectStore").finish_non_exhaustive()
    }
}
