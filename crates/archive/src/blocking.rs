//! Runs an asynchronous store on threads of its own, with a timeout on every call.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bursa_storage::ObjectStore;
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, executor};
use object_store::path::Path;
use object_store::{DynObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

/// A client waits for these reads.
const RANGE_TIMEOUT: Duration = Duration::from_secs(4);
const OBJECT_TIMEOUT: Duration = Duration::from_secs(30);

/// Bounds the sockets, or the threads and files, of ranged reads.
const CONCURRENT_RANGES_MAX: usize = 64;

#[derive(Debug)]
pub struct BlockingStore {
    store: Arc<DynObjectStore>,
    range_permits: Arc<Semaphore>,
    /// Absent only while the store is dropped.
    runtime: Option<Runtime>,
}

impl BlockingStore {
    pub fn new(store: Arc<DynObjectStore>) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(2)
            .max_blocking_threads(CONCURRENT_RANGES_MAX)
            .thread_name("object-store")
            .enable_all()
            .build()?;
        let range_permits = Arc::new(Semaphore::new(CONCURRENT_RANGES_MAX));
        Ok(Self { store, range_permits, runtime: Some(runtime) })
    }

    fn run_task<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> T {
        let runtime = self.runtime.as_ref().expect("the store is not being dropped");
        executor::block_on(runtime.spawn(task)).expect("a store's task does not panic")
    }

    fn put(&self, name: &str, contents: Bytes, mode: PutMode) -> io::Result<()> {
        let (store, path) = (self.store.clone(), Path::from(name));
        self.run_task(limit_time(OBJECT_TIMEOUT, async move {
            store.put_opts(&path, contents.into(), mode.into()).await.map(drop)
        }))
    }
}

impl ObjectStore for BlockingStore {
    fn create(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.put(name, contents, PutMode::Create)
    }

    fn replace(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.put(name, contents, PutMode::Overwrite)
    }

    fn get(&self, name: &str) -> io::Result<Bytes> {
        let (store, path) = (self.store.clone(), Path::from(name));
        self.run_task(limit_time(
            OBJECT_TIMEOUT,
            async move { store.get(&path).await?.bytes().await },
        ))
    }

    fn get_ranges(&self, ranges: &[(&str, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        let reads = ranges.iter().map(|(name, range)| {
            let (store, permits) = (self.store.clone(), self.range_permits.clone());
            let (path, range) = (Path::from(*name), range.clone());
            limit_time(RANGE_TIMEOUT, async move {
                let _permit = permits.acquire().await;
                store.get_range(&path, range).await
            })
        });
        self.run_task(join_all(reads))
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        let (store, directory) = (self.store.clone(), Path::from(directory));
        self.run_task(async move {
            let (mut objects, mut names) = (store.list(Some(&directory)), Vec::new());
            while let Some(object) =
                limit_time(OBJECT_TIMEOUT, async { objects.next().await.transpose() }).await?
            {
                names.push(object.location.to_string());
            }
            names.sort_unstable();
            Ok(names)
        })
    }
}

impl Drop for BlockingStore {
    /// Dropping a runtime would wait for a hung mount, and panic in asynchronous code.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

async fn limit_time<T>(
    timeout: Duration,
    request: impl Future<Output = object_store::Result<T>>,
) -> io::Result<T> {
    let result = tokio::time::timeout(timeout, request).await.map_err(|_| {
        io::Error::new(io::ErrorKind::TimedOut, format!("no response within {timeout:?}"))
    })?;
    result.map_err(|error| {
        let kind = match error {
            object_store::Error::NotFound { .. } => io::ErrorKind::NotFound,
            object_store::Error::AlreadyExists { .. } => io::ErrorKind::AlreadyExists,
            _ => io::ErrorKind::Other,
        };
        io::Error::new(kind, error)
    })
}
