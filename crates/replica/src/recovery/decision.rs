//! Orders the write of a recovery's snapshot, by its job, and its abort, by the executor. The job's
//! writes can hang for any time, so it asks only just before it replaces the snapshot file.

use std::sync::{Mutex, MutexGuard};

#[derive(Default)]
pub struct RecoveryDecision(Mutex<Decision>);

#[derive(Default)]
struct Decision {
    is_committed: bool,
    abort_reason: Option<String>,
}

impl RecoveryDecision {
    /// Returns whether the job may replace the snapshot file.
    pub fn request_commit(&self) -> bool {
        let mut decision = self.lock();
        decision.is_committed |= decision.abort_reason.is_none();
        decision.abort_reason.is_none()
    }

    /// The snapshot file must be known to hold the state from before the recovery.
    pub fn revert_commit(&self) {
        self.lock().is_committed = false;
    }

    /// Whether the snapshot file may be the recovery's, so that a start would complete it.
    pub fn is_committed(&self) -> bool {
        self.lock().is_committed
    }

    /// Has no effect while the recovery is committed.
    pub fn request_abort(&self, reason: String) {
        let mut decision = self.lock();
        if !decision.is_committed {
            decision.abort_reason.get_or_insert(reason);
        }
    }

    /// Also aborts a committed recovery, whose snapshot file the executor must then overwrite.
    pub fn force_abort(&self, reason: String) {
        self.lock().abort_reason.get_or_insert(reason);
    }

    pub fn get_abort_reason(&self) -> Option<String> {
        self.lock().abort_reason.clone()
    }

    fn lock(&self) -> MutexGuard<'_, Decision> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
