//! The records of an archive's moves.

use std::io::ErrorKind;
use std::sync::Arc;

use bursa_memory_storage::MemoryObjectStore;
use bursa_protocol::ArchiveConfig;
use bursa_storage::{Archive, MoveRecords, ObjectStore};

const CLUSTER_ID: u128 = 9;

fn create_config(first_url: &str, urls: &[&str]) -> ArchiveConfig {
    let first = ArchiveConfig::new(first_url.into(), Default::default(), 0);
    urls.iter().fold(first, |config, url| config.with_move_to(url, 1))
}

fn open_archive(store: &MemoryObjectStore, config: &ArchiveConfig) -> Archive {
    Archive::new(Arc::new(store.clone()), 0).with_move_check(CLUSTER_ID, config)
}

fn create_store() -> (MemoryObjectStore, MoveRecords) {
    let store = MemoryObjectStore::default();
    open_archive(&store, &create_config("a", &[])).write_marker().unwrap();
    (store.clone(), MoveRecords::new(Arc::new(store), CLUSTER_ID))
}

#[test]
fn a_store_is_refused_under_every_config_that_lacks_one_of_its_moves() {
    let (store, records) = create_store();
    let configs = [&[][..], &["b"], &["b", "a"]].map(|urls| create_config("a", urls));
    let check_configs =
        || configs.each_ref().map(|it| open_archive(&store, it).check_marker().is_ok());
    records.write_moves(&configs[1].moves).unwrap();
    assert_eq!(check_configs(), [false, true, true]);
    records.write_moves(&configs[2].moves).unwrap();
    assert_eq!(check_configs(), [false, false, true]);
    assert_eq!(open_archive(&store, &configs[0]).read_later_moves().unwrap(), configs[2].moves);

    let other_cluster =
        Archive::new(Arc::new(store), 0).with_move_check(CLUSTER_ID + 1, &configs[0]);
    other_cluster.check_marker().unwrap();
}

#[test]
fn a_delayed_or_concurrent_write_changes_no_record() {
    let (store, records) = create_store();
    records.write_moves(&create_config("a", &["b", "c"]).moves).unwrap();
    let expected = store.list_undamaged_objects();
    records.write_moves(&create_config("a", &["b"]).moves).unwrap();
    open_archive(&store, &create_config("a", &[])).write_marker().unwrap();
    let error = records.write_moves(&create_config("a", &["d"]).moves).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::AlreadyExists);
    assert_eq!(store.list_undamaged_objects(), expected);
}

#[test]
fn a_damaged_record_is_an_error_and_a_stray_file_is_ignored() {
    let (store, records) = create_store();
    let config = create_config("a", &["b"]);
    records.write_moves(&config.moves).unwrap();
    let name = store.list("clusters").unwrap().remove(0);
    store.create(&format!("{name}.tmp"), "stray".into()).unwrap();
    assert_eq!(records.read_moves(0).unwrap(), config.moves);

    let contents = store.get(&name).unwrap();
    for length in 0..contents.len() {
        store.replace(&name, contents.slice(..length)).unwrap();
        let error = open_archive(&store, &create_config("a", &[])).check_marker().unwrap_err();
        assert!(error.to_string().contains(&name), "{error}");
    }
}

#[test]
fn a_store_that_0_3_0_retired_is_refused_under_every_url_but_the_next_until_a_move_returns() {
    let (store, _) = create_store();
    let marker = store.list("markers").unwrap().remove(0);
    store.replace(&marker, "This Bursa archive has moved.\nFrom: alias\nTo: b\n".into()).unwrap();
    let is_usable =
        |url, urls: &[&str]| open_archive(&store, &create_config(url, urls)).check_marker().is_ok();
    assert_eq!(["a", "alias", "b"].map(|url| is_usable(url, &[])), [false, false, true]);
    let moves = open_archive(&store, &create_config("a", &[])).read_later_moves().unwrap();
    assert_eq!(Vec::from_iter(moves.iter().map(|it| &it.to)), ["b"]);
    assert!(is_usable("b", &["a"]));
}
