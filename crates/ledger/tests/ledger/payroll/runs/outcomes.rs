//! The state that a run leaves, and its end when its token is revoked.

use super::*;

#[test]
fn a_run_keeps_its_state_and_its_counts_after_its_rows_have_expired() {
    let mut cluster = activate_runs(create_slow_cluster(create_config(2, 1000)));
    cluster.store_run("jan", 1, &[1, 2, 1_000_000], 10);
    cluster.start_run("jan", create_start(1)).unwrap();
    cluster.run_blocks(8);
    let run = cluster.get_run("jan");
    assert_eq!((run.state, run.paid.row_count, run.rejected.row_count), (RunState::Complete, 2, 1));
    cluster.run_for_ms(8 * DAY_MS);
    assert!(!cluster.get_page("jan").batches[0].has_all_claims);
    assert_eq!(cluster.get_run("jan"), run);
}

#[test]
fn a_row_that_a_run_rejects_for_its_payee_is_not_paid_by_a_later_run() {
    let mut cluster = activate_runs(Cluster::new(2, 1000));
    for (id, previous_id, allows_repeated_payee) in [(1, None, false), (2, Some(1), true)] {
        cluster.store_run("jan", id, &[2, 2], 10);
        let start = RunStart { previous_id, allows_repeated_payee, ..create_start(id) };
        cluster.start_run("jan", start).unwrap();
        cluster.run_blocks(4);
        assert_eq!(cluster.get_run("jan").rejected.row_count, 1);
    }
    assert_eq!(cluster.get_balance(2), BALANCE + 10);
}

fn create_version_8_cluster() -> Cluster {
    let mut cluster = Cluster::new(1, 1000);
    cluster.shards[0].leader.as_mut().unwrap().set_cluster_version(ClusterVersion(8));
    cluster.run_blocks(2);
    cluster
}

#[test]
#[should_panic(expected = "the rejected row is paid")]
fn known_issue_a_later_run_pays_a_row_that_version_8_has_rejected_for_its_payee() {
    let mut cluster = create_version_8_cluster();
    for (id, previous_id, allows_repeated_payee) in [(1, None, false), (2, Some(1), true)] {
        cluster.store_run("jan", id, &[2, 2], 10);
        let start = RunStart { previous_id, allows_repeated_payee, ..create_start(id) };
        cluster.start_run("jan", start).unwrap();
        cluster.run_blocks(4);
        assert!(id == 2 || cluster.get_run("jan").rejected.row_count == 1);
        cluster = activate_runs(cluster);
    }
    assert_eq!(cluster.get_balance(2), BALANCE + 10, "the rejected row is paid");
}

#[test]
#[should_panic(expected = "no revocation finds the run")]
fn known_issue_a_run_that_was_scheduled_at_version_8_has_no_token() {
    let mut cluster = create_version_8_cluster();
    cluster.store_run("jan", 1, &[1], 10);
    let execute_at_ms = Some(cluster.get_time().unix_ms + DAY_MS);
    let start = RunStart { execute_at_ms, ..create_start(1) }.into();
    cluster.send_action("jan", RunAction::StartForToken { start, token_digest: [7; 32] }).unwrap();
    let mut cluster = activate_runs(cluster);
    assert_eq!(cluster.get_run("jan").state, RunState::Scheduled);
    assert!(
        cluster.get_ledger(0).has_payroll_run_of_token(&[7; 32]),
        "no revocation finds the run"
    );
}

#[test]
fn a_refused_commit_fails_the_start_of_its_concurrent_copy_but_no_correction() {
    let mut cluster = activate_runs(Cluster::new(1, 1000));
    let revision = cluster.open_draft("jan");
    let draft = cluster.send_action("jan", RunAction::GetStatus).unwrap().draft.unwrap();
    cluster.store_run("jan", 1, &[1], 10);
    let refusal = RunAction::RefuseCommit { draft_version: draft.version, commit_revision: 0 };
    let status = cluster.send_action("jan", refusal.clone()).unwrap();
    assert_eq!(cluster.send_action("jan", refusal), Ok(status));
    let start = RunStart { draft_version: Some(draft.version), ..create_start(1) };
    assert_eq!(cluster.start_run("jan", start), Err(RunRefusal::DraftChanged));

    let terms = DraftTerms { max_fee: 1, ..TERMS };
    let open = RunAction::OpenDraft { terms, replaces_committed: false, revision };
    assert_eq!(cluster.send_action("jan", open).unwrap().draft.unwrap().terms, terms);
}

#[test]
fn a_snapshot_has_the_token_of_each_unfinished_run() {
    let mut cluster = activate_runs(Cluster::new(1, 1000));
    cluster.store_run("jan", 1, &[1], 10);
    let execute_at_ms = Some(cluster.get_time().unix_ms + DAY_MS);
    let start = RunStart { execute_at_ms, ..create_start(1) }.into();
    cluster.send_action("jan", RunAction::StartForToken { start, token_digest: [7; 32] }).unwrap();
    let mut snapshot = Vec::new();
    cluster.get_ledger(0).encode_snapshot(&mut snapshot);
    let restored = Ledger::decode_snapshot(cluster.config, 0, &snapshot).unwrap();
    assert!(restored.has_payroll_run_of_token(&[7; 32]));

    cluster.send_action("jan", RunAction::Cancel { run_id: Some(1) }).unwrap();
    assert!(!cluster.get_ledger(0).has_payroll_run_of_token(&[7; 32]));
}
