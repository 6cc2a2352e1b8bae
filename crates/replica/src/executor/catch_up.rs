//! Connects the two ends of a snapshot transfer to Raft, the peers and the disk.

use bursa_ledger::{PlantedBug, is_planted};
use bursa_protocol::NodeId;
use bursa_protocol::wire::{encode_value, take_value};
use bursa_storage::{
    RepairReport, Segment, StorageError, get_segment_name, read_file, read_segment_copy,
};
use bytes::Bytes;

use super::{FileOutcome, ShardExecutor, ShardOutcome};
use crate::JobClass;
use crate::context::NodeContext;
use crate::message::{Part, ShardMessage, SnapshotOffer};
use crate::permits::Permit;
use crate::raft_types::{LogPosition, ReplicaId, get_node, get_recovery_epoch};
use crate::snapshot::{
    ReceiverStep, SnapshotHeader, SnapshotReceiver, SnapshotSender, write_snapshot,
};
use crate::state_machine::StateMachine;
use crate::wal_record::Trust;

pub struct SegmentRead {
    peer: NodeId,
    part: Part,
    result: std::io::Result<Bytes>,
    /// Why this replica's own file fails verification.
    damage: Option<StorageError>,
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
        let (mut state, last_entry) = (machine.copy_state(), self.raft.get_applied_position());
        state.history = state.history.without_archived_files();
        self.drop_snapshot_sender();
        self.snapshot_sender = Some(SnapshotSender::new(
            last_entry,
            self.raft.get_membership().clone(),
            state.history.get_local_segments().collect(),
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
        match part {
            Part::State { leader, index, offset } => {
                let sender = self.snapshot_sender.as_ref().filter(|_| leader == self.raft.get_id());
                if let Some(data) = sender.and_then(|sender| sender.get_chunk(index, offset)) {
                    self.output.send(peer, ShardMessage::Fetched { part, data });
                }
            }
            Part::Segment { number, epoch } => {
                let sender = self.snapshot_sender.as_ref();
                let sender = sender.filter(|_| epoch == self.get_recovery_epoch());
                if let Some(segment) = sender.and_then(|sender| sender.get_segment(number)) {
                    let mut description = Vec::new();
                    encode_value(segment, &mut description);
                    self.send_segment_copy(peer, part, number, description, context);
                }
            }
            Part::Copy { number } => {
                self.send_segment_copy(peer, part, number, Vec::new(), context)
            }
        }
    }

    /// Sends `prefix` and the file as it is, since a damaged copy still has intact pages.
    fn send_segment_copy(
        &mut self,
        peer: NodeId,
        part: Part,
        number: u64,
        prefix: Vec<u8>,
        context: &NodeContext,
    ) {
        let (disk, shard) = (context.store.disk.clone(), self.shard);
        // The peer lacks a page. If this replica does too, it must know before a former member
        // deletes its files.
        let machine = self.machine.as_ref().filter(|_| matches!(part, Part::Copy { .. }));
        let segment =
            machine.and_then(|machine| machine.history.get_view().find_local_segment(number));
        self.output.run_job(JobClass::Read, move || {
            let damage = segment.and_then(|segment| segment.read_payload(&*disk).err());
            let mut copy = read_segment_copy(&*disk, shard, number);
            if is_planted(PlantedBug::RepairByFile) {
                copy = read_file(&*disk, &get_segment_name(shard, number))
                    .map_err(Into::into)
                    .and(copy);
            }
            let result = copy.map(|copy| [&prefix[..], &copy].concat().into());
            ShardOutcome::SegmentRead(SegmentRead { peer, part, result, damage })
        });
    }

    pub(super) fn complete_segment_read(&mut self, read: SegmentRead, context: &NodeContext) {
        let SegmentRead { peer, part, result, damage } = read;
        if let Some(error) = damage {
            self.record_read_error(&error, context);
        }
        match result {
            Ok(data) => self.output.send(peer, ShardMessage::Fetched { part, data }),
            Err(error) => self.record_read_error(&error.into(), context),
        }
    }

    pub(super) fn receive_snapshot_offer(&mut self, offer: SnapshotOffer, context: &NodeContext) {
        if !self.admit_message(offer.to, offer.term, context) || offer.term < self.raft.get_term() {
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
            let fetched_count = previous.and_then(|receiver| receiver.get_next_segment_for(&offer));
            let own_count = self
                .machine
                .as_ref()
                .map(|machine| machine.history.get_manifest().get_segment_count());
            let next_segment = fetched_count.or(own_count).unwrap_or(0);
            self.snapshot_receiver = Some(SnapshotReceiver::new(offer, next_segment));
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
        // Once this replica votes, the one that it replaces may delete the last copy of a page.
        let can_install = !self.repairer.has_unasked_source();
        match receiver.advance(has_leader, can_install, &context.limits, context.get_time()) {
            ReceiverStep::Wait => return false,
            ReceiverStep::Fetch(part) => {
                self.output.send(get_node(from), ShardMessage::Fetch(part));
                return false;
            }
            ReceiverStep::WriteSegment { data, permit } => {
                return self.start_download_write(data, get_recovery_epoch(term), permit, context);
            }
            ReceiverStep::Install { state } => {
                let membership = receiver.offer.membership.clone();
                let header = self.prepare_snapshot(last_entry, membership, context);
                self.start_install(header, state, context);
            }
        }
        true
    }

    /// Verifies and writes a fetched segment while holding `permit`. Returns whether a job started.
    fn start_download_write(
        &mut self,
        data: Bytes,
        epoch: u64,
        permit: Permit,
        context: &NodeContext,
    ) -> bool {
        let mut rest = &data[..];
        let segment = take_value::<Segment>(&mut rest).ok();
        let Some(segment) = segment.filter(|segment| segment.info.get_shard() == self.shard) else {
            return false;
        };
        let (disk, copy) = (context.store.disk.clone(), data.slice_ref(rest));
        self.run_file_job(move || {
            let _permit = permit;
            FileOutcome::Download { result: segment.repair(&*disk, &[copy]), segment, epoch }
        });
        true
    }

    /// The download continues past a segment that the leader has damaged. Other peers complete it.
    pub(super) fn complete_download(
        &mut self,
        segment: Segment,
        epoch: u64,
        report: RepairReport,
        context: &NodeContext,
    ) {
        if let Some(receiver) = &mut self.snapshot_receiver {
            receiver.record_written_segment(segment.info.get_number(), epoch);
        }
        if report.damaged_page_count > 0 {
            self.record_damage(segment, &"the leader's copy is damaged", context);
        }
    }

    pub(super) fn receive_part(&mut self, peer: NodeId, part: Part, data: Bytes) {
        if let Part::Copy { number } = part {
            self.repairer.receive_peer_copy(peer, number, data);
        } else if let Some(receiver) = &mut self.snapshot_receiver {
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
            self.archiver.has_no_orphans = false;
            self.record_known_damage(context);
            self.publish_map();
            self.process_ready(context);
            self.output.count(|counters| counters.snapshots_installed += 1);
        }
        Ok(())
    }
}
