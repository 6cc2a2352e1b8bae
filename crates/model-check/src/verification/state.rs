//! The state of the group. Sets of replicas are bit masks.

pub const REPLICA_COUNT_MAX: usize = 5;
pub const PROCESS_COUNT: usize = REPLICA_COUNT_MAX + 2;
const LOG_LENGTH_MAX: usize = 10;

/// The incarnation of a replica whose node has answered that it has no state.
pub const LOST_INCARNATION: u8 = u8::MAX;

/// The vote of a replica that may have voted for anyone.
pub const SPENT_VOTE: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Indexed by replica, and followed by the second processes of two of them.
    pub processes: [Process; PROCESS_COUNT],
    /// The longest log that any leader has committed, and that leader's term.
    pub committed: Log,
    pub commit_term: u8,
    /// A bit per term that has had a leader.
    pub leader_terms: u64,
    pub write_count: u8,
    pub reboot_count: u8,
    pub had_power_loss: bool,
    pub violation: Option<Violation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    TwoLeaders,
    LeaderLacksCommit,
    ConflictingCommits,
    NeedsOperator,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Process {
    pub role: Role,
    pub disk: Disk,
    /// The replica votes only for a log that reaches it, and campaigns only once its own does.
    pub floor: Position,
    /// For a leader, the length that each replica has acknowledged. For a candidate, 1 per vote.
    pub progress: [u8; REPLICA_COUNT_MAX],
    pub replies: [Option<Reply>; REPLICA_COUNT_MAX],
    pub reply_term: u8,
    /// On a node that has deleted its replica, the index of the membership that its map places.
    pub placement_index: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    #[default]
    Absent,
    Empty,
    Unverified,
    Registering,
    /// It has learned of a higher incarnation of itself. A reboot starts its next comparison.
    Fenced,
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub term: u8,
    /// A replica's id, or [`SPENT_VOTE`].
    pub vote: Option<u8>,
    pub log: Log,
    /// Entries are applied at once, and a membership takes effect when it is applied.
    pub commit_length: u8,
    pub incarnations: [u8; REPLICA_COUNT_MAX],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reply {
    Missing {
        placement_index: u8,
    },
    Present {
        last_entry: Position,
        applied_membership: u8,
        last_membership: u8,
        /// The incarnation of a sender that is verified and has reached its floor.
        complete_incarnation: Option<u8>,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub term: u8,
    pub length: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    pub length: u8,
    terms: [u8; LOG_LENGTH_MAX],
    /// A bit per entry that moves to the scenario's next membership.
    changes: u16,
}

/// The two sets of voters that each need a majority. They are equal unless the membership is joint.
#[derive(Clone, Copy)]
pub struct Membership(pub [u8; 2]);

impl State {
    pub fn new(memberships: &[Membership]) -> Self {
        let members = memberships.iter().fold(0, |members, it| members | it.get_voters());
        let disk = Disk { term: 1, vote: Some(SPENT_VOTE), ..Disk::default() };
        let mut processes = [Process::default(); PROCESS_COUNT];
        for replica in list_replicas(members) {
            processes[replica] = Process::new(Role::Follower, disk);
        }
        processes[0].role = Role::Leader;
        Self {
            processes,
            committed: Log::default(),
            commit_term: 0,
            leader_terms: 1 << 1,
            write_count: 0,
            reboot_count: 0,
            had_power_loss: false,
            violation: None,
        }
    }
}

impl Process {
    pub fn new(role: Role, disk: Disk) -> Self {
        Self { role, disk, ..Self::default() }
    }

    /// Returns false if that changes nothing.
    pub fn reboot(&mut self) -> bool {
        let has_memory = self.role > Role::Unverified;
        if has_memory {
            *self = Self::new(Role::Unverified, self.disk);
        }
        has_memory
    }

    pub fn is_verified(&self) -> bool {
        self.role >= Role::Follower
    }

    pub fn become_follower(&mut self, term: u8) {
        self.disk.vote = self.disk.vote.filter(|_| term == self.disk.term);
        (self.disk.term, self.role, self.progress) = (term, Role::Follower, Default::default());
    }

    /// Takes the commit index that a vote request carries, as the Raft library does.
    pub fn learn_commit(&mut self, sender: &Disk) {
        let is_held = self.disk.log.starts_with(&sender.log.get_prefix(sender.commit_length));
        if is_held && self.role != Role::Leader && sender.commit_length > self.disk.commit_length {
            self.disk.commit_length = sender.commit_length;
            self.become_follower(self.disk.term);
        }
    }

    pub fn set_log(&mut self, log: Log) {
        self.disk.log = log;
        self.set_floor(self.floor);
    }

    pub fn set_floor(&mut self, floor: Position) {
        self.floor = if floor > self.disk.log.get_last() { floor } else { Position::default() };
    }
}

impl Disk {
    pub fn get_applied_membership_index(&self) -> usize {
        self.log.get_prefix(self.commit_length).get_membership_index()
    }
}

impl Log {
    pub fn get_last(&self) -> Position {
        let term = self.length.checked_sub(1).map_or(0, |index| self.terms[usize::from(index)]);
        Position { term, length: self.length }
    }

    pub fn get_membership_index(&self) -> usize {
        self.changes.count_ones() as usize
    }

    pub fn get_prefix(mut self, length: u8) -> Self {
        self.length = self.length.min(length);
        self.terms[usize::from(self.length)..].fill(0);
        self.changes &= (1 << self.length) - 1;
        self
    }

    pub fn is_full(&self) -> bool {
        usize::from(self.length) == LOG_LENGTH_MAX
    }

    pub fn starts_with(&self, prefix: &Self) -> bool {
        self.get_prefix(prefix.length) == *prefix
    }

    pub fn push(&mut self, term: u8, is_change: bool) {
        self.terms[usize::from(self.length)] = term;
        self.changes |= u16::from(is_change) << self.length;
        self.length += 1;
    }
}

impl Membership {
    pub const fn new(voters: u8) -> Self {
        Self([voters; 2])
    }

    pub fn get_voters(self) -> u8 {
        self.0[0] | self.0[1]
    }

    pub fn is_voter(self, replica: usize) -> bool {
        self.get_voters() >> replica & 1 == 1
    }

    pub fn has_majority(self, is_counted: impl Fn(usize) -> bool) -> bool {
        self.0.into_iter().all(|voters| {
            let count = list_replicas(voters).filter(|&voter| is_counted(voter)).count();
            count as u32 > voters.count_ones() / 2
        })
    }
}

pub fn list_replicas(set: u8) -> impl Iterator<Item = usize> {
    (0..REPLICA_COUNT_MAX).filter(move |replica| set >> replica & 1 == 1)
}
