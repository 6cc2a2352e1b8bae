//! Connects the two ends of a snapshot transfer to Raft, the peers and the disk.

use bursa_protocol::NodeId;
use bursa_storage::{StorageError, parse_segment_name, read_file};
use bytes::Bytes;

use super::{FileOutcome, ShardExecutor, ShardOutcome};
use crate::JobClass;
use crate::context::NodeContext;
use crate::message::{Part, ShardMessage, SnapshotOffer};
use crate::raft_types::{LogPosition, ReplicaId, get_node};
use crate::snapshot::{
    ReceiverStep, SnapshotHeader, SnapshotReceiver, SnapshotSender, write_snapshot,
};
use crate::state_machine::StateMachine;
use crate::wal_record::Trust;

pub struct SegmentRead {
    peer: NodeId,
    part: Part,
    result: Result<Vec<u8>, StorageError>,
}

impl ShardExecutor {
    /// Starts encoding a snapshot if a follower needs one. Returns whether a job was started.
    pub(super) fn start_export(&mut self, context: &NodeContext) -> bool {
        let is_requested = self.raft.take_snapshot_request() && self.is_leading();
        let is_usable = |sender: &SnapshotSender| {
            sender.last_entry.index >= self.raft.get_log().get_base().index
                && sender.membership == *self.raft.get_membership()
        };
        let is_needed = is_requested && !self.snapshot_sender.as_ref().is_some_and(is_usable);
        let Some(machine) = self.machine.as_ref().filter(|_| is_needed) else { return false };
        let (state, last_entry) = (machine.copy_state(), self.raft.get_applied_position());
        self.drop_snapshot_sender();
        self.snapshot_sender = Some(SnapshotSender::new(
            last_entry,
            self.raft.get_membership().clone(),
            state.history.get_segment_files(),
            context.get_time(),
        ));
        self.run_file_job(move || {
            let mut encoded = Vec::new();
            state.encode(&mut encoded);
            FileOutcome::Export { last_entry, state: encoded.into() }
        });
        true
    }

    pub(super) fn complete_export(&mut self, last_entry: LogPosition, state: Bytes) {
        if let Some(sender) = &mut self.snapshot_sender
            && sender.last_entry == last_entry
        {
            sender.set_state(state);
            self.raft.set_snapshot(Some((last_entry, sender.membership.clone())));
        }
    }

    pub(super) fn drop_snapshot_sender(&mut self) {
        self.snapshot_sender = None;
        self.raft.set_snapshot(None);
    }

    pub(super) fn tick_snapshot_sender(&mut self, context: &NodeContext) {
        self.raft.repeat_snapshot_offers();
        if self.snapshot_sender.as_ref().is_some_and(|sender| sender.is_expired(context.get_time()))
        {
            self.drop_snapshot_sender();
        }
    }

    pub(super) fn offer_snapshot(&mut self, to: ReplicaId, term: u64, context: &NodeContext) {
        if let Some(sender) = &mut self.snapshot_sender
            && let Some(offer) =
                sender.create_offer(self.raft.get_id(), to, term, context.get_time())
        {
            self.output.send(get_node(to), ShardMessage::SnapshotOffer(offer));
        }
    }

    pub(super) fn serve_part(&mut self, peer: NodeId, part: Part, context: &NodeContext) {
        match &part {
            &Part::State { leader, index, offset } => {
                let sender = self.snapshot_sender.as_ref().filter(|_| leader == self.raft.get_id());
                if let Some(data) = sender.and_then(|sender| sender.get_chunk(index, offset)) {
                    self.output.send(peer, ShardMessage::Fetched { part, data });
                }
            }
            Part::Segment { file, generation } => {
                // A file outside the current history may be left from a diverged one.
                let is_current = |machine: &StateMachine| {
                    machine.history.get_view().get_segment_files().contains(file)
                };
                if *generation == self.get_generation()
                    && self.machine.as_ref().is_some_and(is_current)
                {
                    let (disk, file) = (context.store.disk.clone(), file.clone());
                    self.output.run_job(JobClass::Read, move || {
                        let result = read_file(&*disk, &file);
                        ShardOutcome::SegmentRead(SegmentRead { peer, part, result })
                    });
                }
            }
        }
    }

    pub(super) fn complete_segment_read(&mut self, read: SegmentRead, context: &NodeContext) {
        let SegmentRead { peer, part, result } = read;
        match result {
            Ok(data) => self.output.send(peer, ShardMessage::Fetched { part, data: data.into() }),
            Err(error) => self.record_read_error(&error, context),
        }
    }

    pub(super) fn receive_snapshot_offer(&mut self, offer: SnapshotOffer, context: &NodeContext) {
        let is_well_formed =
            offer.segment_files.iter().all(|file| parse_segment_name(file) == Some(self.shard));
        if !self.admit_message(offer.to, offer.term, context)
            || offer.term < self.raft.get_term()
            || !is_well_formed
        {
            return;
        }
        if !self.confirm_leader(offer.from, offer.term, context.get_time()) {
            return self.hold_message(ShardMessage::SnapshotOffer(offer));
        }
        if self.raft.covers_snapshot(offer.last_entry) {
            self.raft.step_snapshot(&offer);
            return self.finish_step(offer.from, context);
        }
        let is_kept =
            |receiver: &SnapshotReceiver| receiver.offer == offer || receiver.is_installing();
        if !self.snapshot_receiver.as_ref().is_some_and(is_kept) {
            let previous = self.snapshot_receiver.take();
            let fetched = previous.and_then(|receiver| receiver.into_segments_for(&offer));
            let local_segments = fetched.unwrap_or_else(|| {
                let machines = self.machine.iter();
                machines
                    .flat_map(|machine| machine.history.get_view().get_segment_files())
                    .collect()
            });
            self.snapshot_receiver = Some(SnapshotReceiver::new(offer, local_segments));
        }
    }

    pub(super) fn tick_snapshot_receiver(&mut self, context: &NodeContext) {
        let Some(receiver) = &mut self.snapshot_receiver else { return };
        let is_obsolete = receiver.offer.last_entry.index <= self.raft.get_commit_index();
        if is_obsolete && !receiver.is_installing() {
            self.snapshot_receiver = None;
        } else if let Some(part) = receiver.poll_timeout(self.raft.get_term(), context.get_time()) {
            self.output.send(get_node(receiver.offer.from), ShardMessage::Fetch(part));
        }
    }

    /// Advances the download. Returns whether a job was started.
    pub(super) fn start_download_job(&mut self, context: &NodeContext) -> bool {
        let Some(receiver) = &mut self.snapshot_receiver else { return false };
        let SnapshotOffer { from, term, last_entry, .. } = receiver.offer;
        let has_leader = term == self.raft.get_term() && self.raft.get_leader() == Some(from);
        match receiver.advance(has_leader, &context.limits, context.get_time()) {
            ReceiverStep::Wait => return false,
            ReceiverStep::Fetch(part) => {
                self.output.send(get_node(from), ShardMessage::Fetch(part));
                return false;
            }
            ReceiverStep::WriteSegment { file, data, permit } => {
                self.write_segment_copy(file, data, Some(permit), context);
            }
            ReceiverStep::Install { state } => {
                let membership = receiver.offer.membership.clone();
                let header = self.prepare_snapshot(last_entry, membership, context);
                self.start_install(header, state, context);
            }
        }
        true
    }

    pub(super) fn receive_part(&mut self, part: Part, data: Bytes) {
        if let Part::Segment { file, generation } = &part
            && *generation == self.get_generation()
        {
            self.receive_repair(file, &data);
        }
        if let Some(receiver) = &mut self.snapshot_receiver {
            receiver.receive_part(part, data);
        }
    }

    fn start_install(&mut self, header: SnapshotHeader, state: Vec<u8>, context: &NodeContext) {
        let (store, shard) = (context.store.clone(), self.shard);
        self.run_file_job(move || {
            FileOutcome::Install(StateMachine::open(&store, shard, &state).and_then(|machine| {
                write_snapshot(&*store.disk, shard, &header, |output| {
                    output.extend_from_slice(&state)
                })?;
                Ok((header, Box::new(machine)))
            }))
        });
    }

    /// Hands the durable snapshot to Raft, and adopts its state if Raft accepts it.
    pub(super) fn complete_install(
        &mut self,
        result: Result<(SnapshotHeader, Box<StateMachine>), StorageError>,
        context: &NodeContext,
    ) -> Result<(), StorageError> {
        let receiver = self.snapshot_receiver.take();
        let (header, machine) = result?;
        // The file holds committed state, so it stays valid even if Raft declines it.
        self.files.record_snapshot(&header);
        let Some(receiver) = receiver.filter(|_| self.state.get_trust() != Trust::Lost) else {
            return Ok(());
        };
        self.process_ready(context);
        let is_restored = self.raft.step_snapshot(&receiver.offer);
        self.finish_step(receiver.offer.from, context);
        if is_restored {
            self.machine = Some(*machine);
            self.publish_map();
            self.process_ready(context);
            self.output.count(|counters| counters.snapshots_installed += 1);
        }
        Ok(())
    }
}
