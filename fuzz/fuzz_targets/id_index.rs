//! The manifest and the runs of an id index.

#![no_main]

use bursa_fuzz::history::{check_operations, create_history, open_history, run_id_index_jobs};
use bursa_fuzz::{Edit, apply_edits};
use bursa_storage::{Disk, parse_id_index_name, read_file, write_file};

libfuzzer_sys::fuzz_target!(|input: (u16, u8, Vec<Edit>)| {
    let (cache_bytes, file_index, edits) = input;
    let (disk, snapshot) = create_history();
    let reopen_history = || open_history(&disk, cache_bytes.into(), Some(&snapshot)).unwrap();
    run_id_index_jobs(&mut reopen_history()).unwrap();
    let mut files = disk.list_files().unwrap();
    files.retain(|file| parse_id_index_name(file).is_some());
    assert!(files.len() > 1, "the index has no run: {files:?}");

    let name = &files[usize::from(file_index) % files.len()];
    if name.ends_with("manifest") {
        write_file(&disk, name, &apply_edits(&read_file(&disk, name).unwrap(), &edits)).unwrap();
    } else {
        let overwrite = |bytes: &mut [u8]| {
            let edited = apply_edits(bytes, &edits);
            bytes.iter_mut().zip(edited).for_each(|(old, new)| *old = new);
        };
        disk.corrupt_file(name, overwrite).unwrap();
    }
    check_operations(&mut reopen_history());
});
