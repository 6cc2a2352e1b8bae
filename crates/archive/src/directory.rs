//! Writes objects to a directory. `object_store` would leave their permissions to the umask, but
//! they hold every balance and transfer.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use object_store::PutMode;

const DIRECTORY_MODE: u32 = 0o700;

/// Writes the file `name` below `root` atomically and durably, with mode 0600.
pub fn write_object(root: &Path, name: &str, contents: &[u8], mode: &PutMode) -> io::Result<()> {
    let path = root.join(name);
    let directory = path.parent().expect("an object is below the root");
    let existing_directory = root.ancestors().find(|ancestor| ancestor.exists());
    // Callers take `AlreadyExists` for proof that the object exists.
    DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(directory).map_err(|error| {
        match error.kind() {
            io::ErrorKind::AlreadyExists => create_type_error(directory, "directory"),
            _ => error,
        }
    })?;
    if path.is_symlink() && !path.exists() || path.is_dir() {
        return Err(create_type_error(&path, "file"));
    }

    // `object_store` lists no file whose name ends in `#` and digits.
    let staging_name = format!("staged#{}", rand::random::<u64>());
    let mut file =
        tempfile::Builder::new().prefix(&staging_name).rand_bytes(0).tempfile_in(directory)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    match mode {
        PutMode::Create => file.persist_noclobber(&path)?,
        _ => file.persist(&path)?,
    };

    // A concurrent writer may have created one of these directories, and not synced it yet.
    for ancestor in directory.ancestors() {
        File::open(ancestor)?.sync_all()?;
        if Some(ancestor) == existing_directory {
            break;
        }
    }
    Ok(())
}

fn create_type_error(path: &Path, expected_type: &str) -> io::Error {
    io::Error::other(format!("{} exists, but is not a {expected_type}", path.display()))
}
