//! Checks that a group commits again without an operator, once all its nodes run and are connected.

use super::state::{Process, Role, State};
use super::{Action, DUPLICATES, Scenario};

/// The first round may only spread incarnations, and the second only terms.
const ROUND_COUNT: usize = 4;

impl Scenario {
    pub(super) fn can_heal(&self, mut state: State) -> bool {
        for duplicate in DUPLICATES {
            if state.processes[duplicate].role != Role::Absent {
                state.processes[self.get_replica(duplicate)] = Process::default();
            }
        }
        let scenario = Self { term_max: u8::MAX, ..*self };
        let processes = Vec::from_iter(scenario.list_running(&state));
        let mut turns = processes.iter().cycle().take(ROUND_COUNT * processes.len());
        turns.any(|&process| {
            processes.iter().for_each(|&it| scenario.verify(&mut state, it, &processes));
            scenario.lead(&mut state, process, &processes)
        })
    }

    fn verify(&self, state: &mut State, process: usize, processes: &[usize]) {
        let own = &mut state.processes[process];
        // A replica below its floor repeats its comparison, since the floor's entry may be gone.
        if matches!(own.role, Role::Registering | Role::Fenced) || own.floor != Default::default() {
            own.reboot();
        }
        let peers = || processes.iter().copied().filter(|&peer| peer != process);
        self.compare(state, process, peers().fold(0, |all, peer| all | 1 << peer));
        peers().for_each(|peer| _ = self.apply(state, Action::FetchLog { process, peer }));
    }

    /// Returns whether `process` has won an election and committed.
    fn lead(&self, state: &mut State, process: usize, processes: &[usize]) -> bool {
        let peers = || processes.iter().copied().filter(|&peer| peer != process);
        let highest_term = state.processes.iter().map(|it| it.disk.term).max().unwrap();
        while state.processes[process].disk.term <= highest_term && self.campaign(state, process) {}
        peers().for_each(|peer| _ = self.apply(state, Action::RequestVote { process, peer }));
        if state.processes[process].disk.log.is_full() || !self.become_leader(state, process) {
            return false;
        }
        peers().for_each(|peer| _ = self.apply(state, Action::Replicate { process, peer }));
        self.apply(state, Action::Commit(process)) && state.violation.is_none()
    }
}
