use super::*;
use crate::event_tail::EventTail;
use crate::raft_types::Membership;

const VOTERS: [ReplicaId; 3] = [1, 2, 3];
const NEW_ID: ReplicaId = 9;
const START: Duration = Duration::ZERO;
const LAST_ENTRY: LogPosition = LogPosition { term: 4, index: 70 };
const SUCCESSOR: Successor = Successor { node: 2, recovery_epoch: 0, is_same_epoch: true };
const RECOVERED_SUCCESSOR: Successor =
    Successor { node: 2, recovery_epoch: 5, is_same_epoch: false };

fn create_machine(validity: ReplicaValidity) -> RecoveryStateMachine {
    RecoveryStateMachine::new(validity, NEW_ID, START)
}

fn create_reply(replica: ReplicaId, last_entry: LogPosition, is_restored: bool) -> MembershipReply {
    MembershipReply {
        nonce: 0,
        replica,
        term: last_entry.term,
        last_entry,
        applied_index: last_entry.index,
        membership: Membership::from_voters(VOTERS.to_vec()),
        is_comparable: true,
        is_restored,
        is_membership_final: false,
        needs_copy: false,
        archived_segment_count: 0,
    }
}

fn create_own_log(last_entry: LogPosition) -> OwnLog<'static> {
    OwnLog { replica: 1, term: last_entry.term, last_entry, voters: &VOTERS, announced_term: 0 }
}

fn create_first_copies() -> RecoveryStateMachine {
    let mut machine = create_machine(ReplicaValidity::Suspect);
    [2, 3].into_iter().for_each(|id| machine.record_reply(create_reply(id, GENESIS, true)));
    machine
}

fn advance_disposal(machine: &mut RecoveryStateMachine, successor: Successor) -> DisposalStep {
    machine.get_disposal_mut().unwrap().advance(successor, successor.recovery_epoch, START)
}

/// Returns whether the replica has diverged.
fn run_check(
    machine: &mut RecoveryStateMachine,
    successor: Successor,
    containment: Containment,
) -> bool {
    let tail = EventTail::default();
    let (node, nonce) = (successor.node, successor.recovery_epoch);
    assert_eq!(advance_disposal(machine, successor), DisposalStep::ReadTail);
    let step = machine.get_disposal_mut().unwrap().record_tail(nonce, tail, START);
    assert_eq!(step, DisposalStep::Query { node, nonce, tail });
    assert!(!machine.record_containment(nonce + 1, Containment::Contained));
    assert_eq!(advance_disposal(machine, successor), DisposalStep::Wait);
    machine.record_containment(nonce, containment)
}

#[test]
fn a_single_copy_resumes_once_every_voter_has_answered_and_votes_only_for_the_best_log() {
    let mut machine = create_machine(ReplicaValidity::Suspect);
    let (own, best) = (create_own_log(LAST_ENTRY), LogPosition { term: 6, index: 90 });
    machine.record_reply(create_reply(2, best, false));
    assert_eq!(machine.compare_logs(own, START), ComparisonResult::Pending);
    machine.record_reply(create_reply(3, LAST_ENTRY, false));
    assert_eq!(machine.compare_logs(own, START), ComparisonResult::Resumed { term: 6 });

    assert!(machine.can_vote_for(best) && !machine.can_vote_for(LAST_ENTRY));
    assert_eq!(machine.record_log(LAST_ENTRY), ReplicaValidity::Suspect);
    assert_eq!(machine.record_log(best), ReplicaValidity::Valid);
    assert!(!machine.record_evidence(StateLossEvidence::DiskRollback));
}

#[test]
fn a_majority_of_copies_waits_for_the_operator() {
    for is_third_restored in [false, true] {
        let mut machine = create_machine(ReplicaValidity::Suspect);
        machine.record_reply(create_reply(2, LAST_ENTRY, true));
        machine.record_reply(create_reply(3, LAST_ENTRY, is_third_restored));
        let result = machine.compare_logs(create_own_log(LAST_ENTRY), Duration::MAX);
        assert_eq!(result, ComparisonResult::AwaitsOperator { best_replica: 3 });
        assert!(!machine.is_active());
    }
}

#[test]
fn copies_of_a_first_state_start_after_the_timeout_and_still_heed_a_late_watermark() {
    let (mut machine, own) = (create_first_copies(), create_own_log(GENESIS));
    assert_eq!(machine.compare_logs(own, START), ComparisonResult::Pending);
    let result = machine.compare_logs(own, COMPARISON_TIMEOUT);
    assert_eq!(result, ComparisonResult::Resumed { term: GENESIS.term });
    assert!(machine.record_evidence(StateLossEvidence::DiskRollback));
}

#[test]
fn copies_of_a_first_state_do_not_start_once_any_node_has_seen_the_shard_run() {
    let (own, expected) =
        (create_own_log(GENESIS), ComparisonResult::AwaitsOperator { best_replica: 3 });
    let announced = OwnLog { announced_term: 2, ..own };
    assert_eq!(create_first_copies().compare_logs(announced, Duration::MAX), expected);

    let mut machine = create_first_copies();
    machine.record_reply(create_reply(4, LAST_ENTRY, false));
    assert_eq!(machine.compare_logs(own, Duration::MAX), expected);
}

#[test]
fn a_lost_replica_never_votes_again_but_applies_its_commits() {
    let mut machine = create_machine(ReplicaValidity::Valid);
    assert!(machine.record_evidence(StateLossEvidence::MissingEntries));
    assert!(!machine.record_evidence(StateLossEvidence::LaterEpoch { term: 1 << 40 }));
    assert!(!machine.record_evidence(StateLossEvidence::ConflictingCommits));
    assert_eq!(machine.record_log(LAST_ENTRY), ReplicaValidity::Lost);
    assert!(!machine.is_active() && machine.can_apply());
    assert_eq!(machine.get_requested_id(START), Some(NEW_ID));
}

#[test]
fn a_vote_that_is_suspended_during_a_recovery_stays_suspended_after_its_abort() {
    let mut machine = create_machine(ReplicaValidity::Valid);
    assert!(!machine.suspend_vote_during_recovery(START));
    machine.stop_for_recovery();
    assert!(machine.suspend_vote_during_recovery(START));
    assert!(!machine.suspend_vote_during_recovery(START));
    assert!(machine.is_stopped());
    assert_eq!(machine.record_log(LAST_ENTRY), ReplicaValidity::Suspect);
    machine.abort_recovery();
    assert!(!machine.is_active() && machine.was_vote_suspended());
}

#[test]
fn state_is_discarded_only_for_the_epoch_that_contains_it() {
    let mut machine = create_machine(ReplicaValidity::Lost);
    assert!(!run_check(&mut machine, SUCCESSOR, Containment::Contained));
    assert_eq!(advance_disposal(&mut machine, SUCCESSOR), DisposalStep::Discard);
    assert_eq!(advance_disposal(&mut machine, RECOVERED_SUCCESSOR), DisposalStep::ReadTail);
}

#[test]
fn state_that_is_not_known_to_be_contained_is_retained_before_it_is_discarded() {
    for containment in [Containment::Missing, Containment::Unknown] {
        let mut machine = create_machine(ReplicaValidity::Valid);
        machine.record_evidence(StateLossEvidence::LaterEpoch { term: 1 << 40 });
        assert!(!run_check(&mut machine, RECOVERED_SUCCESSOR, containment));
        assert_eq!(advance_disposal(&mut machine, RECOVERED_SUCCESSOR), DisposalStep::Wait);
        let disposal = machine.get_disposal_mut().unwrap();
        assert!(disposal.is_retention_due());
        disposal.record_retention();
        assert_eq!(advance_disposal(&mut machine, SUCCESSOR), DisposalStep::Discard);
    }
}

#[test]
fn a_replaced_member_whose_commits_the_leader_lacks_diverges_until_a_recovery() {
    let mut machine = create_machine(ReplicaValidity::Valid);
    machine.record_evidence(StateLossEvidence::Replaced);
    assert!(run_check(&mut machine, SUCCESSOR, Containment::Missing));
    assert!(!machine.record_evidence(StateLossEvidence::Replaced) && machine.is_diverged());
    assert!(machine.record_evidence(StateLossEvidence::LaterEpoch { term: 1 << 40 }));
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
