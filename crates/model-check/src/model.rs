//! The transition system: shards, a network that holds any message for any time, and budgets.
//!
//! Loss needs no action, since a lost message is one that is never delivered.
//!
//! Shards affect each other only through messages, and send only when an entry commits. So a shard
//! that has taken an input acts alone until its next commit: any other interleaving reaches the
//! same committed states.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use bursa_ledger::{InjectedBug, set_injected_bug};
use bursa_protocol::ShardId;
use dashmap::DashMap;
use stateright::{Model, Property};

use crate::properties::{Violation, check_safety};
use crate::recovery::check_progress;
use crate::scenario::{Budget, Scenario};
use crate::shape::{Shape, hash_with_ranks};
use crate::shard::{Envelope, Input, Shard};

pub const NO_VIOLATION: &str = "no violation";

pub struct ReceiptModel {
    scenario: Scenario,
    injected_bug: Option<InjectedBug>,
    /// Many states of the system share each state of a shard, so results are computed once.
    shards: DashMap<u128, Shared<Shard>>,
    transitions: DashMap<(u128, Input), Transition>,
    verdicts: DashMap<u128, Option<Violation>>,
}

/// A shard's next state and the messages that it sends.
type Transition = (Shared<Shard>, Vec<Shared<Envelope>>);

#[derive(Clone, Debug, PartialEq)]
pub struct State {
    pub shards: Vec<Shared<Shard>>,
    /// Grouped by sender and receiver, each group oldest first.
    network: Vec<Shared<Envelope>>,
    /// A bit for each batch of the scenario.
    submitted: u32,
    remaining: Budget,
    /// The shard that acts alone.
    active_shard: Option<ShardId>,
    pub violation: Option<Violation>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Submits a batch of the scenario, or resends it.
    Submit(usize),
    Deliver {
        envelope: Shared<Envelope>,
        is_duplicated: bool,
    },
    Local(ShardId, Input),
}

/// A value that is compared by its fingerprint.
#[derive(Debug)]
pub struct Shared<T> {
    fingerprint: u128,
    shape: Arc<Shape>,
    pub value: Arc<T>,
}

impl ReceiptModel {
    pub fn new(scenario: Scenario, injected_bug: Option<InjectedBug>) -> Self {
        let (shards, transitions, verdicts) = Default::default();
        Self { scenario, injected_bug, shards, transitions, verdicts }
    }

    fn share_shard(&self, shard: Shard) -> Shared<Shard> {
        let shard = Shared::new(shard);
        self.shards.entry(shard.fingerprint).or_insert(shard).clone()
    }

    fn run_shard(&self, shard: &Shared<Shard>, input: Input) -> Transition {
        let key = (shard.fingerprint, input);
        if let Some(transition) = self.transitions.get(&key) {
            return transition.clone();
        }
        let mut next = Shard::clone(&shard.value);
        let mut sent = next.handle(key.1.clone());
        // A new leader also probes the pairs that carry no transfers. Those messages are all lost.
        sent.retain(|envelope| self.scenario.get_pairs().any(|pair| pair == envelope.get_pair()));
        let sent = sent.into_iter().map(Shared::new).collect();
        let transition = (self.share_shard(next), sent);
        self.transitions.insert(key, transition.clone());
        transition
    }

    fn find_violation(&self, shards: &[Shared<Shard>]) -> Option<Violation> {
        let key = hash_with_ranks(shards.iter().map(|shard| &*shard.shape));
        if let Some(verdict) = self.verdicts.get(&key) {
            return *verdict;
        }
        let config = &self.scenario.get_config();
        let shards: Vec<&Shard> = shards.iter().map(|shard| &*shard.value).collect();
        let verdict = check_safety(config, &shards)
            .and_then(|()| {
                check_progress(
                    config,
                    shards.into_iter().cloned().collect(),
                    self.scenario.get_pairs(),
                )
            })
            .err();
        self.verdicts.insert(key, verdict);
        verdict
    }
}

impl State {
    /// Returns the shapes of the shards, and then those of the messages.
    pub fn get_shapes(&self) -> impl Iterator<Item = &Shape> + Clone {
        let shards = self.shards.iter().map(|shard| &*shard.shape);
        shards.chain(self.network.iter().map(|envelope| &*envelope.shape))
    }

    fn add_local_actions(&self, shard: &Shard, actions: &mut Vec<Action>) {
        let (is_busy, is_active) = (shard.has_entry_in_flight(), self.active_shard.is_some());
        let has_outbox = || shard.committed.ledger.get_summary().outbox_receipts > 0;
        let inputs = [
            (Input::CommitEntry, is_busy),
            (Input::BuildEntry, !is_busy && shard.has_work()),
            (Input::BuildSeal, !is_busy && self.remaining.seals > 0),
            // Inputs that no entry covers are lost with the leader, as if they had never arrived.
            (Input::ChangeLeader, self.remaining.leader_changes > 0 && (is_busy || !is_active)),
            (Input::SendUndelivered, self.remaining.faults > 0 && !is_active && has_outbox()),
        ];
        let enabled = inputs.into_iter().filter(|(_, is_enabled)| *is_enabled);
        actions.extend(enabled.map(|(input, _)| Action::Local(shard.id, input)));
    }

    /// Charges `action` to the budget, and returns what it means for which shard.
    fn take_input(&mut self, action: Action, scenario: &Scenario) -> (ShardId, Input) {
        match action {
            Action::Submit(batch) => {
                self.remaining.faults -= u8::from(self.is_submitted(batch));
                self.submitted |= 1 << batch;
                (scenario.batches[batch].from, Input::Submit(scenario.get_transfers(batch)))
            }
            Action::Deliver { envelope, is_duplicated } => {
                if is_duplicated {
                    self.remaining.faults -= 1;
                } else {
                    let index = self.network.iter().position(|other| *other == envelope);
                    self.network.remove(index.expect("the message is in the network"));
                }
                (envelope.value.to, Input::Receive(Envelope::clone(&envelope.value)))
            }
            Action::Local(shard, input) => {
                match input {
                    Input::BuildSeal => self.remaining.seals -= 1,
                    Input::ChangeLeader => self.remaining.leader_changes -= 1,
                    Input::SendUndelivered => self.remaining.faults -= 1,
                    _ => {}
                }
                (shard, input)
            }
        }
    }

    /// Adds `envelope` to the network. A full link loses its oldest message.
    fn send(&mut self, envelope: Shared<Envelope>, link_capacity: usize) {
        let get_link = |envelope: &Shared<Envelope>| (envelope.value.from, envelope.value.to);
        let link = get_link(&envelope);
        let start = self.network.partition_point(|other| get_link(other) < link);
        let end = self.network.partition_point(|other| get_link(other) <= link);
        self.network.insert(end, envelope);
        if end - start == link_capacity {
            self.network.remove(start);
        }
    }

    fn can_act(&self, shard: ShardId) -> bool {
        self.active_shard.is_none_or(|active| active == shard)
    }

    fn can_receive(&self, shard: ShardId) -> bool {
        let is_busy = self.shards[shard as usize].value.has_entry_in_flight();
        self.can_act(shard) && (!is_busy || self.remaining.overlaps > 0)
    }

    fn is_submitted(&self, batch: usize) -> bool {
        self.submitted >> batch & 1 == 1
    }
}

impl Model for ReceiptModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let shards = self
            .scenario
            .create_shards()
            .into_iter()
            .map(|shard| self.share_shard(shard))
            .collect();
        vec![State {
            shards,
            network: Vec::new(),
            submitted: 0,
            remaining: self.scenario.budget,
            active_shard: None,
            violation: None,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.violation.is_some() {
            return;
        }
        let can_fail = state.remaining.faults > 0;
        for (index, batch) in self.scenario.batches.iter().enumerate() {
            let is_enabled = batch.length > 0
                && state.can_receive(batch.from)
                && (can_fail || !state.is_submitted(index));
            actions.extend(is_enabled.then_some(Action::Submit(index)));
        }
        for envelope in state.network.iter().filter(|envelope| state.can_receive(envelope.value.to))
        {
            let deliver =
                |is_duplicated| Action::Deliver { envelope: envelope.clone(), is_duplicated };
            actions.push(deliver(false));
            actions.extend(can_fail.then(|| deliver(true)));
        }
        for shard in state.shards.iter().filter(|shard| state.can_act(shard.value.id)) {
            state.add_local_actions(&shard.value, actions);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        // The selection is per thread, and the checker starts its own threads.
        set_injected_bug(self.injected_bug);
        let mut state = state.clone();
        let (id, input) = state.take_input(action, &self.scenario);
        let previous = state.shards[id as usize].clone();
        let is_received = matches!(input, Input::Submit(_) | Input::Receive(_));
        let (shard, sent) = self.run_shard(&previous, input);
        if is_received && shard == previous {
            return None;
        }
        state.remaining.overlaps -= u8::from(is_received && shard.value.has_entry_in_flight());
        state.active_shard = (is_received || shard.value.has_entry_in_flight()).then_some(id);
        state.shards[id as usize] = shard;
        sent.into_iter().for_each(|envelope| state.send(envelope, self.scenario.link_capacity));
        state.violation = self.find_violation(&state.shards);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let always = Property::always(NO_VIOLATION, |_, state: &State| state.violation.is_none());
        let coverage = self.scenario.coverage.iter();
        coverage
            .map(|&(name, condition)| Property::sometimes(name, condition))
            .chain([always])
            .collect()
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hash_with_ranks(self.get_shapes()).hash(hasher);
        (self.submitted, self.remaining, self.active_shard, self.violation).hash(hasher);
    }
}

impl<T: std::fmt::Debug> Shared<T> {
    fn new(value: T) -> Self {
        let shape = Shape::new(&value);
        Self { fingerprint: shape.compute_fingerprint(), shape: shape.into(), value: value.into() }
    }
}

impl<T> Clone for Shared<T> {
    fn clone(&self) -> Self {
        Self { fingerprint: self.fingerprint, shape: self.shape.clone(), value: self.value.clone() }
    }
}

impl<T> PartialEq for Shared<T> {
    fn eq(&self, other: &Self) -> bool {
        self.fingerprint == other.fingerprint
    }
}
