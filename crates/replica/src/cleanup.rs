//! Carries out the steps of a [`crate::recovery::ReplicaCleanup`], on the replica and on its successor.

use bursa_ledger::{InjectedBug, Ledger, is_injected};
use bursa_protocol::wire::encode_value;
use bursa_protocol::{Event, NodeId, RecordBatch, RetainedId, Stamp};
use bursa_storage::{HistoryView, StorageError};
use rand::Rng;

use crate::JobClass;
use crate::context::NodeContext;
use crate::epoch_guard::EpochGuard;
use crate::event_tail::EventTail;
use crate::history_maintainer::read_view;
use crate::local_replica::LocalReplica;
use crate::message::ShardMessage;
use crate::output::Action;
use crate::raft_types::{EntryKind, LogEntry, get_recovery_epoch};
use crate::recovery::{CleanupStep, Containment, StateLossEvidence, Successor};
use crate::retained::write_retained_history;
use crate::shard_outcome::{CleanupOutcome, FileOutcome, ShardOutcome};
use crate::state_machine::StateMachine;

/// Follows proof that the leader of `term`, on `node`, has replaced this replica. Returns whether
/// the state may be discarded. If not yet, the leader's next message continues the check.
pub fn advance_cleanup(
    replica: &mut LocalReplica,
    epoch_guard: &mut EpochGuard,
    node: NodeId,
    term: u64,
    context: &NodeContext,
) -> bool {
    if replica.is_empty() {
        return true;
    }
    let is_same_epoch = epoch_guard.check_recovery_epoch(replica, node, term, context);
    if !is_same_epoch && replica.get_held_epoch().is_some() {
        return false;
    }
    replica.record_evidence(StateLossEvidence::Replaced, context);
    let successor = Successor { node, recovery_epoch: get_recovery_epoch(term), is_same_epoch };
    if replica.is_ledger_spilled() && !replica.consensus.state.is_stopped() {
        return false;
    }
    let Some(cleanup) = replica.consensus.state.get_cleanup_mut() else {
        // A state with a broken invariant cannot be compared, so only Raft vouches for it.
        return is_same_epoch && replica.consensus.state.is_stopped();
    };
    let nonce = replica.rng.random();
    let step = cleanup.advance(successor, nonce, context.get_time());
    if step == CleanupStep::ReadTail {
        start_tail_read(replica, nonce, is_same_epoch, context);
    }
    send_cleanup_message(replica, step);
    step == CleanupStep::Discard
}

/// Within one epoch, Raft guarantees that the successor has every entry that was committed.
fn start_tail_read(
    replica: &mut LocalReplica,
    nonce: u64,
    is_same_epoch: bool,
    context: &NodeContext,
) {
    if !is_same_epoch && replica.consensus.get_detached_entries().next().is_some() {
        return receive_containment(replica, nonce, Containment::Unknown, context);
    }
    if replica.machine.is_none() {
        return receive_containment(replica, nonce, Containment::Contained, context);
    }
    let entry_count =
        if is_same_epoch { replica.consensus.raft.get_applicable_count() } else { u64::MAX };
    let entries = replica.consensus.raft.get_unapplied_entries().take(entry_count as usize);
    let entries = Vec::from_iter(entries.cloned());
    let machine = replica.machine.as_ref().expect("the replica has state");
    let ledger = machine.ledger.clone();
    let read = read_view(machine.history.get_view(), move |view| {
        read_tail(view, ledger.clone(), &entries)
    });
    replica.output.run_history_job(JobClass::Read, read, move |result| {
        ShardOutcome::Cleanup(CleanupOutcome::Tail { nonce, result })
    });
}

fn send_cleanup_message(replica: &mut LocalReplica, step: CleanupStep) {
    match step {
        CleanupStep::Query { node, nonce, tail } => {
            replica.output.send(node, ShardMessage::ContainmentQuery { nonce, tail })
        }
        CleanupStep::LogRetention { node, nonce } => {
            replica.output.send(node, ShardMessage::Retention { nonce: Some(nonce) })
        }
        CleanupStep::Wait | CleanupStep::ReadTail | CleanupStep::Discard => {}
    }
}

/// Only a leader that has applied every commit can tell that an event is missing.
pub fn answer_containment_query(
    replica: &mut LocalReplica,
    peer: NodeId,
    nonce: u64,
    expected: EventTail,
) {
    let is_serving = replica.get_leader().is_some();
    let Some(machine) = replica.machine.as_ref().filter(|_| is_serving) else { return };
    if machine.history.get_event_count() < expected.event_count
        && replica.consensus.raft.get_applicable_count() > 0
    {
        return;
    }
    let view = machine.history.get_view();
    let read = read_view(view, move |view| EventTail::read(view, expected.event_count));
    replica.output.run_history_job(JobClass::Read, read, move |result| {
        let containment = match result {
            Ok(tail) if tail == expected => Containment::Contained,
            Ok(_) if is_injected(InjectedBug::HistoryNotRetained) => Containment::Contained,
            Ok(_) => Containment::Missing,
            Err(_) => Containment::Unknown,
        };
        ShardOutcome::Cleanup(CleanupOutcome::Comparison { peer, nonce, containment })
    });
}

pub fn complete_cleanup_job(
    replica: &mut LocalReplica,
    outcome: CleanupOutcome,
    context: &NodeContext,
) {
    match outcome {
        CleanupOutcome::Comparison { peer, nonce, containment } => {
            replica.output.send(peer, ShardMessage::ContainmentReply { nonce, containment })
        }
        CleanupOutcome::Tail { nonce, result: Ok(EventTail { event_count: 0, .. }) } => {
            receive_containment(replica, nonce, Containment::Contained, context)
        }
        CleanupOutcome::Tail { nonce, result: Ok(tail) } => {
            if let Some(cleanup) = replica.consensus.state.get_cleanup_mut() {
                let step = cleanup.record_tail(nonce, tail, context.get_time());
                send_cleanup_message(replica, step);
            }
        }
        CleanupOutcome::Tail { nonce, result: Err(_) } => {
            receive_containment(replica, nonce, Containment::Unknown, context)
        }
    }
}

pub fn receive_containment(
    replica: &mut LocalReplica,
    nonce: u64,
    containment: Containment,
    context: &NodeContext,
) {
    if replica.consensus.state.record_containment(nonce, containment) {
        replica.leave_consensus(StateLossEvidence::ConflictingCommits, context);
    }
}

pub fn receive_retention_logged(replica: &mut LocalReplica, nonce: u64) {
    if let Some(cleanup) = replica.consensus.state.get_cleanup_mut() {
        cleanup.record_logged_retention(nonce);
    }
}

pub fn is_retention_due(replica: &mut LocalReplica) -> bool {
    replica.consensus.state.get_cleanup_mut().is_some_and(|it| it.is_retention_due())
}

/// Starts writing the replica's state and all its entries to a retained history.
pub fn start_retention(replica: &mut LocalReplica, context: &NodeContext) {
    let base = replica.consensus.raft.get_applied_position();
    let state = replica.machine.as_ref().map(StateMachine::copy_state);
    let entries = replica
        .consensus
        .raft
        .get_unapplied_entries()
        .chain(replica.consensus.get_detached_entries());
    let entries = Vec::from_iter(entries.cloned());
    let digest = state.as_ref().map_or(0, |state| state.ledger.get_digest());
    // The same state gets the same id, so a crash does not make the node retain it twice.
    let mut identity = Vec::new();
    encode_value(
        &(replica.consensus.raft.get_id(), digest, replica.consensus.raft.get_promised_position()),
        &mut identity,
    );
    let id = RetainedId { shard: replica.shard, checksum: crc32fast::hash(&identity) };
    let disk = context.store.disk.clone();
    replica.run_file_job(move || {
        let result = write_retained_history(&*disk, id, (base, state.as_ref()), &entries);
        FileOutcome::Retention(result.map(|()| id))
    });
}

pub fn complete_retention(replica: &mut LocalReplica, id: RetainedId) {
    tracing::warn!(
        shard = replica.shard,
        %id,
        "the shard may lack commits of this replica, which `bursa cluster retained show` lists"
    );
    replica.output.count(|counters| counters.histories_retained += 1);
    replica.output.push(Action::RecordRetention(id));
    if let Some(cleanup) = replica.consensus.state.get_cleanup_mut() {
        cleanup.record_retention();
    }
}

/// Returns the tail of `view` after `entries`, which continue `ledger`.
fn read_tail(
    view: &HistoryView,
    mut ledger: Ledger,
    entries: &[LogEntry],
) -> Result<EventTail, StorageError> {
    let (mut event_count, mut events) = (view.get_event_count(), Vec::<Event>::new());
    let mut record_events = |stamp: Stamp, records: &RecordBatch| {
        for index in 0..records.get_length() {
            if events.last().is_some_and(|last| last.stamp.unix_ms != stamp.unix_ms) {
                // One event of an earlier time is enough to end the tail.
                events.drain(..events.len() - 1);
            }
            let (record, details) = (records.get_record(index), *records.details.get(index));
            events.push(Event { index: event_count, stamp, record, details });
            event_count += 1;
        }
    };
    for entry in entries.iter().filter(|it| it.kind == EntryKind::Ledger && !it.data.is_empty()) {
        ledger.apply(&entry.data, &mut record_events).map_err(std::io::Error::other)?;
    }
    EventTail::read_with(view, event_count, events)
}
