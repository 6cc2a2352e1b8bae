//! A node's part of `cluster bootstrap`, which gives nodes with empty volumes their first state.
//!
//! A replica that answers a verification without state is fenced for good. So every node first stops
//! answering, and only then does any get its state. See journal/bootstrap.md.

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bursa_protocol::{ClusterMap, NodeId};
use bursa_replica::has_started_with_state;
use bursa_storage::{Disk, OsDisk, RuntimeStore, StorageError, read_file, write_file};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::setup::{get_node_directory, get_state_directory};

/// Holds the code of the node's stage, from `Prepared` until the first state is complete.
const STAGE_FILE: &str = "bootstrap";

/// The operator sends the code of the stage to advance to, and the node answers with its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BootstrapStage {
    /// It has no state, and has heard of no peer with any.
    Empty,
    /// It ignores its peers, also after a restart.
    Prepared,
    /// It has or has had state, knows a peer that has, or restarts in order to create its own.
    Started,
}

pub struct Bootstrap {
    disk: Arc<dyn Disk>,
    stage: Mutex<BootstrapStage>,
    /// Repeats `stage` for the path of every packet.
    is_prepared: AtomicBool,
}

impl BootstrapStage {
    pub(crate) fn from_code(code: u8) -> io::Result<Self> {
        let stage = [Self::Empty, Self::Prepared, Self::Started].get(usize::from(code)).copied();
        stage.ok_or_else(|| io::Error::other(format!("bootstrap stage {code} is unknown")))
    }
}

impl Bootstrap {
    /// `is_empty` means that the core finds no state on `disk`, and that the node has never had any.
    pub fn open(disk: Arc<dyn Disk>, is_empty: bool) -> anyhow::Result<Self> {
        let stage = match is_empty && !has_started_with_state(&*disk)? {
            true => read_stage(&*disk)?,
            false => BootstrapStage::Started,
        };
        let is_prepared = AtomicBool::new(stage == BootstrapStage::Prepared);
        Ok(Self { disk, stage: Mutex::new(stage), is_prepared })
    }

    pub fn is_prepared(&self) -> bool {
        self.is_prepared.load(Ordering::Relaxed)
    }

    /// Follows the first contact with a cluster that has state, which the node then joins.
    pub fn record_live_cluster(&self) {
        *self.stage.lock() = BootstrapStage::Started;
        self.is_prepared.store(false, Ordering::Relaxed);
    }

    pub async fn serve_request(
        self: Arc<Self>,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let requested = BootstrapStage::from_code(stream.read_u8().await?)?;
        let advance = move || self.advance_stage(requested);
        let (previous, stage) = tokio::task::spawn_blocking(advance).await??;
        let result = async { stream.write_u8(stage as u8).await.and(stream.flush().await) }.await;
        if (previous, stage) == (BootstrapStage::Prepared, BootstrapStage::Started) {
            restart_process();
        }
        result
    }

    /// Takes only the next stage. Returns the previous and the current one.
    fn advance_stage(
        &self,
        requested: BootstrapStage,
    ) -> io::Result<(BootstrapStage, BootstrapStage)> {
        let mut stage = self.stage.lock();
        let previous = *stage;
        if requested as u8 == previous as u8 + 1 {
            write_file(&*self.disk, STAGE_FILE, &[requested as u8]).map_err(|error| {
                tracing::error!(%error, "storing the bootstrap stage failed");
                io::Error::other(error)
            })?;
            *stage = requested;
            self.is_prepared.store(true, Ordering::Relaxed);
        }
        Ok((previous, *stage))
    }
}

/// The core has the files open, and has no way to stop but the end of the process.
fn restart_process() -> ! {
    let mut arguments = std::env::args_os();
    let name = arguments.next().unwrap_or_default();
    let error = match std::env::current_exe() {
        Ok(path) => Command::new(path).arg0(name).args(arguments).exec(),
        Err(error) => error,
    };
    _ = writeln!(io::stderr(), "error: start the node again to complete its bootstrap: {error}");
    std::process::exit(2)
}

fn read_stage(disk: &dyn Disk) -> Result<BootstrapStage, StorageError> {
    match read_file(disk, STAGE_FILE) {
        Ok(payload) => Ok(BootstrapStage::from_code(payload.first().copied().unwrap_or(0))?),
        Err(error) if error.is_not_found() || error.is_damage() => Ok(BootstrapStage::Empty),
        Err(error) => Err(error),
    }
}

/// Returns a `node-K/state` in `data_directory` that has run. A node with `--state-dir` does not report it.
pub fn find_started_state(
    data_directory: &Path,
    nodes: &[NodeId],
) -> Result<Option<PathBuf>, StorageError> {
    for &node in nodes {
        let path = get_state_directory(&get_node_directory(data_directory, node));
        if path.exists() && has_started_with_state(&OsDisk::open(&path)?)? {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

/// Replaces the files of the empty node with a first state, if the operator has asked for that.
/// Returns whether it did. An interrupted call is repeated at the next start.
pub fn create_requested_state(
    disk: &Arc<dyn Disk>,
    runtime_store: Option<&dyn RuntimeStore>,
    node: NodeId,
    map: &ClusterMap,
) -> Result<bool, StorageError> {
    if read_stage(&**disk)? != BootstrapStage::Started {
        return Ok(false);
    }
    // Files that were copied in since the request are a ledger that must not be replaced.
    let has_history = has_started_with_state(&**disk)?;
    if !has_history {
        tracing::info!("creating the first state");
        bursa_replica::remove_first_state(&**disk)?;
        if let Some(store) = runtime_store {
            // It describes the WAL that is gone, so the new one would pass for a rollback.
            store.write_at(
                0,
                &vec![0; <dyn RuntimeStore>::get_size_bytes(map.ledger.shard_count)],
            )?;
        }
        bursa_replica::create_state(Arc::clone(disk), node, map)?;
    }
    disk.remove_file(STAGE_FILE)?;
    disk.sync_directory()?;
    Ok(!has_history)
}
