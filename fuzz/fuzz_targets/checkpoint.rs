//! The checkpoints of a backup. One that opens must be verifiable and readable.

#![no_main]

use std::sync::Arc;

use bursa_fuzz::archive::{assert_only_damage, create_archived_history, open_archive};
use bursa_fuzz::ledger::CONFIG;
use bursa_fuzz::{Edit, apply_edits};
use bursa_ledger::Ledger;
use bursa_memory_storage::MemoryDisk;
use bursa_protocol::LedgerConfig;
use bursa_protocol::wire::encode_value;
use bursa_replica::Checkpoint;
use bursa_storage::put_object;

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let config = LedgerConfig { shard_count: 4, ..CONFIG };
    let (history, store) = create_archived_history();
    let (mut snapshot, mut contents) = (Vec::new(), Vec::new());
    history.get_view().encode_snapshot(&mut snapshot);
    encode_value(&snapshot, &mut contents);
    Ledger::new(config, 0).encode_snapshot(&mut contents);
    let digest = put_object(&store, "checkpoints", apply_edits(&contents, &edits).into()).unwrap();

    let (name, disk) = (digest.get_object_name("checkpoints"), Arc::new(MemoryDisk::new()));
    match Checkpoint::download(&open_archive(&store), &name, (config, 0), disk) {
        Ok(Checkpoint { history, .. }) => {
            history.verify_copy(&mut Default::default()).unwrap();
            assert_only_damage(history.get_events(0, 1000));
        }
        Err(error) => assert!(!edits.is_empty(), "{error}"),
    }
});
