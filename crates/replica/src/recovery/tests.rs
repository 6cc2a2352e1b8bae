use super::*;
use crate::event_tail::EventTail;

const NEW_ID: ReplicaId = 9;
const START: Duration = Duration::ZERO;
const LAST_ENTRY: LogPosition = LogPosition { term: 4, index: 70 };
const SUCCESSOR: Successor = Successor { node: 2, recovery_epoch: 0, is_same_epoch: true };
const RECOVERED_SUCCESSOR: Successor =
    Successor { node: 2, recovery_epoch: 5, is_same_epoch: false };

fn create_machine(validity: ReplicaValidity) -> RecoveryStateMachine {
    RecoveryStateMachine::new(validity, Some(LogPosition::default()), NEW_ID, START)
}

fn advance_cleanup(machine: &mut RecoveryStateMachine, successor: Successor) -> CleanupStep {
    machine.get_cleanup_mut().unwrap().advance(successor, successor.recovery_epoch, START)
}

/// Returns whether the replica has diverged.
fn run_check(
    machine: &mut RecoveryStateMachine,
    successor: Successor,
    containment: Containment,
) -> bool {
    let tail = EventTail::default();
    let (node, nonce) = (successor.node, successor.recovery_epoch);
    assert_eq!(advance_cleanup(machine, successor), CleanupStep::ReadTail);
    let step = machine.get_cleanup_mut().unwrap().record_tail(nonce, tail, START);
    assert_eq!(step, CleanupStep::Query { node, nonce, tail });
    assert!(!machine.record_containment(nonce + 1, Containment::Contained));
    assert_eq!(advance_cleanup(machine, successor), CleanupStep::Wait);
    machine.record_containment(nonce, containment)
}

#[test]
fn a_verified_replica_votes_only_for_the_floor_and_is_stale_until_it_reaches_it() {
    let mut machine = RecoveryStateMachine::new(ReplicaValidity::Suspect, None, NEW_ID, START);
    assert!(!machine.is_active() && machine.get_vote_floor(LAST_ENTRY).is_none());
    let floor = LogPosition { term: 6, index: 90 };
    machine.mark_verified(floor);
    assert!(machine.can_vote_for(floor) && !machine.can_vote_for(LAST_ENTRY));
    assert_eq!(machine.record_log(LAST_ENTRY), ReplicaValidity::Suspect);
    assert!(machine.is_active() && !machine.is_complete());
    assert_eq!(machine.record_log(floor), ReplicaValidity::Valid);
    assert!(machine.is_complete());
}

#[test]
fn only_a_stale_replica_asks_for_a_new_id_while_it_is_unverified() {
    let mut machine = RecoveryStateMachine::new(ReplicaValidity::Valid, None, NEW_ID, START);
    assert_eq!(machine.get_requested_id(Duration::MAX), None);
    machine.mark_stale(START);
    assert_eq!(machine.get_requested_id(START), None);
    assert_eq!(machine.get_requested_id(START + REJOIN_DELAY), Some(NEW_ID));
}

#[test]
fn a_lost_replica_never_votes_again_but_applies_its_commits() {
    let mut machine = create_machine(ReplicaValidity::Valid);
    assert!(machine.record_evidence(StateLossEvidence::MissingEntries));
    assert!(!machine.record_evidence(StateLossEvidence::HigherEpoch));
    assert!(!machine.record_evidence(StateLossEvidence::ConflictingCommits));
    assert_eq!(machine.record_log(LAST_ENTRY), ReplicaValidity::Lost);
    assert!(!machine.is_active() && machine.can_apply());
    assert_eq!(machine.get_requested_id(START), Some(NEW_ID));
}

#[test]
fn state_is_discarded_only_for_the_epoch_that_contains_it() {
    let mut machine = create_machine(ReplicaValidity::Lost);
    assert!(!run_check(&mut machine, SUCCESSOR, Containment::Contained));
    assert_eq!(advance_cleanup(&mut machine, SUCCESSOR), CleanupStep::Discard);
    assert_eq!(advance_cleanup(&mut machine, RECOVERED_SUCCESSOR), CleanupStep::ReadTail);
}

#[test]
fn state_that_is_not_known_to_be_contained_is_retained_before_it_is_discarded() {
    for containment in [Containment::Missing, Containment::Unknown] {
        let mut machine = create_machine(ReplicaValidity::Valid);
        machine.record_evidence(StateLossEvidence::AbandonedEpoch);
        assert!(!run_check(&mut machine, RECOVERED_SUCCESSOR, containment));
        let (node, nonce) = (RECOVERED_SUCCESSOR.node, RECOVERED_SUCCESSOR.recovery_epoch);
        let step = advance_cleanup(&mut machine, RECOVERED_SUCCESSOR);
        assert_eq!(step, CleanupStep::LogRetention { node, nonce });
        let cleanup = machine.get_cleanup_mut().unwrap();
        cleanup.record_logged_retention(nonce + 1);
        assert!(!cleanup.is_retention_due());
        cleanup.record_logged_retention(nonce);
        assert!(cleanup.is_retention_due());
        cleanup.record_retention();
        assert_eq!(advance_cleanup(&mut machine, SUCCESSOR), CleanupStep::Discard);
    }
}

#[test]
fn a_replaced_member_whose_commits_the_leader_lacks_diverges_until_its_epoch_is_abandoned() {
    let mut machine = create_machine(ReplicaValidity::Valid);
    machine.record_evidence(StateLossEvidence::Replaced);
    assert!(run_check(&mut machine, SUCCESSOR, Containment::Missing));
    assert!(!machine.record_evidence(StateLossEvidence::Replaced) && machine.is_diverged());
    assert!(machine.record_evidence(StateLossEvidence::AbandonedEpoch));
    assert_eq!(machine.get_validity(), ReplicaValidity::Lost);
}

#[test]
fn after_a_broken_invariant_only_a_lost_replica_asks_to_be_rebuilt() {
    for (validity, expected) in
        [(ReplicaValidity::Valid, None), (ReplicaValidity::Lost, Some(NEW_ID))]
    {
        let mut machine = create_machine(validity);
        machine.stop_on_violation();
        assert!(!machine.can_apply());
        assert_eq!(machine.get_requested_id(START), expected);
    }
}

#[test]
fn a_fence_outlasts_a_restart_and_any_evidence() {
    let fence = StoredFence { epoch: 5, condition: bursa_protocol::LogCondition::Intact };
    let mut machine = create_machine(ReplicaValidity::Valid);
    machine.record_fence(fence);
    let mut machine = create_machine(machine.record_log(LAST_ENTRY));
    assert!(!machine.record_evidence(StateLossEvidence::HigherEpoch));
    assert!(!machine.is_active());
    assert_eq!(machine.record_log(LAST_ENTRY), ReplicaValidity::Fenced(fence));
    assert_eq!(machine.get_requested_id(START), Some(NEW_ID));
}
