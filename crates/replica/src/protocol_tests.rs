//! Safety rules whose races need an exact order of messages. The test plays every peer of node 0.

use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{NodeId, Role, Time};
use bursa_storage::MemoryDisk;

use crate::message::{
    DiskWatermark, MembershipQuery, MembershipReply, Message, NOTICE_NONCE, ShardMessage,
};
use crate::raft_types::{
    EntryKind, FIRST_INCARNATION, GENESIS, Membership, RaftMessage, RaftMessageKind, ReplicaId,
    create_replica_id,
};
use crate::test_fixtures::create_map;
use crate::{Effect, Input, Node, NodeConfig, NodeOptions, Packet, create_state};

const STEP: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(10);
const PEER_WATERMARK: DiskWatermark =
    DiskWatermark { disk_incarnation: 7, boot_epoch: 3, wal_position: 0 };

/// Node 0 of a shard on nodes 0 to 2. Node 3 holds no replica.
struct TestNode {
    node: Node,
    now: Time,
    sent_messages: Vec<ShardMessage>,
    sent_watermarks: Vec<DiskWatermark>,
    query_nonce: u64,
    /// Does not answer the watermark query.
    silent_peer: Option<NodeId>,
}

const fn get_id(node: NodeId) -> ReplicaId {
    create_replica_id(node, FIRST_INCARNATION)
}

impl TestNode {
    fn start(is_restored: bool) -> Self {
        let initial_map = Arc::new(create_map());
        let disk = Arc::new(MemoryDisk::new());
        create_state(disk.clone(), 0, &initial_map).unwrap();
        if is_restored {
            disk.copy_image(disk.get_image());
        }
        let options = NodeOptions::default();
        let config = NodeConfig { node: 0, initial_map, recover: false, seed: 1, options };
        let now = Time { monotonic: Duration::ZERO, unix_ms: 0 };
        let node = Node::open(config, disk, now).unwrap();
        Self {
            node,
            now,
            sent_messages: Vec::new(),
            sent_watermarks: Vec::new(),
            query_nonce: 0,
            silent_peer: None,
        }
    }

    fn answer_watermark_query(&mut self, peer: NodeId) {
        let reply = Message::WatermarkReply { nonce: self.query_nonce, watermarks: Vec::new() };
        self.receive_node_messages(peer, vec![reply]);
    }

    fn receive_node_messages(&mut self, peer: NodeId, messages: Vec<Message>) {
        self.node.handle(Input::Packet { peer, packet: Packet { messages } }, self.now);
    }

    /// Discards the shard messages that node 0 sends within `duration`.
    fn run_for(&mut self, duration: Duration) {
        let deadline = self.now.monotonic + duration;
        while self.now.monotonic < deadline {
            self.step();
        }
        self.sent_messages.clear();
    }

    /// Returns whether the vote of node 2 elects node 0 if it follows `messages` from node 2.
    fn count_vote_after(&mut self, messages: Vec<Message>) -> bool {
        self.wait_for_raft_message(RaftMessageKind::PreVote);
        self.receive_raft_message(1, RaftMessageKind::PreVoteResponse, 2);
        self.wait_for_raft_message(RaftMessageKind::Vote);
        self.receive_node_messages(2, messages);
        self.receive_raft_message(2, RaftMessageKind::VoteResponse, 2);
        self.get_role() == Role::Leader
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
                            Message::Shard { message, .. } => self.sent_messages.push(message),
                            Message::Watermark { watermark, .. } => {
                                self.sent_watermarks.push(watermark)
                            }
                            Message::WatermarkQuery { nonce } => {
                                self.query_nonce = nonce;
                                if self.silent_peer != Some(peer) {
                                    self.answer_watermark_query(peer);
                                }
                            }
                            _ => {}
                        }
                    }
                }
                _ => {}
            }
        }
    }

    fn wait_for_raft_message(&mut self, kind: RaftMessageKind) -> RaftMessage {
        self.wait_for_message(|message| match message {
            ShardMessage::Raft(message) if message.kind == kind => Some(message),
            _ => None,
        })
    }

    fn receive(&mut self, peer: NodeId, message: ShardMessage) {
        let packet = Packet::new(vec![Message::Shard { shard: 0, message }], PEER_WATERMARK);
        self.node.handle(Input::Packet { peer, packet }, self.now);
    }

    /// The sender's log and commit are at genesis.
    fn receive_raft_message(&mut self, peer: NodeId, kind: RaftMessageKind, term: u64) {
        let message = RaftMessage {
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
        };
        self.receive(peer, ShardMessage::Raft(message));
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
            is_comparable: true,
            is_restored: false,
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
fn a_restored_replica_does_not_vote_again_in_the_current_term() {
    let mut node = TestNode::start(true);
    for peer in [1, 2] {
        let reply = node.prepare_reply(peer, 5);
        node.receive(peer, ShardMessage::MembershipReply(reply));
    }
    assert!(!node.request_vote(2, 5));
    assert!(node.request_vote(2, 6));
}

/// The voter may know of a rollback, and its answer may be slower than its vote.
#[test]
fn a_vote_counts_only_once_the_voter_has_answered_the_watermark_query() {
    let mut node = TestNode::start(false);
    node.silent_peer = Some(2);
    node.wait_for_raft_message(RaftMessageKind::PreVote);
    node.receive_raft_message(1, RaftMessageKind::PreVoteResponse, 2);
    node.wait_for_raft_message(RaftMessageKind::Vote);
    node.receive_raft_message(2, RaftMessageKind::VoteResponse, 2);
    assert_ne!(node.get_role(), Role::Leader);
    node.answer_watermark_query(2);
    node.receive_raft_message(2, RaftMessageKind::VoteResponse, 2);
    assert_eq!(node.get_role(), Role::Leader);
}

/// The original may vote before its own report arrives, and before any notice reaches it.
#[test]
fn a_vote_counts_unless_a_copy_has_taken_over_the_voter() {
    let report = |watermark| Message::Watermark { watermark, replaced_incarnations: Vec::new() };
    let image = DiskWatermark { boot_epoch: PEER_WATERMARK.boot_epoch + 1, ..PEER_WATERMARK };
    let disk_incarnation = PEER_WATERMARK.disk_incarnation;
    let superseded = report(DiskWatermark::for_superseded(disk_incarnation));
    let (query, original) = (Message::WatermarkQuery { nonce: 9 }, report(PEER_WATERMARK));
    let clone = report(DiskWatermark { boot_epoch: image.boot_epoch + 1, ..image });
    let image = report(image);
    for (sender, messages, is_counted) in [
        ("a copy", vec![original.clone(), superseded.clone()], false),
        ("an image, and then the original", vec![image.clone(), original.clone()], false),
        ("a clone, and then a copy", vec![original.clone(), image.clone(), superseded], false),
        (
            "a clone, and then an image",
            vec![original.clone(), image.clone(), query.clone(), clone.clone()],
            false,
        ),
        ("an image", vec![original.clone(), query.clone(), image.clone()], false),
        ("an image that started before the witness", vec![image.clone()], false),
        ("an image and its clone", vec![image.clone(), clone.clone()], false),
        ("a copy in a drill", vec![report(DiskWatermark::for_replaced(disk_incarnation))], true),
        ("an image in a drill", vec![original.clone(), image.clone(), clone], true),
        (
            "an image, with a report of the original after its query",
            vec![original.clone(), query.clone(), original.clone(), image.clone()],
            false,
        ),
        ("the same, at a witness with no earlier record", vec![query, original, image], false),
    ] {
        let mut node = TestNode::start(false);
        assert_eq!(node.count_vote_after(messages), is_counted, "after the report of {sender}");
    }
}

/// A stray query expires while the original keeps reporting. A restart's own report ends its query at once.
#[test]
fn a_vote_counts_after_a_drills_report_if_the_voters_last_query_has_ended() {
    let create_report = |boot_epoch| Message::Watermark {
        watermark: DiskWatermark { boot_epoch, ..PEER_WATERMARK },
        replaced_incarnations: Vec::new(),
    };
    let epoch = PEER_WATERMARK.boot_epoch;
    for (first_epoch, query_age_s, is_counted) in
        [(epoch, 4, false), (epoch, 5, true), (epoch - 1, 0, true)]
    {
        let mut node = TestNode::start(false);
        let query = Message::WatermarkQuery { nonce: 9 };
        node.receive_node_messages(2, vec![create_report(first_epoch), query]);
        node.run_for(Duration::from_secs(query_age_s));
        node.receive_node_messages(2, vec![create_report(epoch), create_report(epoch + 1)]);
        let description = format!("first_epoch {first_epoch}, query_age_s {query_age_s}");
        assert_eq!(node.count_vote_after(Vec::new()), is_counted, "{description}");
    }
}

/// The witness receives the same messages from a real image whose original still runs.
#[test]
#[should_panic(expected = "the live voter's vote is ignored")]
fn known_issue_a_drills_report_within_5_s_of_a_stray_query_makes_a_witness_ignore_a_live_voter() {
    let clone = DiskWatermark { boot_epoch: PEER_WATERMARK.boot_epoch + 2, ..PEER_WATERMARK };
    let [original, clone] = [PEER_WATERMARK, clone]
        .map(|watermark| Message::Watermark { watermark, replaced_incarnations: Vec::new() });
    let messages = vec![Message::WatermarkQuery { nonce: 9 }, original, clone];
    assert!(TestNode::start(false).count_vote_after(messages), "the live voter's vote is ignored");
}

/// The image's first report takes 6 s, as on a slow disk, and the original runs meanwhile.
#[test]
#[should_panic(expected = "the original's vote is counted")]
fn known_issue_an_image_passes_for_a_drills_if_the_original_reports_long_after_its_query() {
    let mut node = TestNode::start(false);
    node.receive_node_messages(2, vec![Message::WatermarkQuery { nonce: 9 }]);
    node.run_for(Duration::from_secs(6));
    let image = DiskWatermark { boot_epoch: PEER_WATERMARK.boot_epoch + 1, ..PEER_WATERMARK };
    let reports = [PEER_WATERMARK, image]
        .map(|watermark| Message::Watermark { watermark, replaced_incarnations: Vec::new() });
    assert!(!node.count_vote_after(reports.into()), "the original's vote is counted");
}

/// The image or the copy that ran in its place may be paused too, and has the same replica id.
#[test]
fn an_original_that_resumes_its_replica_supersedes_the_other_processes() {
    let mut node = TestNode::start(false);
    node.run_for(Duration::from_secs(2));
    let own = *node.sent_watermarks.last().unwrap();
    let image = DiskWatermark { boot_epoch: own.boot_epoch + 1, ..own };
    let copy = DiskWatermark { disk_incarnation: 99, ..own };
    let notice = Message::WatermarkReply { nonce: NOTICE_NONCE, watermarks: vec![image, copy] };
    node.receive_node_messages(3, vec![notice]);
    node.run_for(Duration::from_secs(1));
    assert_eq!(node.get_role(), Role::Recovering);
    for peer in [1, 2] {
        let reply = node.prepare_reply(peer, 2);
        node.receive(peer, ShardMessage::MembershipReply(reply));
    }
    node.run_for(Duration::from_secs(1));
    for rival in [image, copy] {
        let expected = DiskWatermark::for_superseded(rival.disk_incarnation);
        assert!(node.sent_watermarks.contains(&expected), "{rival:?} is not superseded");
    }
}

/// A drill's clone can ask the leader for admission while the drill cuts it off from its followers.
#[test]
fn a_suspended_leader_resumes_with_an_uncommitted_membership_entry() {
    let mut node = TestNode::start(false);
    assert!(node.count_vote_after(Vec::new()));
    let append = node.wait_for_raft_message(RaftMessageKind::Append);
    node.receive(
        1,
        ShardMessage::Raft(RaftMessage {
            kind: RaftMessageKind::AppendResponse,
            from: get_id(1),
            to: get_id(0),
            log: append.entries.last().expect("a new leader appends an entry").position,
            entries: Vec::new(),
            ..append
        }),
    );
    node.run_for(Duration::from_millis(100));
    let join_as = Some(create_replica_id(2, FIRST_INCARNATION + 1));
    let query = MembershipQuery { replica: get_id(2), nonce: 0, join_as };
    node.receive(2, ShardMessage::MembershipQuery(query));
    node.wait_for_message(|message| match message {
        ShardMessage::Raft(message) => {
            message.entries.iter().any(|entry| entry.kind == EntryKind::Membership).then_some(())
        }
        _ => None,
    });
    let own = *node.sent_watermarks.last().unwrap();
    let watermarks = vec![DiskWatermark::for_superseded(own.disk_incarnation)];
    node.receive_node_messages(
        3,
        vec![Message::WatermarkReply { nonce: NOTICE_NONCE, watermarks }],
    );
    node.run_for(Duration::from_secs(2));
    assert_eq!(node.get_role(), Role::Recovering);
    for peer in [1, 2] {
        let reply = MembershipReply { is_restored: true, ..node.prepare_reply(peer, 2) };
        node.receive(peer, ShardMessage::MembershipReply(reply));
    }
    assert_ne!(node.get_role(), Role::Recovering);
}

/// A voter that has not applied the removal still needs this replica for a majority.
#[test]
fn a_removed_replica_votes_until_the_membership_is_final() {
    let mut node = TestNode::start(false);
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
    let mut node = TestNode::start(false);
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
