//! An abstract model of one Raft group whose replicas verify their disks, also while its membership
//! changes. A request and its reply are one step, and the sender acts on replies in a later step.

mod comparison;
mod consensus;
mod healing;
mod state;
mod tests;

use stateright::{Model, Property};

use self::state::{Membership, PROCESS_COUNT, Process, REPLICA_COUNT_MAX, Role, State, Violation};

const NO_VIOLATION: &str = "no violation";

/// The indexes of the second processes of [`Scenario::duplicated_replicas`].
const DUPLICATES: [usize; 2] = [REPLICA_COUNT_MAX, REPLICA_COUNT_MAX + 1];

#[derive(Clone, Copy)]
struct Scenario {
    /// The group moves through these. A replica that is only in a later one starts as a learner.
    memberships: &'static [Membership],
    /// Replica 0 starts as the leader of term 1.
    term_max: u8,
    write_count: u8,
    reboot_count: u8,
    has_power_loss: bool,
    /// No other step happens during a comparison, which makes larger groups searchable.
    has_atomic_comparisons: bool,
    /// Each may get a second process, from an image of its disk or from an empty disk. The first
    /// process may keep running, so this covers a rollback, a wipe and a clone.
    duplicated_replicas: [Option<usize>; 2],
    /// The search starts after these steps.
    prefix: &'static [Action],
    bug: Option<Bug>,
}

/// A rule that is left out, to show that the search needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bug {
    NoFloor,
    NoFencing,
    NoSpentVote,
    QuorumCountsItself,
    OnlyOwnMembership,
    NoPlacementQuorum,
    NoIncarnationVector,
    NoLogFetch,
    FetchedChangesUnapplied,
    IncompleteRepliesCounted,
    SupersededRepliesCounted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Reboot(usize),
    PowerLoss,
    /// These take an index of [`DUPLICATES`].
    CopyDisk(usize),
    WipeDisk(usize),
    DeleteRemoved(usize),
    /// Only a prefix has it, which then searches a rollback without the original process.
    Stop(usize),
    DrawIncarnation {
        process: usize,
        is_above_all: bool,
    },
    Register {
        process: usize,
        peer: usize,
    },
    FinishComparison(usize),
    /// The three steps above at once, with a bit per peer.
    Compare {
        process: usize,
        peers: u8,
    },
    FetchLog {
        process: usize,
        peer: usize,
    },
    Campaign(usize),
    RequestVote {
        process: usize,
        peer: usize,
    },
    BecomeLeader(usize),
    Write(usize),
    ChangeMembership(usize),
    Replicate {
        process: usize,
        peer: usize,
    },
    Commit(usize),
}

impl Scenario {
    fn has_bug(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn get_replica(&self, process: usize) -> usize {
        let index = process.checked_sub(DUPLICATES[0]);
        index.and_then(|index| self.duplicated_replicas[index]).unwrap_or(process)
    }

    fn list_running(&self, state: &State) -> impl Iterator<Item = usize> + Clone {
        (0..PROCESS_COUNT).filter(|&process| state.processes[process].role != Role::Absent)
    }

    /// Returns whether `action` was enabled.
    fn apply(&self, state: &mut State, action: Action) -> bool {
        match action {
            Action::Reboot(process) => {
                state.reboot_count += 1;
                state.reboot_count <= self.reboot_count && state.processes[process].reboot()
            }
            Action::PowerLoss => {
                state.processes.iter_mut().for_each(|process| _ = process.reboot());
                self.has_power_loss && !std::mem::replace(&mut state.had_power_loss, true)
            }
            Action::CopyDisk(index) | Action::WipeDisk(index) => {
                let Some(replica) = self.duplicated_replicas[index] else { return false };
                let original = state.processes[replica];
                let duplicate = match action {
                    Action::CopyDisk(_) => Process::new(Role::Unverified, original.disk),
                    _ => Process::new(Role::Empty, Default::default()),
                };
                let previous =
                    std::mem::replace(&mut state.processes[DUPLICATES[index]], duplicate);
                previous.role == Role::Absent && original.role != Role::Empty
            }
            Action::Stop(process) => {
                std::mem::take(&mut state.processes[process]).role != Role::Absent
            }
            Action::DeleteRemoved(process) => self.delete_removed(state, process),
            Action::DrawIncarnation { process, is_above_all } => {
                self.draw_incarnation(state, process, is_above_all)
            }
            Action::Register { process, peer } => self.register(state, process, peer),
            Action::FinishComparison(process) => self.finish_comparison(state, process),
            Action::Compare { process, peers } => self.compare(state, process, peers),
            Action::FetchLog { process, peer } => self.fetch_log(state, process, peer),
            Action::Campaign(process) => self.campaign(state, process),
            Action::RequestVote { process, peer } => self.request_vote(state, process, peer),
            Action::BecomeLeader(process) => self.become_leader(state, process),
            Action::Write(process) => self.propose_write(state, process),
            Action::ChangeMembership(process) => self.propose_change(state, process),
            Action::Replicate { process, peer } => self.replicate(state, process, peer),
            Action::Commit(process) => self.commit(state, process),
        }
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::new(self.memberships);
        for &action in self.prefix {
            assert!(self.apply(&mut state, action), "{action:?} of the prefix is not enabled");
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.violation.is_some() {
            return;
        }
        actions.push(Action::PowerLoss);
        actions
            .extend([0, 1].into_iter().flat_map(|it| [Action::CopyDisk(it), Action::WipeDisk(it)]));
        for process in self.list_running(state) {
            actions.extend([Action::Reboot(process), Action::DeleteRemoved(process)]);
            let peers = self.list_running(state);
            let peers = peers.filter(|&peer| self.get_replica(peer) != self.get_replica(process));
            match state.processes[process].role {
                Role::Absent | Role::Empty | Role::Fenced => {}
                Role::Unverified if self.has_atomic_comparisons => {
                    let all = peers.fold(0, |all, peer| all | 1 << peer);
                    let subsets = (0..=all).filter(|peers| peers & !all == 0);
                    actions.extend(subsets.map(|peers| Action::Compare { process, peers }));
                }
                Role::Unverified => actions.extend(
                    [false, true]
                        .map(|is_above_all| Action::DrawIncarnation { process, is_above_all }),
                ),
                Role::Registering => {
                    actions.push(Action::FinishComparison(process));
                    actions.extend(peers.map(|peer| Action::Register { process, peer }));
                }
                Role::Follower => {
                    actions.push(Action::Campaign(process));
                    actions.extend(peers.map(|peer| Action::FetchLog { process, peer }));
                }
                Role::Candidate => {
                    actions.extend([Action::Campaign(process), Action::BecomeLeader(process)]);
                    actions.extend(peers.map(|peer| Action::RequestVote { process, peer }));
                }
                Role::Leader => {
                    let steps = [Action::Write, Action::ChangeMembership, Action::Commit];
                    actions.extend(steps.map(|step| step(process)));
                    actions.extend(peers.map(|peer| Action::Replicate { process, peer }));
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        if !self.apply(&mut next, action) || next == *state {
            return None;
        }
        let must_heal = match action {
            Action::Reboot(_) | Action::PowerLoss => true,
            Action::DrawIncarnation { process, .. } | Action::Compare { process, .. } => {
                DUPLICATES.contains(&process)
            }
            // Two voters have no majority without each other.
            Action::WipeDisk(_) => {
                self.memberships.iter().all(|it| it.get_voters().count_ones() > 2)
            }
            _ => false,
        };
        if must_heal && !self.can_heal(next) {
            next.violation = Some(Violation::NeedsOperator);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_VIOLATION, |_, state: &State| state.violation.is_none()),
            Property::sometimes(
                "a compared replica leads, and the last membership is committed",
                |scenario: &Self, state: &State| {
                    let is_compared_leader = |(index, process): (usize, &Process)| {
                        process.role == Role::Leader
                            && process.disk.incarnations[scenario.get_replica(index)] > 0
                    };
                    state.processes.iter().enumerate().any(is_compared_leader)
                        && state.committed.get_membership_index() + 1 == scenario.memberships.len()
                },
            ),
        ]
    }
}
