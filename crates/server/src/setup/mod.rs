//! The files of a cluster's data directory and of its node directories.

mod certificates;
mod chain_checks;
mod first_start;
mod host;
mod init;
mod node_directory;
mod pem_chain;
mod provisioner;
mod rotation;
mod runtime_file;
mod settings;
mod tls_names;

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use bursa_protocol::NodeId;

pub use certificates::{Authority, Credentials};
pub use first_start::{has_bootstrap_permit, has_bootstrap_record, use_bootstrap_permit};
pub use host::{Host, format_endpoint, parse_endpoint};
pub use init::{
    ADMIN_TOKEN_NAME, InitOptions, OpenNodeDisk, holds_cluster, init_cluster, init_cluster_with,
};
pub use node_directory::{NodeDirectory, get_state_directory};
pub(crate) use pem_chain::{Certificate, get_authority_name, parse_certificates};
pub use provisioner::{
    DirectoryLock, NodeProvisioner, clear_node_removal, issue_operator_credentials,
    record_removed_nodes,
};
pub use rotation::{CaRotation, RotationStep};
pub use runtime_file::RUNTIME_DIRECTORY_VARIABLE;
pub use settings::{LogFormat, Tuning, write_tuning};
pub use tls_names::TlsNames;

/// The version of `node.toml` and `cluster.json`.
const FORMAT: u32 = 1;

const CA_CERTIFICATE_FILE: &str = "ca.pem";
const CA_KEY_FILE: &str = "ca.key";

const PUBLIC_MODE: u32 = 0o644;
const SECRET_MODE: u32 = 0o600;

pub fn get_client_config_path(data_directory: &Path) -> PathBuf {
    data_directory.join("client.toml")
}

pub fn get_node_directory(data_directory: &Path, node: NodeId) -> PathBuf {
    data_directory.join(format!("node-{node}"))
}

fn read_text(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Fails if `path` exists. The file is durable once its directory is synced.
fn create_file(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    let file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .with_context(|| format!("cannot create {}", path.display()))
}

fn replace_file(path: &Path, text: &str, mode: u32) -> anyhow::Result<()> {
    let temporary_path = path.with_extension(format!("{:08x}.tmp", rand::random::<u32>()));
    create_file(&temporary_path, text, mode)?;
    fs::rename(&temporary_path, path).with_context(|| format!("cannot replace {}", path.display()))
}

fn sync_directory(path: &Path) -> anyhow::Result<()> {
    File::open(path)
        .and_then(|directory| directory.sync_all())
        .with_context(|| format!("cannot sync {}", path.display()))
}

/// Excludes other processes until the returned handle is closed.
pub(crate) fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let path = directory.display();
    let handle = File::open(directory).with_context(|| format!("cannot open {path}"))?;
    match handle.try_lock() {
        Ok(()) => Ok(handle),
        Err(TryLockError::WouldBlock) => bail!("{path} is in use by another process"),
        Err(TryLockError::Error(error)) => bail!("cannot lock {path}: {error}"),
    }
}

fn check_format(format: u32) -> anyhow::Result<()> {
    anyhow::ensure!(format == FORMAT, "format is {format}, but this version reads format {FORMAT}");
    Ok(())
}
