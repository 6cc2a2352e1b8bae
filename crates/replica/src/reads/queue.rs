//! Holds a replica's reads until its state is known to be as new as any that a client has seen.
//!
//! That takes two facts, both gathered after the reads arrived and in one round trip. The leader of
//! the term names its commit index, which is the read index. And a quorum is still in that term, so
//! no later leader had committed anything. Neither fact expires, so no clock is involved.

use std::collections::VecDeque;
use std::time::Duration;

use bursa_ledger::{InjectedBug, is_injected};

use super::PendingRead;
use crate::message::ReadRoundId;
use crate::raft_types::{Incarnation, IncarnationTable, Membership, ReplicaId};

const QUEUED_READS_MAX: usize = 16_384;

/// A query or its reply may be lost.
const QUERY_INTERVAL: Duration = Duration::from_millis(40);

pub struct ReadQueue {
    /// The replica and its term, to which everything below belongs.
    owner: (ReplicaId, u64),
    /// That of the newest round. A reply covers its round and all earlier ones.
    last_round: ReadRoundId,
    /// Oldest first.
    rounds: VecDeque<Round>,
    read_count: usize,
    next_query: Duration,
    confirmations: Vec<Confirmation>,
}

struct Round {
    number: u64,
    started_at: Duration,
    read_index: Option<u64>,
    reads: Vec<PendingRead>,
}

/// A process of `member` was in the queue's term after the round `round_number` had started.
#[derive(Clone, Copy)]
pub struct Confirmation {
    pub member: ReplicaId,
    pub incarnation: Incarnation,
    pub round_number: u64,
}

impl ReadQueue {
    /// `nonce` must be random, so that no reply to an earlier process counts.
    pub fn new(nonce: u64) -> Self {
        Self {
            owner: (0, 0),
            last_round: ReadRoundId { nonce, number: 0 },
            rounds: VecDeque::new(),
            read_count: 0,
            next_query: Duration::ZERO,
            confirmations: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.rounds.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.read_count >= QUEUED_READS_MAX
    }

    /// Returns when the oldest queued read arrived.
    pub fn get_first_arrival(&self) -> Option<Duration> {
        Some(self.rounds.front()?.started_at)
    }

    /// That of the oldest round.
    pub fn get_first_read_index(&self) -> Option<u64> {
        self.rounds.front()?.read_index
    }

    pub fn get_term(&self) -> u64 {
        self.owner.1
    }

    /// Returns whether they have changed. The caller must then take all reads.
    pub fn set_owner(&mut self, replica: ReplicaId, term: u64) -> bool {
        std::mem::replace(&mut self.owner, (replica, term)) != (replica, term)
    }

    pub fn start_round(&mut self, reads: Vec<PendingRead>, now: Duration) {
        self.last_round.number += 1;
        self.read_count += reads.len();
        self.next_query = Duration::ZERO;
        let number = self.last_round.number;
        self.rounds.push_back(Round { number, started_at: now, read_index: None, reads });
    }

    /// Returns the round to ask the other members about, if that is due.
    pub fn take_query(&mut self, now: Duration) -> Option<ReadRoundId> {
        let is_due = !self.is_empty() && now >= self.next_query;
        is_due.then(|| {
            self.next_query = now + QUERY_INTERVAL;
            self.last_round
        })
    }

    pub fn get_next_query(&self) -> Option<Duration> {
        (!self.is_empty()).then_some(self.next_query)
    }

    /// Whether a reply of `term` about `round` answers a query of this queue.
    pub fn is_open(&self, term: u64, round: ReadRoundId) -> bool {
        (term, round.nonce) == (self.get_term(), self.last_round.nonce)
            && round.number <= self.last_round.number
    }

    pub fn record_confirmation(&mut self, new: Confirmation) {
        // Those below the oldest round can confirm nothing, which also drops former members.
        let first_number = self.rounds.front().map_or(u64::MAX, |round| round.number);
        self.confirmations.retain(|old| {
            let is_replaced = old.member == new.member && old.round_number <= new.round_number;
            old.round_number >= first_number && !is_replaced
        });
        self.confirmations.push(new);
    }

    /// `commit_index` was the leader's after the round `round_number` had started.
    pub fn record_read_index(&mut self, round_number: u64, commit_index: u64) {
        for round in self.rounds.iter_mut().take_while(|round| round.number <= round_number) {
            round.read_index.get_or_insert(commit_index);
        }
    }

    pub fn get_read_indexes(&self) -> impl Iterator<Item = u64> {
        self.rounds.iter().map_while(|round| round.read_index)
    }

    /// Whether the oldest round may be answered from the state at `applied_index`.
    ///
    /// `membership` is as of that state, and so includes every change up to the read index. A later
    /// leader's first commit needs a quorum of it or of the one before it, and those intersect.
    pub fn has_confirmed_round(
        &self,
        applied_index: u64,
        membership: &Membership,
        incarnations: &IncarnationTable,
    ) -> bool {
        let Some(round) = self.rounds.front() else { return false };
        // The word of a process that has been superseded since says nothing about its replica.
        let has_confirmed = |member| {
            let is_valid = |it: &Confirmation| {
                (it.member, it.incarnation) == (member, incarnations.get(member))
                    && it.round_number >= round.number
            };
            member == self.owner.0 || self.confirmations.iter().any(is_valid)
        };
        let is_applied =
            |index| index <= applied_index || is_injected(InjectedBug::ReadIndexNotAwaited);
        round.read_index.is_some_and(is_applied)
            && (membership.is_quorum(has_confirmed) || is_injected(InjectedBug::ReadWithoutQuorum))
    }

    /// Requires [`Self::has_confirmed_round`].
    pub fn pop_round(&mut self) -> Vec<PendingRead> {
        let reads = self.rounds.pop_front().expect("a round is confirmed").reads;
        self.read_count -= reads.len();
        reads
    }

    pub fn take_reads_if(
        &mut self,
        mut is_taken: impl FnMut(&PendingRead) -> bool,
    ) -> Vec<PendingRead> {
        let mut taken = Vec::new();
        self.rounds.retain_mut(|round| {
            taken.extend(round.reads.extract_if(.., |read| is_taken(read)));
            !round.reads.is_empty()
        });
        self.read_count -= taken.len();
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::ZERO;

    /// Returns the queue of replica 1, with two rounds whose read index is 10.
    fn create_queue() -> ReadQueue {
        let mut queue = ReadQueue::new(7);
        queue.set_owner(1, 5);
        queue.start_round(Vec::new(), NOW);
        queue.start_round(Vec::new(), NOW);
        queue.record_read_index(2, 10);
        queue
    }

    fn confirm_round(queue: &mut ReadQueue, member: ReplicaId, round_number: u64) {
        let incarnation = Incarnation::default();
        queue.record_confirmation(Confirmation { member, incarnation, round_number });
    }

    #[test]
    fn a_round_needs_a_majority_of_each_set_of_voters() {
        let cases: [(&[_], &[_], &[_], bool); 9] = [
            (&[1], &[], &[], true),
            (&[1, 2, 3], &[], &[], false),
            (&[1, 2, 3], &[], &[3], true),
            (&[1, 2, 3], &[], &[9], false),
            (&[2, 3, 4], &[], &[2], false),
            (&[1, 2, 3, 4, 5], &[], &[2, 2], false),
            (&[1, 2, 3, 4, 5], &[], &[2, 5], true),
            (&[1, 2, 4], &[1, 2, 3], &[4], false),
            (&[1, 2, 4], &[1, 2, 3], &[4, 3], true),
        ];
        for (voters, outgoing_voters, members, expected) in cases {
            let (voters, outgoing_voters) = (voters.to_vec(), outgoing_voters.to_vec());
            let membership = Membership { voters, outgoing_voters, learners: vec![9] };
            let mut queue = create_queue();
            members.iter().for_each(|&member| confirm_round(&mut queue, member, 1));
            let is_confirmed = queue.has_confirmed_round(10, &membership, &Default::default());
            assert_eq!(is_confirmed, expected, "{membership:?} confirmed by {members:?}");
        }
    }

    #[test]
    fn a_reply_covers_no_later_round_and_no_unapplied_index() {
        let (mut queue, membership) = (create_queue(), Membership::from_voters(vec![1, 2, 3]));
        let is_confirmed = |queue: &ReadQueue, applied_index| {
            queue.has_confirmed_round(applied_index, &membership, &Default::default())
        };
        confirm_round(&mut queue, 2, 1);
        assert!(!is_confirmed(&queue, 9) && is_confirmed(&queue, 10));
        queue.pop_round();
        assert!(!is_confirmed(&queue, 10));
        queue.start_round(Vec::new(), NOW);
        confirm_round(&mut queue, 3, 3);
        assert!(is_confirmed(&queue, 10));
        queue.pop_round();
        assert!(!is_confirmed(&queue, 99), "round 3 has no read index");
        assert!(queue.is_open(5, ReadRoundId { nonce: 7, number: 3 }));
        assert!(!queue.is_open(6, ReadRoundId { nonce: 7, number: 3 }));
        assert!(!queue.is_open(5, ReadRoundId { nonce: 8, number: 3 }));
        assert!(!queue.is_open(5, ReadRoundId { nonce: 7, number: 4 }));
    }

    #[test]
    fn the_confirmation_of_a_superseded_process_does_not_count() {
        let (mut queue, membership) = (create_queue(), Membership::from_voters(vec![1, 2, 3]));
        confirm_round(&mut queue, 2, 2);
        let mut incarnations = IncarnationTable::default();
        incarnations.raise(2, Incarnation { counter: 1, nonce: 0 });
        assert!(!queue.has_confirmed_round(10, &membership, &incarnations));
    }
}
