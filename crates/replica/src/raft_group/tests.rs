//! Pins the effect of each write to the library's internals.

use super::*;
use crate::wal_record::ReplicaValidity;
use crate::wal_status::WalStatus;
use crate::wal_writer::WalWriter;

const BASE: LogPosition = LogPosition { term: 1, index: 1 };

/// Replica 1 of three, following replica 2 in term 2.
struct Follower {
    group: RaftGroup,
    wal: WalWriter,
    status: WalStatus,
}

impl Follower {
    fn new() -> Self {
        let group = create_group(Membership::from_voters(vec![1, 2, 3]));
        let mut follower = Self { group, wal: WalWriter::new(0), status: WalStatus::default() };
        follower.group.step(create_message(RaftMessageKind::Heartbeat, 2, 2));
        follower.sync();
        follower
    }

    /// Returns the messages that may leave before the next sync.
    fn take_messages(&mut self) -> Vec<RaftMessage> {
        let messages =
            self.group.process_ready(&mut self.wal, &self.status, |_| ReplicaValidity::Valid);
        let get_raft_message = |message| match message {
            OutgoingMessage::Raft(message) => Some(message),
            OutgoingMessage::Snapshot { .. } => None,
        };
        messages.into_iter().filter_map(get_raft_message).collect()
    }

    /// Makes all records durable, and returns the messages.
    fn sync(&mut self) -> Vec<RaftMessage> {
        let mut messages = self.take_messages();
        self.status.durable_sequence += 1;
        self.wal.take_records(self.status.durable_sequence);
        messages.extend(self.take_messages());
        messages
    }

    /// Completes only the first step of an append, and returns the messages.
    fn sync_records(&mut self) -> Vec<RaftMessage> {
        let mut messages = self.take_messages();
        self.status.synced_sequence = self.status.durable_sequence + 1;
        self.wal.take_records(self.status.synced_sequence);
        messages.extend(self.take_messages());
        messages
    }

    fn grants_vote(&mut self, term: u64) -> bool {
        self.group.step(create_message(RaftMessageKind::Vote, 3, term));
        let is_grant = |message: &RaftMessage| {
            message.kind == RaftMessageKind::VoteResponse && !message.reject
        };
        self.sync().iter().any(is_grant)
    }
}

fn create_group(membership: Membership) -> RaftGroup {
    let state = DurableState {
        replica: 1,
        validity: ReplicaValidity::Valid,
        term: 1,
        vote: 0,
        commit_index: 1,
        last_entry: BASE,
    };
    RaftGroup::new(state, BASE, membership, Vec::new())
}

fn create_message(kind: RaftMessageKind, from: ReplicaId, term: u64) -> RaftMessage {
    RaftMessage {
        incarnations: Default::default(),
        kind,
        from,
        to: 1,
        term,
        log: BASE,
        commit: BASE,
        reject: false,
        reject_hint: 0,
        context: Default::default(),
        entries: Vec::new(),
    }
}

#[test]
fn a_follower_campaigns_after_exactly_the_given_timeout() {
    for timeout_ticks in ELECTION_TICKS_MIN..ELECTION_TICKS_MAX {
        let mut follower = Follower::new();
        let tick_count = (1..100).find(|_| {
            follower.group.tick_follower(timeout_ticks);
            follower.group.get_role() == RaftRole::PreCandidate
        });
        assert_eq!(tick_count, Some(timeout_ticks));
    }
}

#[test]
fn lease_ticks_end_the_lease_without_a_campaign() {
    let mut follower = Follower::new();
    (1..ELECTION_TICKS_MIN).for_each(|_| follower.group.tick_lease());
    assert!(!follower.grants_vote(3));
    (0..ELECTION_TICKS_MAX).for_each(|_| follower.group.tick_lease());
    assert_eq!(follower.group.get_role(), RaftRole::Follower);
    assert_eq!(follower.group.get_leader(), None);
    assert!(follower.grants_vote(3));
}

#[test]
fn stepping_down_ends_the_lease_at_once() {
    let mut follower = Follower::new();
    follower.group.step_down();
    assert!(follower.grants_vote(3));
}

#[test]
fn a_term_that_was_entered_without_a_vote_gets_none() {
    let mut follower = Follower::new();
    follower.group.enter_term_without_vote(5);
    assert!(!follower.grants_vote(5));
    assert!(follower.grants_vote(6));
}

#[test]
fn a_follower_that_enters_its_own_term_without_a_vote_has_not_led_it() {
    let mut follower = Follower::new();
    follower.group.enter_term_without_vote(2);
    assert!(!follower.group.may_have_led_term());
}

#[test]
fn only_a_candidate_that_follows_the_winner_has_not_led_the_term() {
    for is_winner in [false, true] {
        let mut replica = Follower::new();
        replica.group.campaign();
        replica.group.step(create_message(RaftMessageKind::PreVoteResponse, 2, 3));
        replica.sync();
        let kind = if is_winner { RaftMessageKind::VoteResponse } else { RaftMessageKind::Append };
        replica.group.step(create_message(kind, 3, 3));
        assert_eq!(replica.group.is_leader(), is_winner);
        assert!(is_winner || replica.take_messages().is_empty(), "the vote is not durable yet");
        replica.sync();

        let state = replica.group.get_durable_state(ReplicaValidity::Valid);
        let membership = replica.group.get_membership().clone();
        replica.group = RaftGroup::new(state, BASE, membership, Vec::new());
        assert_eq!(replica.group.may_have_led_term(), is_winner);
        assert!(!replica.grants_vote(3));
    }
}

#[test]
fn a_vote_leaves_only_once_it_is_durable() {
    let mut follower = Follower::new();
    follower.group.step_down();
    follower.group.step(create_message(RaftMessageKind::Vote, 3, 3));
    assert_eq!(follower.take_messages(), []);
    assert_eq!(follower.sync().len(), 1);
}

#[test]
fn a_replica_can_campaign_right_after_a_snapshot() {
    let mut follower = Follower::new();
    let offer = SnapshotOffer {
        from: 2,
        to: 1,
        term: 2,
        last_entry: LogPosition { term: 2, index: 9 },
        membership: follower.group.get_membership().clone(),
        state_length: 0,
        segments: 0..0,
    };
    assert!(follower.group.step_snapshot(&offer));
    follower.sync();
    assert!(!follower.group.step_snapshot(&offer));
    assert!(follower.group.has_applied_current_term());
    follower.group.campaign();
    assert_eq!(follower.group.get_role(), RaftRole::PreCandidate);
}

#[test]
fn a_sole_voter_sends_nothing_before_its_term_is_durable() {
    let membership = Membership { learners: vec![2], ..Membership::from_voters(vec![1]) };
    let group = create_group(membership);
    let mut replica = Follower { group, wal: WalWriter::new(0), status: WalStatus::default() };
    replica.group.campaign();
    assert!(replica.group.is_leader());
    assert_eq!(replica.take_messages(), []);
    replica.group.tick_leader();
    assert_eq!(replica.take_messages(), []);
    assert!(replica.sync().iter().any(|message| message.kind == RaftMessageKind::Append));
}

#[test]
fn an_acknowledgement_beyond_the_log_commits_nothing() {
    let mut leader = Follower::new();
    leader.group.campaign();
    for kind in [RaftMessageKind::PreVoteResponse, RaftMessageKind::VoteResponse] {
        leader.group.step(create_message(kind, 2, 3));
        leader.sync();
    }
    let last_entry = leader.group.get_last_position();
    for (index, commit_index) in
        [(last_entry.index + 1, BASE.index), (last_entry.index, last_entry.index)]
    {
        let message = create_message(RaftMessageKind::AppendResponse, 2, 3);
        leader.group.step(RaftMessage { log: LogPosition { term: 0, index }, ..message });
        assert_eq!(leader.group.get_commit_index(), commit_index);
    }
}

#[test]
fn a_replica_with_a_gap_asks_one_peer_of_an_earlier_term_to_campaign() {
    use RaftMessageKind::{Heartbeat, PreVote, TimeoutNow};
    let last_entry = LogPosition { term: 2, index: 5 };
    for (kind, log, expected) in
        [(Heartbeat, BASE, 1), (PreVote, last_entry, 1), (PreVote, BASE, 0)]
    {
        let mut follower = Follower::new();
        follower.group.restore_promise(LogPromise { last_entry, commit_index: 1 });
        for sender in [2, 3] {
            follower.group.step(RaftMessage { log, ..create_message(kind, sender, 2) });
        }
        assert_eq!(follower.take_messages(), [], "the term is not durable yet");
        let requests = follower.sync().into_iter().filter(|message| message.kind == TimeoutNow);
        assert_eq!(Vec::from_iter(requests.map(|it| (it.to, it.term))), vec![(2, 3); expected]);
    }
}

#[test]
fn a_sole_voter_with_unsynced_entries_ignores_a_request_to_campaign() {
    let mut group =
        create_group(Membership { learners: vec![2], ..Membership::from_voters(vec![1]) });
    group.campaign();
    group.step(create_message(RaftMessageKind::TimeoutNow, 2, 3));
    assert_eq!((group.get_role(), group.get_term()), (RaftRole::Leader, 2));
    group.step(create_message(RaftMessageKind::AppendResponse, 2, 3));
    group.step(create_message(RaftMessageKind::TimeoutNow, 2, 3));
    assert_eq!((group.get_role(), group.get_term()), (RaftRole::Follower, 3));
}

#[test]
fn only_a_candidate_repeats_its_vote_request_and_only_once_its_own_vote_is_durable() {
    let mut follower = Follower::new();
    follower.group.repeat_vote_request(3);
    assert_eq!(follower.sync(), []);

    follower.group.step(create_message(RaftMessageKind::TimeoutNow, 2, 2));
    follower.group.repeat_vote_request(3);
    assert_eq!(follower.take_messages(), []);
    let requests = follower.sync().into_iter().filter(|message| message.to == 3);
    let requests = Vec::from_iter(requests.map(|it| (it.kind, it.term, it.log)));
    assert_eq!(requests, [(RaftMessageKind::Vote, 3, BASE); 2]);
}

/// Replica 1 leads term 3. Replica 2 has acknowledged its log, and the next entry is not durable.
fn create_leader_with_unsynced_entry() -> Follower {
    let mut leader = Follower::new();
    leader.group.step(create_message(RaftMessageKind::TimeoutNow, 2, 2));
    leader.sync();
    leader.group.step(create_message(RaftMessageKind::VoteResponse, 2, 3));
    leader.sync();
    let log = leader.group.get_last_position();
    leader.group.step(RaftMessage { log, ..create_message(RaftMessageKind::AppendResponse, 2, 3) });
    leader.sync();
    leader.group.propose_ledger_entry(vec![7]).unwrap();
    leader
}

fn list_kinds(messages: Vec<RaftMessage>) -> Vec<RaftMessageKind> {
    messages.into_iter().filter(|message| message.to == 2).map(|message| message.kind).collect()
}

#[test]
fn a_leader_sends_heartbeats_at_once_and_an_entry_only_after_its_sync() {
    let mut leader = create_leader_with_unsynced_entry();
    leader.group.tick_leader();
    assert_eq!(list_kinds(leader.take_messages()), [RaftMessageKind::Heartbeat]);
    let messages = leader.sync();
    let entries = messages.iter().filter(|message| message.to == 2).flat_map(|it| &it.entries);
    assert_eq!(Vec::from_iter(entries.map(|entry| &entry.data[..])), [[7]]);
}

#[test]
fn a_leader_sends_an_entry_after_the_first_sync_and_counts_its_own_copy_after_the_second() {
    let mut leader = create_leader_with_unsynced_entry();
    assert_eq!(list_kinds(leader.sync_records()), [RaftMessageKind::Append]);
    let log = leader.group.get_last_position();
    leader.group.step(RaftMessage { log, ..create_message(RaftMessageKind::AppendResponse, 2, 3) });
    leader.take_messages();
    assert_eq!(leader.group.get_commit_index(), log.index - 1);
    leader.sync();
    assert_eq!(leader.group.get_commit_index(), log.index);
}

#[test]
fn a_follower_acknowledges_an_entry_only_after_the_second_sync() {
    let mut follower = Follower::new();
    let position = LogPosition { term: 2, index: 2 };
    let entries = vec![LogEntry { position, kind: EntryKind::Ledger, data: vec![7].into() }];
    follower.group.step(RaftMessage { entries, ..create_message(RaftMessageKind::Append, 2, 2) });
    assert_eq!(follower.sync_records(), []);
    assert_eq!(list_kinds(follower.sync()), [RaftMessageKind::AppendResponse]);
}

#[test]
fn a_leader_with_a_stalled_disk_hands_over_without_its_unsent_entries() {
    let mut leader = create_leader_with_unsynced_entry();
    leader.group.hand_over(2);
    assert_eq!(list_kinds(leader.take_messages()), []);
    leader.group.hand_over_durable_log(2);
    assert_eq!(list_kinds(leader.take_messages()), [RaftMessageKind::TimeoutNow]);

    leader.group.step(create_message(RaftMessageKind::Heartbeat, 2, 4));
    assert!(!list_kinds(leader.sync()).contains(&RaftMessageKind::Append));
}

fn create_change_entries(changes: [Option<MembershipChange>; 2]) -> Vec<LogEntry> {
    let create_entry = |(index, change): (u64, Option<MembershipChange>)| {
        let mut data = Vec::new();
        change.iter().for_each(|change| encode_value(change, &mut data));
        let position = LogPosition { term: 1, index };
        LogEntry { position, kind: EntryKind::Membership, data: data.into() }
    };
    (2..).zip(changes).map(create_entry).collect()
}

#[test]
fn a_voter_is_removed_through_a_joint_configuration() {
    let mut follower = Follower::new();
    let entries = create_change_entries([Some(MembershipChange::RemoveVoter(3)), None]);
    assert!(follower.group.adopt_entries(BASE, entries, 0));
    follower.sync();
    let joint =
        Membership { outgoing_voters: vec![1, 2, 3], ..Membership::from_voters(vec![1, 2]) };
    let expected = [(2, joint), (3, Membership::from_voters(vec![1, 2]))];
    assert_eq!(follower.group.list_later_memberships(), expected);
}

/// A candidate with two unapplied changes could win among voters that share none with the current ones.
#[test]
fn a_later_membership_change_commits_the_one_before_it() {
    let entries = create_change_entries([Some(MembershipChange::RemoveVoter(3)), None]);
    let mut follower = Follower::new();
    assert!(follower.group.adopt_entries(BASE, entries.clone(), 0));
    assert_eq!(follower.group.get_commit_index(), 2);

    let stored = entries.into_iter().map(|entry| StoredEntry { entry, wal_position: 0 });
    let (state, voters) = (DurableState::for_genesis(1), Membership::from_voters(vec![1, 2, 3]));
    assert_eq!(RaftGroup::new(state, BASE, voters, stored.collect()).get_commit_index(), 2);
}
