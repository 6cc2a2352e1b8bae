//! The segments and manifest nodes of an archive. Queries read ranges, which no digest covers.

#![no_main]

use bursa_fuzz::archive::{EVENT_COUNT, assert_only_damage, create_archived_history, open_archive};
use bursa_fuzz::history::create_record;
use bursa_fuzz::{Edit, apply_edits};

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit>)| {
    let (history, store) = create_archived_history();
    store.edit_objects(|objects| {
        // The node, or one of the first two segments.
        let object = objects
            .iter_mut()
            .filter(|(name, _)| !name.starts_with("markers/"))
            .nth(usize::from(input.0) % 3)
            .unwrap()
            .1;
        *object = apply_edits(object, &input.1).into();
    });
    let archive = open_archive(&store);
    let view = history.get_view().with_archive(archive.clone());
    let ids = (0..EVENT_COUNT).map(|index| create_record(index).id).collect();
    assert_only_damage(view.get_events(0, 1000));
    assert_only_damage(view.get_account_events(0, 3..u64::MAX, 1000));
    assert_only_damage(history.plan_lookup(1, ids).with_archive(archive).run());
    assert_only_damage(view.verify_archived(0));
});
