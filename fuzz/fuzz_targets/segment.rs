//! The pages and the directory of a history segment.

#![no_main]

use bursa_fuzz::history::{check_operations, create_history, open_history};
use bursa_fuzz::{Edit, apply_edits};
use bursa_storage::{Disk, read_file, write_file};

libfuzzer_sys::fuzz_target!(|input: (u16, Vec<Edit>)| {
    let (cache_bytes, edits) = input;
    let (disk, snapshot) = create_history();
    let name = &disk.list_files().unwrap()[1];
    write_file(&disk, name, &apply_edits(&read_file(&disk, name).unwrap(), &edits)).unwrap();
    check_operations(&mut open_history(&disk, cache_bytes.into(), Some(&snapshot)).unwrap());
});
