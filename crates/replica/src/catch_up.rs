//! Both ends of a snapshot transfer: what a leader offers and serves, and what a follower requests.

use bursa_ledger::{InjectedBug, is_injected};
use bursa_protocol::wire::{Rope, encode_value};
use bursa_protocol::{NodeId, ShardId};
use bursa_storage::{
    Disk, HistoryView, RepairReport, Segment, StorageError, get_segment_name, read_file,
    read_segment_copy,
};
use bytes::Bytes;

use crate::JobClass;
use crate::consensus_replica::ConsensusReplica;
use crate::context::NodeContext;
use crate::message::{Part, ShardMessage};
use crate::output::ReplicaOutput;
use crate::raft_group::RaftGroup;
use crate::raft_types::{LogPosition, SnapshotOffer, get_node};
use crate::shard_outcome::{FileOutcome, SegmentRead, ShardOutcome};
use crate::snapshot::{LIST_LENGTH_MAX, SegmentList, SnapshotReceiver, SnapshotSender, Sources};
use crate::state_machine::StateMachine;

pub struct CatchUp {
    shard: ShardId,
    pub sender: Option<SnapshotSender>,
    pub receiver: Option<SnapshotReceiver>,
    /// The bytes of the last snapshot's state that followers have fetched, until none needs the log
    /// beyond its share. A link that can carry the load delivers them faster than the log grows.
    pub served_state_bytes: usize,
}

impl CatchUp {
    pub fn new(shard: ShardId) -> Self {
        Self { shard, sender: None, receiver: None, served_state_bytes: 0 }
    }

    /// Returns the job that encodes a snapshot, if a follower needs one.
    pub fn prepare_export(
        &mut self,
        consensus: &mut ConsensusReplica,
        machine: Option<&StateMachine>,
        context: &NodeContext,
    ) -> Option<impl FnOnce() -> FileOutcome + use<>> {
        let (is_leading, raft) = (consensus.is_leading(), &mut consensus.raft);
        let is_requested = raft.take_snapshot_request() && is_leading;
        let is_usable = |sender: &SnapshotSender| {
            sender.last_entry.index >= raft.get_log().get_base().index
                && sender.membership == *raft.get_membership()
        };
        let is_needed = is_requested && !self.sender.as_ref().is_some_and(is_usable);
        let machine = machine.filter(|_| is_needed)?;
        let (mut state, last_entry) = (machine.copy_state(), raft.get_applied_position());
        state.history = state.history.without_archived_files();
        self.drop_sender(raft);
        self.served_state_bytes = 0;
        self.sender = Some(SnapshotSender::new(
            last_entry,
            raft.get_membership().clone(),
            state.history.get_local_segments().collect(),
            context.get_time(),
        ));
        Some(move || FileOutcome::Export { last_entry, state: state.encode_rope() })
    }

    pub fn complete_export(&mut self, raft: &mut RaftGroup, last_entry: LogPosition, state: Rope) {
        if let Some(sender) = &mut self.sender
            && sender.last_entry == last_entry
        {
            sender.set_state(state);
            raft.set_snapshot(Some((last_entry, sender.membership.clone())));
        }
    }

    pub fn drop_sender(&mut self, raft: &mut RaftGroup) {
        self.sender = None;
        raft.set_snapshot(None);
    }

    pub fn tick_sender(&mut self, raft: &mut RaftGroup, context: &NodeContext) {
        raft.repeat_snapshot_offers();
        if self.sender.as_ref().is_some_and(|sender| sender.is_expired(context.get_time())) {
            self.drop_sender(raft);
        }
    }

    pub fn serve_part(
        &mut self,
        peer: NodeId,
        part: Part,
        consensus: &mut ConsensusReplica,
        machine: Option<&StateMachine>,
        output: &mut ReplicaOutput,
        context: &NodeContext,
    ) {
        let raft = &mut consensus.raft;
        let get_sender = |leader| self.sender.as_ref().filter(|_| leader == raft.get_id());
        match part {
            Part::State { leader, index, offset } => {
                if let Some(data) =
                    get_sender(leader).and_then(|sender| sender.get_chunk(index, offset))
                {
                    self.served_state_bytes =
                        self.served_state_bytes.max(offset as usize + data.len());
                    output.send(peer, ShardMessage::Fetched { part, data });
                }
            }
            Part::NewerOffer { leader, index } => {
                if get_sender(leader).is_some_and(|sender| sender.has_state(index)) {
                    self.drop_sender(raft);
                    raft.repeat_snapshot_offers();
                }
            }
            Part::SegmentList { first, recovery_epoch } => {
                let is_source =
                    consensus.is_leading() && recovery_epoch == consensus.get_recovery_epoch();
                if let Some(machine) = machine.filter(|_| is_source) {
                    let list = self.list_segments(first, &machine.history.get_view());
                    let mut data = Vec::new();
                    encode_value(&list, &mut data);
                    output.send(peer, ShardMessage::Fetched { part, data: data.into() });
                }
            }
            Part::Segment { number, .. } | Part::Copy { number } => {
                self.send_segment_copy(peer, part, number, machine, output, context)
            }
        }
    }

    /// Continues past the offered segments, with those that were written since.
    fn list_segments(&self, first: u64, view: &HistoryView) -> SegmentList {
        let find_segment = |number| {
            let offered = self.sender.as_ref().and_then(|it| it.get_segment(number));
            offered.cloned().or_else(|| view.find_local_segment(number))
        };
        let segments =
            Vec::from_iter((first..u64::MAX).map_while(find_segment).take(LIST_LENGTH_MAX));
        let end = if segments.is_empty() { first } else { view.get_segment_count() };
        SegmentList { segments, end }
    }

    /// Sends the file as it is, since a damaged copy still has intact pages.
    fn send_segment_copy(
        &self,
        peer: NodeId,
        part: Part,
        number: u64,
        machine: Option<&StateMachine>,
        output: &mut ReplicaOutput,
        context: &NodeContext,
    ) {
        let (disk, shard) = (context.store.disk.clone(), self.shard);
        // The peer lacks a page. If this replica does too, it must know before a former member
        // deletes its files.
        let machine = machine.filter(|_| matches!(part, Part::Copy { .. }));
        let segment =
            machine.and_then(|machine| machine.history.get_view().find_local_segment(number));
        output.run_job(JobClass::Bulk, move || {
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

    /// `offer` must come from the confirmed leader, and be ahead of the log.
    pub fn receive_offer(
        &mut self,
        offer: SnapshotOffer,
        machine: Option<&StateMachine>,
        context: &NodeContext,
    ) {
        let now = context.get_time();
        let segment_count = machine.map_or(0, |it| it.history.get_manifest().get_segment_count());
        match &mut self.receiver {
            Some(receiver) if receiver.offer == offer || receiver.is_installing() => {}
            Some(receiver) => receiver.replace_offer(offer, segment_count, now),
            None => self.receiver = Some(SnapshotReceiver::new(offer, segment_count, now)),
        }
    }

    pub fn drop_obsolete_download(&mut self, raft: &RaftGroup) {
        let commit_index = raft.get_commit_index();
        self.receiver.take_if(|receiver| {
            receiver.offer.last_entry.index <= commit_index && !receiver.is_installing()
        });
    }

    /// Requests the next parts of the offered snapshot.
    pub fn poll_download(
        &mut self,
        raft: &RaftGroup,
        output: &mut ReplicaOutput,
        context: &NodeContext,
    ) {
        let is_current = self.has_current_offer(raft);
        let Some(receiver) = &mut self.receiver else { return };
        let now = context.get_time();
        receiver.expire_requests(&context.peers, now);
        if is_current {
            let sources = find_sources(&receiver.offer, context);
            while let Some((source, part)) = receiver.poll_request(&sources, &context.limits, now) {
                output.send(source, ShardMessage::Fetch(part));
            }
        }
    }

    pub fn has_current_offer(&self, raft: &RaftGroup) -> bool {
        self.receiver.as_ref().map(|receiver| &receiver.offer).is_some_and(|offer| {
            offer.term == raft.get_term() && raft.get_leader() == Some(offer.from)
        })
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
pub fn write_download(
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
