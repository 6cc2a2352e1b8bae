//! Limits on what the requests in progress hold in memory.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::Problem;

const BODY_BYTES_MAX: usize = 128 << 20;
const PAGE_RECORD_COUNT_MAX: usize = 1 << 20;
const EXPORT_COUNT_MAX: usize = 32;

/// A reservation ends when its permit is dropped.
pub(crate) struct Budget {
    body_bytes: Arc<Semaphore>,
    page_records: Semaphore,
    exports: Arc<Semaphore>,
}

impl Default for Budget {
    fn default() -> Self {
        Self {
            body_bytes: Arc::new(Semaphore::new(BODY_BYTES_MAX)),
            page_records: Semaphore::new(PAGE_RECORD_COUNT_MAX),
            exports: Arc::new(Semaphore::new(EXPORT_COUNT_MAX)),
        }
    }
}

impl Budget {
    /// Refuses instead of waiting, so that overload is shed before any parsing.
    pub fn reserve_body(&self, length: u32) -> Result<OwnedSemaphorePermit, Problem> {
        Arc::clone(&self.body_bytes).try_acquire_many_owned(length).map_err(|_| {
            Problem::unavailable(format!(
                "request bodies in progress exceed {BODY_BYTES_MAX} bytes"
            ))
        })
    }

    /// Waits, since a page takes milliseconds and a reader may ask for one of every shard at once.
    pub async fn reserve_page(&self, record_count: u32) -> SemaphorePermit<'_> {
        self.page_records.acquire_many(record_count).await.expect("the semaphore is never closed")
    }

    pub fn reserve_export(&self) -> Result<OwnedSemaphorePermit, Problem> {
        Arc::clone(&self.exports).try_acquire_owned().map_err(|_| {
            Problem::unavailable(format!("{EXPORT_COUNT_MAX} exports are in progress"))
        })
    }
}
