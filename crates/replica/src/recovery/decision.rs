//! Decides between the commit of a recovery, by its job, and its abort, by the executor. The job's
//! writes can hang for any time, so it asks only just before it replaces the snapshot file.

use std::sync::{Mutex, MutexGuard};

#[derive(Default)]
pub struct RecoveryDecision(Mutex<Option<Decision>>);

#[derive(PartialEq)]
enum Decision {
    Commit,
    Abort { reason: String },
}

impl RecoveryDecision {
    /// Returns whether the job may replace the snapshot file.
    pub fn request_commit(&self) -> bool {
        *self.lock().get_or_insert(Decision::Commit) == Decision::Commit
    }

    /// The job must have found the snapshot file unchanged.
    pub fn revert_commit(&self) {
        self.lock().take_if(|decision| *decision == Decision::Commit);
    }

    pub fn request_abort(&self, reason: String) {
        self.lock().get_or_insert(Decision::Abort { reason });
    }

    pub fn get_abort_reason(&self) -> Option<String> {
        match &*self.lock() {
            Some(Decision::Abort { reason }) => Some(reason.clone()),
            _ => None,
        }
    }

    fn lock(&self) -> MutexGuard<'_, Option<Decision>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
