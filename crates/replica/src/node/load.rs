//! Loads each replica from its snapshot and the WAL, with the validity that they allow.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bursa_ledger::{InjectedBug, is_injected};
use bursa_protocol::ShardId;
use bursa_storage::{StorageError, WalRecovery, parse_segment_name};

use crate::consensus_replica::LogRepair;
use crate::context::NodeContext;
use crate::local_replica::StoredReplica;
use crate::node_services::NodeServices;
use crate::raft_group::LogPromise;
use crate::raft_types::{GENESIS, LogPosition, draw_replica_id, get_node, get_recovery_epoch};
use crate::recovery::StateLossEvidence;
use crate::retained::restore_retained_segments;
use crate::snapshot::{SnapshotHeader, read_snapshot};
use crate::snapshot_name::parse_snapshot_name;
use crate::state_machine::StateMachine;
use crate::verification::VerificationRecord;
use crate::wal_record::{DurableState, ReplicaValidity};
use crate::wal_replay::{ShardReplay, replay_shards};

/// No replica is better than `validity`. A shard with segments alone maps to `None`, and gets an
/// empty replica, which replaces or deletes them.
pub fn load_replicas(
    recovery: WalRecovery,
    validity: ReplicaValidity,
    services: &mut NodeServices,
) -> Result<BTreeMap<ShardId, Option<StoredReplica>>, StorageError> {
    let files = services.context.store.disk.list_files()?;
    let get_shard = |file: &String| parse_snapshot_name(file).or_else(|| parse_segment_name(file));
    let stored_shards: BTreeSet<_> = files.iter().filter_map(get_shard).collect();
    let mut replicas = BTreeMap::new();
    for (shard, replay) in replay_shards(recovery, services.context.map.ledger.shard_count) {
        // A removed replica has recorded that it is lost, and deleted its files.
        let is_present = stored_shards.contains(&shard)
            || replay.has_log()
                && (services.context.is_assigned(shard)
                    || replay
                        .get_state()
                        .is_some_and(|state| state.validity < ReplicaValidity::Lost));
        if is_present {
            replicas.insert(shard, load_replica(shard, replay, validity, services)?);
        }
    }
    Ok(replicas)
}

/// Returns `None` if the shard has neither a snapshot nor a log.
fn load_replica(
    shard: ShardId,
    replay: ShardReplay,
    validity: ReplicaValidity,
    services: &mut NodeServices,
) -> Result<Option<StoredReplica>, StorageError> {
    let context = &services.context;
    let (mut snapshot, machine) = match load_snapshot(shard, &replay, context)? {
        Some((snapshot, machine)) => (snapshot, Some(machine)),
        None if replay.has_log() => {
            let replica = replay.get_state().map(|state| state.replica);
            let replica =
                replica.unwrap_or_else(|| draw_replica_id(context.node, &mut services.rng));
            let wal_position = context.wal.position;
            (SnapshotHeader { replica, wal_position, ..SnapshotHeader::default() }, None)
        }
        None => return Ok(None),
    };
    let owner = get_node(snapshot.replica);
    if owner != context.node {
        let message = format!("the state directory belongs to node {owner}, not {}", context.node);
        return Err(io::Error::other(message).into());
    }

    let own_state = replay.get_state().filter(|state| state.replica == snapshot.replica);
    let is_state_final = own_state.is_some() && replay.is_state_final(snapshot.wal_position);
    let mut state = own_state.unwrap_or(DurableState {
        replica: snapshot.replica,
        validity: ReplicaValidity::Lost,
        term: 0,
        vote: 0,
        commit_index: 0,
        last_entry: LogPosition::default(),
    });
    let mut verification = replay.get_verification();
    // The snapshot commits a recovery. The WAL ends before it, so the new epoch has logged nothing.
    if is_state_final && snapshot.is_recovery() && state.last_entry < snapshot.last_entry {
        let epoch = get_recovery_epoch(snapshot.last_entry.term);
        // A write that was reported as failed may have replaced the file before a further fence.
        let validity = match state.validity {
            ReplicaValidity::Fenced(fence) if fence.epoch > epoch => state.validity,
            _ => ReplicaValidity::Valid,
        };
        let first_state = DurableState::for_first_entry(snapshot.replica, snapshot.last_entry);
        state = DurableState { validity, ..first_state };
        let wal_nonce = verification.wal_nonce;
        verification = VerificationRecord { wal_nonce, ..VerificationRecord::for_new_replica() };
    }
    // With `--recover`, the operator gives up this side of a conflict.
    if (state.validity, validity) == (ReplicaValidity::Diverged, ReplicaValidity::Lost) {
        state.validity = validity;
    }
    let state_position = replay.get_state_position().unwrap_or(context.wal.position);
    let first_position = replay.get_first_position().unwrap_or(state_position);
    let log = replay.into_log(snapshot.last_entry, state.last_entry);
    // The snapshot counts on copies of these records, which a crash may have kept from the WAL.
    let entry_positions = log.entries.iter().map(|stored| stored.wal_position);
    snapshot.wal_position =
        entry_positions.fold(snapshot.wal_position.min(state_position), u64::min);

    let last_entry = log.entries.last().map_or(snapshot.last_entry, |stored| stored.entry.position);
    // A snapshot from before an installed one, or before a recovery, may be of another history.
    let is_snapshot_outdated = match log.is_complete {
        true => state.commit_index > last_entry.index,
        false => {
            machine.is_some()
                && get_recovery_epoch(last_entry.term) != get_recovery_epoch(state.last_entry.term)
        }
    };
    let promise = (!log.is_complete && last_entry < state.last_entry)
        .then_some(LogPromise { last_entry: state.last_entry, commit_index: state.commit_index });
    if !log.is_complete {
        state.commit_index = log.commit_index;
    }
    state.validity = match is_state_final && !is_snapshot_outdated {
        true => state.validity.max(validity),
        false => StateLossEvidence::WalEndUnknown.get_validity(),
    };
    if context.options.trusts_rebooted_disks && state.validity == ReplicaValidity::Valid {
        verification.floor.get_or_insert_default();
    } else if verification.wal_nonce != Some(context.wal_nonce)
        && !is_injected(InjectedBug::RebootedDiskTrusted)
    {
        verification.floor = None;
    }
    if state.validity != ReplicaValidity::Valid {
        tracing::warn!(shard, validity = ?state.validity, is_state_final, "the replica does not vote until its peers have confirmed or replaced it");
    }
    if let Some(machine) = machine.as_ref().filter(|_| state.validity.is_lost())
        && let Err(error) =
            restore_retained_segments(&context.store.disk, shard, &machine.history.get_view())
    {
        // A node must start on a full disk. Reads of those segments then fail their checksums.
        let error = StorageError::from(error);
        if !error.is_disk_full() {
            return Err(error);
        }
        tracing::warn!(shard, %error, "restoring the retained segments failed");
    }
    if let Some(promise) = promise {
        let (readable_index, last_index) = (last_entry.index, promise.last_entry.index);
        tracing::error!(
            shard,
            readable_index,
            last_index,
            "the log has a gap, which the other replicas must fill"
        );
    }
    let is_damaged = promise.is_some() || state.validity.is_lost();
    let log_repair = match is_damaged {
        true => LogRepair::new(log.fragments, first_position),
        false => LogRepair::default(),
    };
    let entries = log.entries;
    Ok(Some(StoredReplica { state, verification, snapshot, machine, entries, promise, log_repair }))
}

/// Falls back on the genesis state while the WAL still starts there.
fn load_snapshot(
    shard: ShardId,
    replay: &ShardReplay,
    context: &NodeContext,
) -> Result<Option<(SnapshotHeader, StateMachine)>, StorageError> {
    match read_snapshot(&context.store, shard) {
        Err(error) if error.is_not_found() || error.is_damage() => {
            tracing::warn!(shard, %error, "the snapshot is unusable");
        }
        result => return result.map(Some),
    }
    let state = replay.get_state().filter(|state| get_recovery_epoch(state.last_entry.term) == 0);
    let Some((DurableState { replica, .. }, membership)) = state.zip(replay.genesis.clone()) else {
        return Ok(None);
    };
    let header = SnapshotHeader { replica, last_entry: GENESIS, membership, wal_position: 0 };
    Ok(Some((header, StateMachine::open(&context.store, shard, &[])?)))
}
