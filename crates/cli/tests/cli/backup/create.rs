//! A backup that reports success restores.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Instant;

use bursa_protocol::{BackupRequest, BackupStep, Request};

use super::*;

#[test]
fn a_backup_repairs_what_earlier_ones_left_damaged() {
    let (cluster, store) = (start_cluster(""), Store::create());
    let transfers = send_credited_transfers(&cluster, SEGMENT_TRANSFER_COUNT);
    wait_for_written_segments(&cluster, 4);
    create_backup(&cluster, &store);
    assert_eq!(store.list_objects("segments").len(), 4);
    let (segments, verify) =
        (store.list_objects("segments"), format!("backup verify {}", store.get_url()));
    fs::remove_file(&segments[0]).unwrap();
    cluster.run_command(&verify).assert_code(1);
    cluster.run_json(&format!("backup create {} --quick", store.get_url()), 0);
    cluster.run_command(&verify).assert_code(0);

    fs::File::options().write(true).open(&segments[0]).unwrap().set_len(1000).unwrap();
    flip_bit(&segments[1]);
    fs::write(segments[2].with_file_name("stray file"), "").unwrap();
    cluster.run_command(&verify).assert_code(1);
    create_backup(&cluster, &store);
    cluster.run_command(&verify).assert_code(0);
    assert_ledger(&restore_cluster(&store, 1, "").0, &transfers);
}

#[test]
fn a_backup_fails_without_an_archived_segment_and_refuses_the_archive_as_its_store() {
    let [archive, store, empty_store] = [(); 3].map(|()| Store::create());
    let (cluster, _) = start_archived_cluster(&archive, 4, SEGMENT_TRANSFER_COUNT, 4);
    create_backup(&cluster, &store);
    let segment = archive.list_objects("segments").remove(0);
    fs::remove_file(&segment).unwrap();

    let link = cluster.directory.get_path().join("link");
    std::os::unix::fs::symlink(archive.0.path(), &link).unwrap();
    for url in [archive.get_url(), format!("file://{}/", link.display())] {
        let output = cluster.run_command(&format!("backup create {url}"));
        output.assert_code(2).assert_contains("is the cluster's archive");
    }
    let output = cluster.run_command(&format!("backup create {}", empty_store.get_url()));
    output.assert_code(3).assert_contains(&archive.get_object_name(&segment));
    assert!([&archive, &empty_store].iter().all(|it| it.list_objects("backups").is_empty()));

    // This store has the segment already.
    create_backup(&cluster, &store);
    cluster.run_command(&format!("backup verify {}", store.get_url())).assert_code(0);

    for store in [&archive, &store] {
        for path in store.list_objects("") {
            for path in path.ancestors().take_while(|path| *path != store.0.path()) {
                assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
            }
        }
    }
}

#[test]
fn interrupted_and_concurrent_backups_block_no_other() {
    let (cluster, stores) = (start_cluster(""), [(); 2].map(|()| Store::create()));
    let transfers = send_credited_transfers(&cluster, 1000);
    // What commands that were killed after their first step leave on every replica.
    for _ in 0..6 {
        let request = BackupRequest {
            backup: uuid::Uuid::new_v4(),
            audit_epoch: 1024,
            step: BackupStep::Arm,
        };
        for (node, shard) in (0..3).flat_map(|node| (0..4).map(move |shard| (node, shard))) {
            let request = Request::Backup { shard, request: Box::new(request.clone()) };
            cluster.block_on(cluster.client.request_node(node, request)).unwrap();
        }
    }
    let directory = &cluster.directory;
    std::thread::scope(|scope| {
        for store in &stores {
            let command = format!("backup create {}", store.get_url());
            scope.spawn(move || directory.run_command(&command).assert_code(0));
        }
    });
    stores.iter().for_each(|store| assert_ledger(&restore_cluster(store, 1, "").0, &transfers));
}

#[test]
fn the_age_of_the_last_backup_survives_a_restart_and_ignores_a_failed_backup() {
    let (mut cluster, store) = (start_cluster(""), Store::create());
    let get_age = |cluster: &TestCluster| -> f64 {
        let metrics = fetch_page(cluster, "/metrics");
        let value =
            metrics.lines().find_map(|it| it.strip_prefix("bursa_last_backup_age_seconds "));
        value.unwrap().parse().unwrap()
    };
    fs::write(store.0.path().join("checkpoints"), "not a directory").unwrap();
    cluster.run_command(&format!("backup create {}", store.get_url())).assert_code(3);
    assert_eq!(get_age(&cluster), f64::INFINITY);

    fs::remove_file(store.0.path().join("checkpoints")).unwrap();
    let started_at = Instant::now();
    let backup = cluster.run_json(&format!("backup create {}", store.get_url()), 0);
    let finished_at = Instant::now();
    (0..3).for_each(|node| cluster.nodes.kill_node(node).unwrap());
    (0..3).for_each(|node| cluster.nodes.start_node(node).unwrap());
    cluster.wait_until_ready();
    wait_until("the node has the backup's time", || get_age(&cluster).is_finite());
    let (age_min, age) = (finished_at.elapsed().as_secs_f64(), get_age(&cluster));
    assert!((age_min..started_at.elapsed().as_secs_f64()).contains(&age), "{age}");
    cluster.run_command("status").assert_contains(backup["time"].as_str().unwrap());
    assert_eq!(get_age(&restore_cluster(&store, 1, "").0), f64::INFINITY);
}

#[test]
fn the_log_names_the_token_and_the_store_of_a_backup() {
    let (cluster, store) = (start_cluster(""), Store::create());
    create_backup(&cluster, &store);
    let read_log = |node| fs::read_to_string(cluster.nodes.get_log_path(node)).unwrap();
    wait_until("a node has logged the backup", || {
        let logs = String::from_iter((0..3).map(read_log));
        let find_line =
            |texts: [&str; 3]| logs.lines().find(|it| texts.iter().all(|text| it.contains(text)));
        let upload = find_line(["copying the shard", "backup=", &store.get_url()]);
        let id = upload.map(|line| &line.split_once("backup=").unwrap().1[..36]);
        id.and_then(|id| find_line(["admin action", "token=\"admin\"", id])).is_some()
    });
}
