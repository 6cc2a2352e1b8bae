//! Connects the two ends of a snapshot transfer to Raft, the peers and the disk.

use bursa_ledger::{InjectedBug, is_injected};
use bursa_protocol::NodeId;
use bursa_protocol::wire::encode_value;
use bursa_storage::{
    Disk, RepairReport, Segment, StorageError, get_segment_name, read_file, read_segment_copy,
};
use bytes::Bytes;

use super::ShardExecutor;
use crate::JobClass;
use crate::context::NodeContext;
use crate::message::{Part, ShardMessage};
use crate::raft_types::{LogPosition, SnapshotOffer, get_node};
use crate::shard_outcome::{DownloadOutcome, FileOutcome, SegmentRead, ShardOutcome};
use crate::snapshot::{
    LIST_LENGTH_MAX, ReceiverJob, SegmentList, SnapshotHeader, SnapshotReceiver, SnapshotSender,
    Sources, write_snapshot,
};
use crate::state_machine::StateMachine;
use crate::wal_record::ReplicaValidity;

impl ShardExecutor {
    /// Starts encoding a snapshot if a follower needs one. Returns whether a job was started.
    pub(super) fn start_export(&mut self, context: &NodeContext) -> bool {
        let is_requested = self.consensus.raft.take_snapshot_request() && self.is_leading();
        let is_usable = |sender: &SnapshotSender| {
            sender.last_entry.index >= self.consensus.raft.get_log().get_base().index
                && sender.membership == *self.consensus.raft.get_membership()
        };
        let is_needed = is_requested && !self.snapshot_sender.as_ref().is_some_and(is_usable);
        let Some(machine) = self.machine.as_ref().filter(|_| is_needed) else { return false };
        let (mut state, last_entry) =
            (machine.copy_state(), self.consensus.raft.get_applied_position());
        state.history = state.history.without_archived_files();
        self.drop_snapshot_sender();
        self.snapshot_sender = Some(SnapshotSender::new(
            last_entry,
            self.consensus.raft.get_membership().clone(),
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
            self.consensus.raft.set_snapshot(Some((last_entry, sender.membership.clone())));
        }
    }

    pub(super) fn drop_snapshot_sender(&mut self) {
        self.snapshot_sender = None;
        self.consensus.raft.set_snapshot(None);
    }

    pub(super) fn tick_snapshot_sender(&mut self, context: &NodeContext) {
        self.consensus.raft.repeat_snapshot_offers();
        if self.snapshot_sender.as_ref().is_some_and(|sender| sender.is_expired(context.get_time()))
        {
            self.drop_snapshot_sender();
        }
    }

    pub(super) fn serve_part(&mut self, peer: NodeId, part: Part, context: &NodeContext) {
        let get_sender = |leader| {
            self.snapshot_sender.as_ref().filter(|_| leader == self.consensus.raft.get_id())
        };
        match part {
            Part::State { leader, index, offset } => {
                if let Some(data) =
                    get_sender(leader).and_then(|sender| sender.get_chunk(index, offset))
                {
                    self.output.send(peer, ShardMessage::Fetched { part, data });
                }
            }
            Part::NewerOffer { leader, index } => {
                if get_sender(leader).is_some_and(|sender| sender.has_state(index)) {
                    self.drop_snapshot_sender();
                    self.consensus.raft.repeat_snapshot_offers();
                }
            }
            Part::SegmentList { first, recovery_epoch } => {
                if let Some(list) = self.list_segments(first, recovery_epoch) {
                    let mut data = Vec::new();
                    encode_value(&list, &mut data);
                    self.output.send(peer, ShardMessage::Fetched { part, data: data.into() });
                }
            }
            Part::Segment { number, .. } | Part::Copy { number } => {
                self.send_segment_copy(peer, part, number, context)
            }
        }
    }

    /// Continues past the offered segments, with those that were written since.
    fn list_segments(&self, first: u64, recovery_epoch: u64) -> Option<SegmentList> {
        let is_source = self.is_leading() && recovery_epoch == self.consensus.get_recovery_epoch();
        let view = self.machine.as_ref().filter(|_| is_source)?.history.get_view();
        let find_segment = |number| {
            let offered = self.snapshot_sender.as_ref().and_then(|it| it.get_segment(number));
            offered.cloned().or_else(|| view.find_local_segment(number))
        };
        let segments =
            Vec::from_iter((first..u64::MAX).map_while(find_segment).take(LIST_LENGTH_MAX));
        let end = if segments.is_empty() { first } else { view.get_segment_count() };
        Some(SegmentList { segments, end })
    }

    /// Sends the file as it is, since a damaged copy still has intact pages.
    fn send_segment_copy(&mut self, peer: NodeId, part: Part, number: u64, context: &NodeContext) {
        let (disk, shard) = (context.store.disk.clone(), self.shard);
        // The peer lacks a page. If this replica does too, it must know before a former member
        // deletes its files.
        let machine = self.machine.as_ref().filter(|_| matches!(part, Part::Copy { .. }));
        let segment =
            machine.and_then(|machine| machine.history.get_view().find_local_segment(number));
        self.output.run_job(JobClass::Bulk, move || {
            let damage = segment.and_then(|segment| segment.read_payload(&*disk).err());
            let mut result = read_segment_copy(&*disk, shard, number);
            if is_injected(InjectedBug::RepairByFile) {
                result = read_file(&*disk, &get_segment_name(shard, number))
                    .map_err(Into::into)
                    .and(result);
            }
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
        if !self.admit_message(offer.from, offer.to, offer.term, context)
            || offer.term < self.consensus.raft.get_term()
        {
            return;
        }
        if !self.confirm_leader(offer.from, offer.term, context.get_time()) {
            return self.hold_message(ShardMessage::SnapshotOffer(offer));
        }
        if self.consensus.raft.covers_snapshot(offer.last_entry) {
            self.consensus.raft.step_snapshot(&offer);
            return self.finish_step(offer.from, context);
        }
        let now = context.get_time();
        let is_kept = self.snapshot_receiver.as_mut().is_some_and(|receiver| {
            receiver.offer == offer
                || receiver.is_installing()
                || receiver.replace_offer(&offer, now)
        });
        if !is_kept {
            let manifest = self.machine.as_ref().map(|machine| machine.history.get_manifest());
            let segment_count = manifest.map_or(0, |manifest| manifest.get_segment_count());
            self.snapshot_receiver = Some(SnapshotReceiver::new(offer, segment_count, now));
        }
    }

    pub(super) fn drop_obsolete_download(&mut self) {
        let commit_index = self.consensus.raft.get_commit_index();
        self.snapshot_receiver.take_if(|receiver| {
            receiver.offer.last_entry.index <= commit_index && !receiver.is_installing()
        });
    }

    /// Requests the next parts of the offered snapshot.
    pub(super) fn poll_download(&mut self, context: &NodeContext) {
        let is_current = self.has_current_offer();
        let Some(receiver) = &mut self.snapshot_receiver else { return };
        let now = context.get_time();
        receiver.expire_requests(&context.peers, now);
        if is_current {
            let sources = find_sources(&receiver.offer, context);
            while let Some((source, part)) = receiver.poll_request(&sources, &context.limits, now) {
                self.output.send(source, ShardMessage::Fetch(part));
            }
        }
    }

    fn has_current_offer(&self) -> bool {
        self.snapshot_receiver.as_ref().map(|receiver| &receiver.offer).is_some_and(|offer| {
            offer.term == self.consensus.raft.get_term()
                && self.consensus.raft.get_leader() == Some(offer.from)
        })
    }

    /// Writes a fetched segment, or installs the snapshot. Returns whether a job was started.
    pub(super) fn start_download_job(&mut self, context: &NodeContext) -> bool {
        // Once this replica votes, the one that it replaces may delete the last copy of a page.
        let can_install = self.has_current_offer() && !self.maintainer.has_unasked_repair_source();
        let Some(receiver) = &mut self.snapshot_receiver else { return false };
        let permit = context.limits.download_writes.try_acquire();
        match receiver.take_job(permit.is_some(), can_install) {
            None => return false,
            Some(ReceiverJob::WriteSegment { segment, copy, is_from_leader }) => {
                let disk = context.store.disk.clone();
                self.run_file_job(move || {
                    let _permit = permit;
                    let result = write_download(&*disk, &segment, copy, is_from_leader);
                    FileOutcome::Download(DownloadOutcome { segment, result })
                });
            }
            Some(ReceiverJob::Install { chunks }) => {
                let SnapshotOffer { last_entry, membership, .. } = receiver.offer.clone();
                let header = self.prepare_snapshot(last_entry, membership, context);
                self.start_install(header, chunks, context);
            }
        }
        true
    }

    /// The download continues past a segment that the leader has damaged. Other peers complete it.
    pub(super) fn complete_download(
        &mut self,
        DownloadOutcome { segment, result }: DownloadOutcome,
        context: &NodeContext,
    ) -> Result<(), StorageError> {
        if let Some(receiver) = &mut self.snapshot_receiver {
            receiver.complete_write(&segment, matches!(result, Ok(Some(_))));
        }
        if result?.is_some_and(|report| report.damaged_page_count > 0) {
            self.run_maintainer(context, |maintainer, _| {
                maintainer.record_damage(segment, &"the leader's copy is damaged", context)
            });
        }
        Ok(())
    }

    pub(super) fn receive_part(&mut self, peer: NodeId, part: Part, data: Bytes) {
        if let Part::Copy { number } = part {
            self.maintainer.receive_peer_copy(peer, number, data);
        } else if let Some(receiver) = &mut self.snapshot_receiver {
            receiver.receive_part(peer, part, data);
        }
    }

    fn start_install(&mut self, header: SnapshotHeader, chunks: Vec<Bytes>, context: &NodeContext) {
        let (store, shard) = (context.store.clone(), self.shard);
        self.run_file_job(move || {
            let state = chunks.concat();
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
        let Some(receiver) =
            receiver.filter(|_| self.consensus.state.get_validity() != ReplicaValidity::Lost)
        else {
            return Ok(());
        };
        self.process_ready(context);
        let is_restored = self.consensus.raft.step_snapshot(&receiver.offer);
        self.finish_step(receiver.offer.from, context);
        if is_restored {
            self.machine = Some(*machine);
            self.adopt_history(context);
            self.publish_map();
            self.process_ready(context);
            self.output.count(|counters| counters.snapshots_installed += 1);
        }
        Ok(())
    }
}

fn find_sources(offer: &SnapshotOffer, context: &NodeContext) -> Sources {
    let leader = get_node(offer.from);
    let is_source = |&node: &NodeId| {
        ![leader, context.node].contains(&node)
            && context.peers.get(node).is_reachable(context.get_time())
    };
    let nodes = offer.membership.voters.iter().map(|&voter| get_node(voter));
    let followers: Vec<_> = nodes.filter(is_source).collect();
    let is_urgent = followers.is_empty() && offer.membership.is_voter(offer.to);
    Sources { leader, followers, is_urgent }
}

/// Only the leader's copy is kept if it is damaged, for a repair to complete.
fn write_download(
    disk: &dyn Disk,
    segment: &Segment,
    copy: Bytes,
    is_from_leader: bool,
) -> Result<Option<RepairReport>, StorageError> {
    if segment.write_if_intact(disk, &copy)? {
        return Ok(Some(RepairReport::default()));
    }
    is_from_leader.then(|| segment.repair(disk, &[copy])).transpose()
}
