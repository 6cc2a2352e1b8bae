//! Safety rules whose races need an exact order of messages. The test plays every peer of node 0.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bursa_memory_storage::MemoryDisk;
use bursa_protocol::{NodeId, Role, Time};

use crate::message::{MembershipQuery, MembershipReply, Message, ShardMessage};
use crate::raft_types::{
    EntryKind, FIRST_INCARNATION, GENESIS, Incarnation, IncarnationTable, LogPosition, Membership,
    RaftMessage, RaftMessageKind, ReplicaId, create_replica_id,
};
use crate::test_fixtures::create_map;
use crate::verification::{Placement, ReplicaReport, VerificationRequest};
use crate::{Effect, Input, Node, NodeConfig, NodeOptions, Packet, create_state};

const STEP: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(10);
const LATER_INCARNATION: Incarnation = Incarnation { counter: 7, nonce: 0 };

/// Node 0 of a shard on nodes 0 to 2. Node 3 holds no replica.
struct TestNode {
    node: Node,
    now: Time,
    sent_messages: Vec<ShardMessage>,
    /// What each peer answers to a verification request. A peer without a report is silent.
    reports: BTreeMap<NodeId, ReplicaReport>,
    /// What the peers' Raft messages carry.
    incarnations: IncarnationTable,
}

const fn get_id(node: NodeId) -> ReplicaId {
    create_replica_id(node, FIRST_INCARNATION)
}

fn create_report(node: NodeId) -> ReplicaReport {
    ReplicaReport {
        replica: get_id(node),
        term: GENESIS.term,
        last_entry: GENESIS,
        promised_entry: GENESIS,
        applied_index: GENESIS.index,
        membership: Membership::from_voters([0, 1, 2].map(get_id).into()),
        ..ReplicaReport::default()
    }
}

impl TestNode {
    /// Returns a verified node, whose peers are at genesis.
    fn start() -> Self {
        let mut node = Self::start_unverified();
        node.wait_until_verified();
        node
    }

    fn start_unverified() -> Self {
        let initial_map = Arc::new(create_map());
        let disk = Arc::new(MemoryDisk::new());
        create_state(disk.clone(), 0, &initial_map).unwrap();
        let options = NodeOptions::default();
        let config = NodeConfig { node: 0, initial_map, recover: false, seed: 1, options };
        let now = Time { monotonic: Duration::ZERO, unix_ms: 0 };
        let node = Node::open(config, disk, now).unwrap();
        Self {
            node,
            now,
            sent_messages: Vec::new(),
            reports: [1, 2].map(|node| (node, create_report(node))).into(),
            incarnations: IncarnationTable::default(),
        }
    }

    fn wait_until_verified(&mut self) {
        let deadline = self.now.monotonic + TIMEOUT;
        while self.get_role() == Role::Recovering {
            assert!(self.now.monotonic < deadline, "node 0 is unverified after {TIMEOUT:?}");
            self.step();
        }
    }

    fn answer_verification_request(&mut self, peer: NodeId, request: VerificationRequest) {
        let Some(report) = self.reports.get_mut(&peer) else { return };
        report.incarnations.raise(request.replica, request.incarnation.unwrap_or_default());
        self.incarnations.raise(request.replica, request.incarnation.unwrap_or_default());
        let placement = Placement { map_version: 0, nodes: vec![0, 1, 2] };
        let reply = request.create_reply(placement, Some(report.clone()));
        self.receive(peer, ShardMessage::VerificationReply(Box::new(reply)));
    }

    /// Registers [`LATER_INCARNATION`] for `peer`, and returns the report of node 0.
    fn register(&mut self, peer: NodeId) -> ReplicaReport {
        let request = VerificationRequest {
            nonce: 0,
            replica: get_id(peer),
            recovery_epoch: 0,
            incarnation: Some(LATER_INCARNATION),
            voters: vec![get_id(0)],
        };
        self.receive(peer, ShardMessage::VerificationRequest(request));
        self.wait_for_message(|message| match message {
            ShardMessage::VerificationReply(reply)
            | ShardMessage::CompleteVerificationReply(reply) => reply.report,
            _ => None,
        })
    }

    /// Discards the shard messages that node 0 sends within `duration`.
    fn run_for(&mut self, duration: Duration) {
        let deadline = self.now.monotonic + duration;
        while self.now.monotonic < deadline {
            self.step();
        }
        self.sent_messages.clear();
    }

    /// Runs until node 0 is a candidate in term 2.
    fn wait_for_campaign(&mut self) {
        self.wait_for_raft_message(RaftMessageKind::PreVote);
        self.receive_raft_message(1, RaftMessageKind::PreVoteResponse, 2);
        self.wait_for_raft_message(RaftMessageKind::Vote);
    }

    /// Returns whether the vote of node 2 elects node 0.
    fn count_vote(&mut self) -> bool {
        self.receive_raft_message(2, RaftMessageKind::VoteResponse, 2);
        self.get_role() == Role::Leader
    }

    /// Elects node 0, and has node 1 acknowledge its first entry. Returns that entry.
    fn commit_first_entry(&mut self) -> LogPosition {
        self.wait_for_campaign();
        assert!(self.count_vote());
        let append = self.wait_for_raft_message(RaftMessageKind::Append);
        let log = append.entries.last().expect("a new leader appends an entry").position;
        let response = self.create_raft_message(1, RaftMessageKind::AppendResponse, 2);
        self.receive(1, ShardMessage::Raft(RaftMessage { log, ..response }));
        self.run_for(Duration::from_millis(100));
        log
    }

    /// Runs until node 0 has sent a message that `select` accepts.
    #[track_caller]
    fn wait_for_message<T>(&mut self, select: impl Fn(ShardMessage) -> Option<T>) -> T {
        let deadline = self.now.monotonic + TIMEOUT;
        loop {
            if let Some(selected) = self.sent_messages.drain(..).find_map(&select) {
                return selected;
            }
            assert!(self.now.monotonic < deadline, "no such message within {TIMEOUT:?}");
            self.step();
        }
    }

    fn step(&mut self) {
        self.now.monotonic += STEP;
        let mut effects = Vec::new();
        self.node.poll(self.now, &mut effects).unwrap();
        for effect in effects {
            match effect {
                Effect::Run(job) => self.node.handle(Input::Completion(job.run()), self.now),
                Effect::Send { peer, packet, .. } => {
                    for message in packet.messages {
                        match message {
                            Message::Shard {
                                message: ShardMessage::VerificationRequest(request),
                                ..
                            } => self.answer_verification_request(peer, request),
                            Message::Shard { message, .. } => self.sent_messages.push(message),
                            _ => {}
                        }
                    }
                }
                _ => {}
            }
        }
    }

    #[track_caller]
    fn assert_no_raft_message(&mut self, duration: Duration) {
        let deadline = self.now.monotonic + duration;
        while self.now.monotonic < deadline {
            self.step();
            let message =
                self.sent_messages.drain(..).find(|it| matches!(it, ShardMessage::Raft(_)));
            assert!(message.is_none(), "node 0 has sent {message:?}");
        }
    }

    fn wait_for_raft_message(&mut self, kind: RaftMessageKind) -> RaftMessage {
        self.wait_for_message(|message| match message {
            ShardMessage::Raft(message) if message.kind == kind => Some(message),
            _ => None,
        })
    }

    fn receive(&mut self, peer: NodeId, message: ShardMessage) {
        let packet = Packet { messages: vec![Message::Shard { shard: 0, message }] };
        self.node.handle(Input::Packet { peer, packet }, self.now);
    }

    /// The sender's log and commit are at genesis.
    fn create_raft_message(&self, peer: NodeId, kind: RaftMessageKind, term: u64) -> RaftMessage {
        RaftMessage {
            kind,
            from: get_id(peer),
            to: get_id(0),
            term,
            log: GENESIS,
            commit: GENESIS,
            reject: false,
            reject_hint: 0,
            context: Default::default(),
            entries: Vec::new(),
            incarnations: self.incarnations.clone(),
        }
    }

    fn receive_raft_message(&mut self, peer: NodeId, kind: RaftMessageKind, term: u64) {
        self.receive(peer, ShardMessage::Raft(self.create_raft_message(peer, kind, term)));
    }

    fn request_vote(&mut self, candidate: NodeId, term: u64) -> bool {
        self.receive_raft_message(candidate, RaftMessageKind::Vote, term);
        !self.wait_for_raft_message(RaftMessageKind::VoteResponse).reject
    }

    /// Waits for node 0's next query, and returns the reply of an intact peer in `term`.
    fn prepare_reply(&mut self, peer: NodeId, term: u64) -> MembershipReply {
        let nonce = self.wait_for_message(|message| match message {
            ShardMessage::MembershipQuery(query) => Some(query.nonce),
            _ => None,
        });
        MembershipReply {
            nonce,
            replica: get_id(peer),
            term,
            last_entry: GENESIS,
            applied_index: GENESIS.index,
            membership: Membership::from_voters([0, 1, 2].map(get_id).into()),
            is_membership_final: false,
            needs_copy: false,
            archived_segment_count: 0,
        }
    }

    fn query_finality(&mut self) -> bool {
        let query = MembershipQuery { replica: get_id(3), nonce: 0, join_as: None };
        self.receive(3, ShardMessage::MembershipQuery(query));
        self.wait_for_message(|message| match message {
            ShardMessage::MembershipReply(reply) => Some(reply.is_membership_final),
            _ => None,
        })
    }

    fn get_role(&self) -> Role {
        self.node.get_status(self.now).replicas[0].role
    }
}

/// Node 1 may hold its forgotten vote in term 5, so a vote for node 2 could elect a second leader.
#[test]
fn a_verified_replica_does_not_vote_again_in_the_current_term() {
    let mut node = TestNode::start_unverified();
    node.reports.get_mut(&1).unwrap().term = 5;
    node.wait_until_verified();
    assert!(!node.request_vote(2, 5));
    assert!(node.request_vote(2, 6));
}

#[test]
fn a_verified_replica_neither_votes_nor_campaigns_below_the_best_log() {
    let (mut node, floor) = (TestNode::start_unverified(), LogPosition { term: 1, index: 9 });
    let report = node.reports.get_mut(&1).unwrap();
    (report.last_entry, report.promised_entry) = (floor, floor);
    node.wait_until_verified();
    node.receive_raft_message(2, RaftMessageKind::Vote, 2);
    node.assert_no_raft_message(TIMEOUT);
    let request = node.create_raft_message(1, RaftMessageKind::Vote, 2);
    node.receive(1, ShardMessage::Raft(RaftMessage { log: floor, ..request }));
    assert!(!node.wait_for_raft_message(RaftMessageKind::VoteResponse).reject);
}

/// The silent voter may hold the only copy of a commit.
#[test]
fn no_timeout_ends_a_verification() {
    let mut node = TestNode::start_unverified();
    let report = node.reports.remove(&2).unwrap();
    for kind in [RaftMessageKind::Vote, RaftMessageKind::Heartbeat, RaftMessageKind::Append] {
        node.receive_raft_message(1, kind, 2);
        node.assert_no_raft_message(Duration::from_secs(600));
    }
    let status = node.node.get_status(node.now).replicas[0].verification.clone().unwrap();
    assert_eq!((status.awaited_nodes, status.is_blocked), (vec![2], false));
    node.reports.insert(2, report);
    node.wait_until_verified();
}

#[test]
fn a_vote_counts_only_from_the_latest_incarnation() {
    let mut node = TestNode::start();
    node.wait_for_campaign();
    assert_eq!(node.register(2).incarnations.get(get_id(2)), LATER_INCARNATION);
    assert!(!node.count_vote());
    let notice = node.wait_for_message(|message| match message {
        ShardMessage::IncarnationNotice(notice) => Some(notice),
        _ => None,
    });
    node.incarnations = notice.incarnations;
    assert!(node.count_vote());
}

/// The vote was cast for an earlier process of node 0.
#[test]
fn a_message_for_an_earlier_incarnation_is_dropped() {
    let mut node = TestNode::start();
    node.wait_for_campaign();
    node.incarnations = IncarnationTable::default();
    assert!(!node.count_vote());
}

/// With five voters, node 0 can be outside the quorum with which node 2 has registered.
#[test]
fn a_third_replica_fences_an_earlier_incarnation() {
    let mut node = TestNode::start();
    node.wait_for_campaign();
    let mut message = node.create_raft_message(1, RaftMessageKind::PreVoteResponse, 2);
    message.incarnations.raise(get_id(2), LATER_INCARNATION);
    node.receive(1, ShardMessage::Raft(message));
    assert!(!node.count_vote());
}

/// A heartbeat with the former match index would make the follower give up its replica.
#[test]
fn a_registration_resets_the_progress_of_a_follower() {
    let mut node = TestNode::start();
    let entry = node.commit_first_entry();
    let wait_for_commit_index = |node: &mut TestNode| {
        node.wait_for_message(|message| match message {
            ShardMessage::Raft(it)
                if (it.kind, it.to) == (RaftMessageKind::Heartbeat, get_id(1)) =>
            {
                Some(it.commit.index)
            }
            _ => None,
        })
    };
    assert_eq!(wait_for_commit_index(&mut node), entry.index);
    assert!(node.register(1).last_entry >= entry);
    assert_eq!(wait_for_commit_index(&mut node), 0);
}

/// The other process may be paused in turn, so the new incarnation must exceed its own.
#[test]
fn a_superseded_leader_is_verified_again_beside_an_uncommitted_membership_entry() {
    let mut node = TestNode::start();
    node.commit_first_entry();
    let join_as = Some(create_replica_id(2, FIRST_INCARNATION + 1));
    let query = MembershipQuery { replica: get_id(2), nonce: 0, join_as };
    node.receive(2, ShardMessage::MembershipQuery(query));
    node.wait_for_message(|message| match message {
        ShardMessage::Raft(message) => {
            message.entries.iter().any(|entry| entry.kind == EntryKind::Membership).then_some(())
        }
        _ => None,
    });
    node.incarnations.raise(get_id(0), LATER_INCARNATION);
    node.reports.get_mut(&1).unwrap().incarnations = node.incarnations.clone();
    node.receive_raft_message(1, RaftMessageKind::HeartbeatResponse, 2);
    assert_eq!(node.get_role(), Role::Recovering);
    node.wait_until_verified();
    assert!(node.incarnations.get(get_id(0)).counter > LATER_INCARNATION.counter);
}

/// The other process may have voted for another candidate in that term.
#[test]
fn a_vote_that_waits_for_the_disk_does_not_outlast_its_incarnation() {
    let mut node = TestNode::start();
    node.receive_raft_message(2, RaftMessageKind::Vote, 2);
    node.incarnations.raise(get_id(0), LATER_INCARNATION);
    node.reports.get_mut(&1).unwrap().incarnations = node.incarnations.clone();
    node.receive_raft_message(1, RaftMessageKind::Heartbeat, 2);
    node.wait_until_verified();
    let kind = node.wait_for_message(|message| match message {
        ShardMessage::Raft(message) => Some(message.kind),
        _ => None,
    });
    assert_eq!(kind, RaftMessageKind::PreVote);
}

/// An image from a drill has higher incarnations of all voters. So do the peers of a paused original,
/// if all have rebooted since its copy ran.
#[test]
fn unknown_incarnations_supersede_a_replica_only_as_a_quorum() {
    let mut node = TestNode::start();
    (0..3).for_each(|peer| assert!(node.incarnations.raise(get_id(peer), LATER_INCARNATION)));
    node.receive_raft_message(1, RaftMessageKind::Heartbeat, 2);
    assert_eq!(node.get_role(), Role::Follower);
    node.receive_raft_message(2, RaftMessageKind::Heartbeat, 2);
    assert_eq!(node.get_role(), Role::Recovering);
}

/// A voter that has not applied the removal still needs this replica for a majority.
#[test]
fn a_removed_replica_votes_until_the_membership_is_final() {
    let mut node = TestNode::start();
    let membership = Membership::from_voters([1, 2, 3].map(get_id).into());
    let reply = MembershipReply { membership, applied_index: 9, ..node.prepare_reply(1, 2) };
    node.receive(1, ShardMessage::MembershipReply(reply.clone()));
    assert!(node.request_vote(2, 3));

    let reply = MembershipReply { is_membership_final: true, term: 3, ..reply };
    node.receive(1, ShardMessage::MembershipReply(reply));
    assert_eq!(node.get_role(), Role::Recovering);
}

#[test]
fn a_membership_is_final_only_once_every_voter_knows_it() {
    let mut node = TestNode::start();
    for (request, response) in [
        (RaftMessageKind::PreVote, RaftMessageKind::PreVoteResponse),
        (RaftMessageKind::Vote, RaftMessageKind::VoteResponse),
    ] {
        node.wait_for_raft_message(request);
        node.receive_raft_message(1, response, 2);
    }
    assert_eq!(node.get_role(), Role::Leader);
    for (voter, expected) in [(1, false), (2, true)] {
        node.receive_raft_message(voter, RaftMessageKind::HeartbeatResponse, 2);
        assert_eq!(node.query_finality(), expected, "after the response of node {voter}");
    }
}
