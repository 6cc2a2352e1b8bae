//! The reads of one connection that `Request::CancelRead` can end.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use tokio_util::sync::CancellationToken;

const PRUNED_LENGTH_MIN: usize = 64;

#[derive(Default)]
pub struct OpenReads {
    /// By tag. A read has ended once its token is dropped.
    cancellations: HashMap<u64, Weak<CancellationToken>>,
    /// The ended reads are removed at this length.
    next_pruned_length: usize,
}

impl OpenReads {
    pub fn add_read(&mut self, tag: u64) -> Arc<CancellationToken> {
        if self.cancellations.len() >= self.next_pruned_length {
            self.cancellations.retain(|_, cancellation| cancellation.strong_count() > 0);
            self.next_pruned_length = PRUNED_LENGTH_MIN.max(2 * self.cancellations.len());
        }
        let cancellation = Arc::default();
        self.cancellations.insert(tag, Arc::downgrade(&cancellation));
        cancellation
    }

    pub fn cancel_read(&mut self, tag: u64) {
        if let Some(cancellation) = self.cancellations.remove(&tag).and_then(|it| it.upgrade()) {
            cancellation.cancel();
        }
    }
}
