//! Runs an asynchronous store on threads of its own, with a timeout on every call.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bursa_storage::ObjectStore;
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, executor};
use object_store::path::Path;
use object_store::{
    DynObjectStore, GetOptions, GetResult, GetResultPayload, ObjectStoreExt, PutMode,
};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::directory::write_object;
use crate::error::{convert_bucket_error, convert_directory_error, get_status, is_interruption};

/// A client waits for these reads.
const RANGE_TIMEOUT: Duration = Duration::from_secs(4);

/// For a response, and for each further part of it. A slow download therefore never times out.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// An upload and the read of a file report no progress, so their timeout assumes this rate.
const BYTES_PER_SECOND_MIN: u64 = 16 << 10;

/// Bounds the sockets, or the threads and files, of ranged reads.
const CONCURRENT_RANGES_MAX: usize = 64;

/// The pool can hold several connections that the server has closed.
const INTERRUPTED_RETRY_COUNT: usize = 4;

const RANGE_NOT_SATISFIABLE: u16 = 416;

pub struct BlockingStore {
    backend: Backend,
    range_permits: Arc<Semaphore>,
    /// Absent only while the store is dropped.
    runtime: Option<Runtime>,
}

#[derive(Clone)]
pub struct Backend {
    pub store: Arc<DynObjectStore>,
    /// The root of a store in the file system.
    pub directory: Option<PathBuf>,
    /// That of a bucket's server.
    pub host: Option<Arc<str>>,
}

impl BlockingStore {
    pub fn new(backend: Backend) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(2)
            .max_blocking_threads(CONCURRENT_RANGES_MAX)
            .thread_name("object-store")
            .enable_all()
            .build()?;
        let range_permits = Arc::new(Semaphore::new(CONCURRENT_RANGES_MAX));
        Ok(Self { backend, range_permits, runtime: Some(runtime) })
    }

    fn run_task<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> T {
        let runtime = self.runtime.as_ref().expect("the store is not being dropped");
        if let Some(host) = &self.backend.host {
            // The timeouts of `task` are shorter than a lookup beside a silent nameserver.
            bursa_dial::start_first_lookup(host);
            executor::block_on(bursa_dial::wait_for_first_lookup(host));
        }
        executor::block_on(runtime.spawn(task)).expect("a store's task does not panic")
    }
}

impl ObjectStore for BlockingStore {
    fn create(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.run_task(self.backend.clone().put_object(name.into(), contents, PutMode::Create))
    }

    fn replace(&self, name: &str, contents: Bytes) -> io::Result<()> {
        self.run_task(self.backend.clone().put_object(name.into(), contents, PutMode::Overwrite))
    }

    fn get(&self, name: &str) -> io::Result<Bytes> {
        self.run_task(self.backend.clone().get_object(name.into()))
    }

    fn get_ranges(&self, ranges: &[(&str, Range<u64>)]) -> Vec<io::Result<Bytes>> {
        let reads = ranges.iter().map(|(name, range)| {
            let (backend, permits) = (self.backend.clone(), self.range_permits.clone());
            let (path, range) = (Path::from(*name), range.clone());
            async move {
                let read = async {
                    let _permit = permits.acquire().await;
                    backend.get_range(&path, range).await
                };
                limit_time(RANGE_TIMEOUT, read).await?
            }
        });
        self.run_task(join_all(reads))
    }

    fn list(&self, directory: &str) -> io::Result<Vec<String>> {
        self.run_task(self.backend.clone().list_objects(directory.into()))
    }
}

/// The derived form would print the credentials' provider.
impl std::fmt::Debug for BlockingStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("BlockingStore").finish_non_exhaustive()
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

impl Backend {
    async fn put_object(self, path: Path, contents: Bytes, mode: PutMode) -> io::Result<()> {
        let timeout = get_transfer_timeout(contents.len() as u64);
        if let Some(root) = self.directory {
            let write = move || write_object(&root, path.as_ref(), &contents, &mode);
            return limit_time(timeout, spawn_blocking(write)).await??;
        }
        let request = async {
            // `object_store` repeats no conditional write that may have arrived, but MinIO resets a
            // connection after each 412. Every caller takes `AlreadyExists` for its own object too.
            let send = || self.store.put_opts(&path, contents.clone().into(), mode.clone().into());
            for _ in 0..INTERRUPTED_RETRY_COUNT {
                match send().await {
                    Err(error) if mode == PutMode::Create && is_interruption(&error) => {}
                    result => return result,
                }
            }
            send().await
        };
        self.run_request(timeout, request).await.map(drop)
    }

    async fn get_object(self, path: Path) -> io::Result<Bytes> {
        read_twice(|| async {
            let response = self.run_request(IDLE_TIMEOUT, self.store.get(&path)).await?;
            Ok(self.read_body(response).await)
        })
        .await
    }

    async fn read_body(&self, response: GetResult) -> io::Result<Bytes> {
        let GetResultPayload::Stream(mut chunks) = response.payload else {
            return self
                .run_request(get_transfer_timeout(response.meta.size), response.bytes())
                .await;
        };
        let mut contents = Vec::new();
        while let Some(chunk) =
            self.run_request(IDLE_TIMEOUT, async { chunks.next().await.transpose() }).await?
        {
            contents.extend_from_slice(&chunk);
        }
        Ok(contents.into())
    }

    /// Returns nothing for a range that starts past the end, since a truncated object is no outage.
    async fn get_range(&self, path: &Path, range: Range<u64>) -> io::Result<Bytes> {
        read_twice(|| async {
            let options = GetOptions::new().with_range(Some(range.clone()));
            match self.store.get_opts(path, options).await {
                Ok(response) => Ok(response.bytes().await.map_err(|it| self.convert_error(it))),
                Err(error) if self.is_past_end(path, range.start, &error).await => {
                    Ok(Ok(Bytes::new()))
                }
                Err(error) => Err(self.convert_error(error)),
            }
        })
        .await
    }

    async fn is_past_end(&self, path: &Path, offset: u64, error: &object_store::Error) -> bool {
        matches!(error, object_store::Error::Generic { .. })
            && match self.directory {
                Some(_) => self.store.head(path).await.is_ok_and(|it| it.size <= offset),
                None => get_status(error) == Some(RANGE_NOT_SATISFIABLE),
            }
    }

    async fn list_objects(self, directory: Path) -> io::Result<Vec<String>> {
        let (mut objects, mut names) = (self.store.list(Some(&directory)), Vec::new());
        while let Some(object) =
            self.run_request(IDLE_TIMEOUT, async { objects.next().await.transpose() }).await?
        {
            names.push(object.location.to_string());
        }
        names.sort_unstable();
        Ok(names)
    }

    async fn run_request<T>(
        &self,
        timeout: Duration,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> io::Result<T> {
        limit_time(timeout, request).await?.map_err(|error| self.convert_error(error))
    }

    fn convert_error(&self, error: object_store::Error) -> io::Error {
        match self.directory {
            Some(_) => convert_directory_error(error),
            None => convert_bucket_error(error),
        }
    }
}

/// `read` returns the result of the body once the store has found the object. If the body fails
/// twice, the store is up and the object is unreadable, as on a bad sector. That is `InvalidData`.
async fn read_twice<F>(read: impl Fn() -> F) -> io::Result<Bytes>
where
    F: Future<Output = io::Result<io::Result<Bytes>>>,
{
    // A timeout has its own kind, and says nothing about the object.
    let is_failure = |error: &io::Error| error.kind() == io::ErrorKind::Other;
    match read().await? {
        Err(error) if is_failure(&error) => match read().await? {
            Err(error) if is_failure(&error) => {
                Err(io::Error::new(io::ErrorKind::InvalidData, error))
            }
            result => result,
        },
        result => result,
    }
}

fn get_transfer_timeout(size_bytes: u64) -> Duration {
    IDLE_TIMEOUT + Duration::from_secs(size_bytes / BYTES_PER_SECOND_MIN)
}

async fn limit_time<T>(timeout: Duration, request: impl Future<Output = T>) -> io::Result<T> {
    tokio::time::timeout(timeout, request).await.map_err(|_| {
        io::Error::new(io::ErrorKind::TimedOut, format!("no response within {timeout:?}"))
    })
}
