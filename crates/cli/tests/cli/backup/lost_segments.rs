//! A cluster after `repair-archive --accept-data-loss`.

use serde_json::json;

use super::archive::{assert_history, run_documented_move};
use super::*;

/// Requires that `lost`, whose event is in a lost segment, is neither answered nor paid again.
#[track_caller]
fn assert_undecided(cluster: &TestCluster, lost: Transfer) {
    let (client, balance) =
        (cluster.client.with_timeout(Duration::from_secs(3)), cluster.get_balance(lost.from));
    let statuses = cluster.block_on(client.get_transfers(lost.from, vec![lost.id]));
    assert!(statuses.is_err(), "{statuses:?}");
    let results = cluster.block_on(client.transfer(vec![lost], Wait::Credited));
    assert!(
        matches!(results.as_deref(), Err(_) | Ok([TransferResult::Unknown { .. }])),
        "{results:?}"
    );
    assert_eq!(cluster.get_balance(lost.from), balance);
}

#[test]
fn an_accepted_loss_stops_no_backup_restore_or_move() {
    let [archive, store, old_copy, moved_archive, new_archive] = [(); 5].map(|()| Store::create());
    let cluster = archive::start_unscrubbed_cluster(&archive, 0);
    create_backup(&cluster, &store);
    let mut transfers = send_credited_transfers(&cluster, 140_000);
    cluster.wait_for_eviction(1);
    for directory in ["markers", "segments"] {
        archive.copy_objects(directory, &old_copy);
    }
    run_script(archive.0.path(), "rm -r markers segments");
    let repair =
        |source: &Store| format!("cluster repair-archive --all --from {}", source.get_url());
    let report = cluster.run_json(&format!("{} --accept-data-loss", repair(&store)), 1);
    let expected = json!({"0": [{"start": 0, "end": 1}]});
    assert_eq!(report["lost_segments"], expected);
    assert_eq!(archive.list_objects("markers").len(), 1);

    let backup = cluster.run_json(&format!("backup create {}", store.get_url()), 0);
    assert_eq!(backup["lost_segments"], expected);
    transfers.extend(send_credited_transfers(&cluster, 140_000));
    cluster.wait_for_eviction(2);
    assert!(cluster.block_on(cluster.client.get_events(0, 0, 1)).is_err());
    cluster.run_command("status --wait 60s").assert_code(0);
    cluster.run_command(&format!("backup verify {}", store.get_url())).assert_code(0);

    let restore = format!("restore {} --nodes 1", store.get_url());
    TestDirectory::create().run_command(&restore).assert_code(2).assert_contains("pass --archive");
    let flags = format!("--archive {} --export later.csv", new_archive.get_url());
    let (restored, report) = restore_cluster(&store, 1, &flags);
    assert_eq!(report["lost_segments"], expected);
    assert_eq!(report["old_archive"]["later_event_count"], 2 * 131_072 - 140_000);
    assert_undecided(&restored, transfers[1000]);
    assert_eq!(find_known_transfers(&restored, &transfers[139_990..140_000]).len(), 10);
    send_credited_transfers(&restored, 100);
    restored.run_command("status --wait 60s").assert_code(0);
    create_backup(&restored, &Store::create());
    drop(restored);

    run_documented_move(&cluster, &archive, &moved_archive);
    cluster
        .run_command(&repair(&store))
        .assert_code(1)
        .assert_contains("0 to 0 of shard 0 are lost");
    assert_eq!(cluster.run_json(&repair(&old_copy), 0)["lost_segments"], json!({}));
    assert_history(&cluster, &transfers);
}

/// Returns a restored cluster whose lost segment has a version 4 id, and a copy of that segment.
fn restore_with_lost_random_id(new_archive: &Store) -> (TestCluster, Store) {
    let [archive, store, old_copy] = [(); 3].map(|()| Store::create());
    let cluster = archive::start_unscrubbed_cluster(&archive, 0);
    create_backup(&cluster, &store);
    assert!(is_random_id_credited(&cluster, &cluster.client));
    send_credited_transfers(&cluster, 140_000);
    cluster.wait_for_eviction(1);
    for directory in ["markers", "segments"] {
        archive.copy_objects(directory, &old_copy);
    }
    run_script(archive.0.path(), "rm -r markers segments");
    let url = store.get_url();
    cluster.run_json(&format!("cluster repair-archive --all --accept-data-loss --from {url}"), 1);
    cluster.run_json(&format!("backup create {url}"), 0);
    drop(cluster);
    let (restored, _) = restore_cluster(&store, 1, &format!("--archive {}", new_archive.get_url()));
    wait_until("status names the lost segments", || has_lost_id_note(&restored));
    (restored, old_copy)
}

fn has_lost_id_note(cluster: &TestCluster) -> bool {
    cluster.run_command("status").stdout.contains("lacks the segments of an accepted data loss")
}

fn is_random_id_credited(cluster: &TestCluster, client: &Client) -> bool {
    let transfer = Transfer { id: uuid::Uuid::new_v4(), from: 0, to: 1, amount: 1, max_fee: 0 };
    let results = cluster.block_on(client.transfer(vec![transfer], Wait::Credited));
    matches!(results.as_deref(), Ok([TransferResult::Credited { .. }]))
}

#[test]
fn status_names_the_remedies_for_an_id_index_with_lost_segments() {
    let new_archive = Store::create();
    let (restored, old_copy) = restore_with_lost_random_id(&new_archive);
    let status = restored.run_command("status");
    status.assert_contains("Use version 7 ids").assert_contains("repair-archive --all --from");
    send_credited_transfers(&restored, 100);

    restored.run_json(&format!("cluster repair-archive --all --from {}", old_copy.get_url()), 0);
    wait_until("the note is gone", || !has_lost_id_note(&restored));
    assert!(is_random_id_credited(&restored, &restored.client));
}

#[test]
#[should_panic(expected = "a new version 4 id stays unknown")]
fn known_issue_a_restored_shard_with_lost_segments_decides_no_new_random_id() {
    let new_archive = Store::create();
    let (restored, _) = restore_with_lost_random_id(&new_archive);
    let client = restored.client.with_timeout(Duration::from_secs(3));
    assert!(is_random_id_credited(&restored, &client), "a new version 4 id stays unknown");
}
