//! The results of a replica's jobs, which the node returns to it as inputs.

mod pipeline;

use bursa_ledger::Ledger;
use bursa_protocol::wire::Rope;
use bursa_protocol::{NodeId, RetainedId};
use bursa_storage::{RepairReport, Segment, StorageError};
use bytes::Bytes;

pub use self::pipeline::{PipelineOutcome, RefundReadOutcome, RunningSum};
use crate::event_tail::EventTail;
use crate::history_maintainer::{ArchiveRead, HistoryFileOutcome, MaintenanceOutcome};
use crate::message::{CommitProbe, Part};
use crate::raft_types::LogPosition;
use crate::reads::ReadJobResult;
use crate::recovery::Containment;
use crate::snapshot::SnapshotHeader;
use crate::state_machine::StateMachine;

pub enum ShardOutcome {
    File(FileOutcome),
    Pipeline(PipelineOutcome),
    Read(Box<ReadJobResult>),
    SegmentRead(SegmentRead),
    ArchiveNeeded(ArchiveRead<Self>),
    Maintenance(MaintenanceOutcome),
    EventRead(EventRead),
    Cleanup(CleanupOutcome),
}

pub enum FileOutcome {
    History(HistoryFileOutcome),
    /// With whether the file has parity.
    Checkpoint(Result<(SnapshotHeader, bool), StorageError>),
    Download(DownloadOutcome),
    Export {
        last_entry: LogPosition,
        state: Rope,
    },
    Install(Result<(SnapshotHeader, Box<StateMachine>), StorageError>),
    Spill(SpillOutcome),
    Recovery(Result<SnapshotHeader, StorageError>),
    Retention(Result<RetainedId, StorageError>),
    Deletion(Result<(), StorageError>),
}

pub enum SpillOutcome {
    /// A failure returns the ledger.
    Write(Result<(), (StorageError, Box<Ledger>)>),
    Reload(Result<Box<Ledger>, StorageError>),
    Deletion(Result<(), StorageError>),
}

pub struct SegmentRead {
    pub peer: NodeId,
    pub part: Part,
    pub result: std::io::Result<Bytes>,
    /// Why this replica's own file fails verification.
    pub damage: Option<StorageError>,
}

pub struct DownloadOutcome {
    pub segment: Segment,
    /// Absent if the copy was not written.
    pub result: Result<Option<RepairReport>, StorageError>,
}

/// The events before index `probe.event_count`, as the leader or the follower has read them.
pub struct EventRead {
    pub probe: CommitProbe,
    /// Present if the follower has read them.
    pub leader_tail: Option<EventTail>,
    pub result: Result<EventTail, StorageError>,
}

pub enum CleanupOutcome {
    Tail {
        nonce: u64,
        result: Result<EventTail, StorageError>,
    },
    /// On the successor, for `peer`.
    Comparison {
        peer: NodeId,
        nonce: u64,
        containment: Containment,
    },
}

impl From<PipelineOutcome> for ShardOutcome {
    fn from(outcome: PipelineOutcome) -> Self {
        Self::Pipeline(outcome)
    }
}
