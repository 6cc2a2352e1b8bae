//! What the maintainer asks its replica to do, and the results of its jobs.

use std::collections::BTreeSet;

use bursa_protocol::{NodeCounters, NodeId};
use bursa_storage::{IdIndexOutcome, ManifestUpdate, StatementIndexOutcome};
use bytes::Bytes;

use super::archiver::TaskOutcome;
use super::backups::BackupResult;
use super::scrubber::ScrubOutcome;
use crate::JobClass;
use crate::permits::Permit;
use crate::state_machine::BackupKey;

#[derive(Default)]
pub struct MaintenanceOutput {
    actions: Vec<MaintenanceAction>,
}

pub enum MaintenanceAction {
    Run {
        class: JobClass,
        work: Box<dyn FnOnce() -> MaintenanceOutcome + Send>,
    },
    /// Asks `peer` for its file of segment `number`, damaged or not.
    FetchCopy {
        peer: NodeId,
        number: u64,
    },
    /// Tells the shard's other replicas of an object that this one cannot repair.
    AnnounceDamagedObject(String),
    /// A replica that no longer leads drops the update, and the next leader finds the objects.
    ProposeUpdate(ManifestUpdate),
    /// The snapshot file is damaged. The state in memory is intact, so a checkpoint repairs it.
    RewriteSnapshot,
    AddCount(fn(&mut NodeCounters) -> &mut u64, u64),
}

pub enum MaintenanceOutcome {
    ArchiveTask(TaskOutcome),
    ArchivedCopies {
        number: u64,
        copies: Vec<Bytes>,
    },
    /// Those that were known before a restart.
    DamagedObjects(BTreeSet<String>),
    DiskScrub(ScrubOutcome),
    Backup {
        key: BackupKey,
        result: BackupResult,
    },
    IdIndex(IdIndexOutcome),
    StatementIndex {
        outcome: StatementIndexOutcome,
        permit: Option<Permit>,
    },
}

impl MaintenanceOutput {
    pub fn push(&mut self, action: MaintenanceAction) {
        self.actions.push(action);
    }

    pub fn run_job(
        &mut self,
        class: JobClass,
        work: impl FnOnce() -> MaintenanceOutcome + Send + 'static,
    ) {
        self.push(MaintenanceAction::Run { class, work: Box::new(work) });
    }

    pub fn add_count(&mut self, get_counter: fn(&mut NodeCounters) -> &mut u64, amount: u64) {
        self.push(MaintenanceAction::AddCount(get_counter, amount));
    }

    pub fn take_actions(&mut self) -> Vec<MaintenanceAction> {
        std::mem::take(&mut self.actions)
    }
}
