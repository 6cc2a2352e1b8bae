//! The files that give a cluster its first state only once, although every volume may look empty later.
//!
//! That state is either the one from `init`, or the one from `cluster bootstrap`. Each way leaves a
//! record outside the volumes before any node serves. See journal/bootstrap.md.

use std::fs;
use std::path::Path;

use anyhow::Context;
use bursa_protocol::NodeId;

use super::{
    PUBLIC_MODE, create_file, get_node_directory, get_state_directory, replace_file, sync_directory,
};

/// Beside the CA key, from `init` until a bootstrap renames it to [`BOOTSTRAP_RECORD_FILE`].
const BOOTSTRAP_PERMIT_FILE: &str = "bootstrap-permit";
const BOOTSTRAP_RECORD_FILE: &str = "bootstrapped";

/// In a state from `init`, until its node has written [`START_RECORD_FILE`].
const UNUSED_STATE_FILE: &str = "unused";

/// In the directory of a node that has started with a state from `init`.
const START_RECORD_FILE: &str = "started";

pub(super) fn write_bootstrap_permit(data_directory: &Path) -> anyhow::Result<()> {
    create_file(&data_directory.join(BOOTSTRAP_PERMIT_FILE), "", PUBLIC_MODE)
}

pub fn has_bootstrap_permit(data_directory: &Path) -> bool {
    data_directory.join(BOOTSTRAP_PERMIT_FILE).exists()
}

pub fn has_bootstrap_record(data_directory: &Path) -> bool {
    data_directory.join(BOOTSTRAP_RECORD_FILE).exists()
}

pub fn use_bootstrap_permit(data_directory: &Path, nodes: &[NodeId]) -> anyhow::Result<()> {
    remove_unused_states(data_directory, nodes)?;
    let path = data_directory.join(BOOTSTRAP_PERMIT_FILE);
    fs::rename(&path, data_directory.join(BOOTSTRAP_RECORD_FILE))
        .with_context(|| format!("cannot rename {}", path.display()))?;
    sync_directory(data_directory)
}

/// Removes the states from `init` that no node has used. After a bootstrap, nodes that were started
/// on them by mistake would serve a second, empty ledger.
fn remove_unused_states(data_directory: &Path, nodes: &[NodeId]) -> anyhow::Result<()> {
    for &node in nodes {
        let node_directory = get_node_directory(data_directory, node);
        let state = get_state_directory(&node_directory);
        // The rename keeps an interrupted removal from leaving a part of the state.
        let removed = state.with_extension("removed");
        let remove_state = || {
            if state.join(UNUSED_STATE_FILE).exists() {
                fs::rename(&state, &removed)?;
                sync_directory(&node_directory)?;
            }
            if removed.exists() {
                fs::remove_dir_all(&removed)?;
            }
            anyhow::Ok(())
        };
        remove_state().with_context(|| {
            format!(
                "cannot remove the unused {}; delete it, and repeat the command",
                state.display()
            )
        })?;
    }
    Ok(())
}

pub(super) fn mark_state_unused(state_directory: &Path) -> anyhow::Result<()> {
    create_file(&state_directory.join(UNUSED_STATE_FILE), "", PUBLIC_MODE)?;
    sync_directory(state_directory)
}

/// Returns whether the node has ever started with a state from `init`, now included.
pub(super) fn record_start(node_directory: &Path, state_directory: &Path) -> anyhow::Result<bool> {
    let (record, marker) =
        (node_directory.join(START_RECORD_FILE), state_directory.join(UNUSED_STATE_FILE));
    if marker.exists() {
        if !record.exists() {
            let result = replace_file(&record, "", PUBLIC_MODE);
            result.and_then(|()| sync_directory(node_directory)).with_context(|| {
                format!(
                    "cannot record the first start of a state from `init`; create the empty file {} \
                     in the read-only configuration, or start on an empty volume and run `bursa \
                     cluster bootstrap`",
                    record.display()
                )
            })?;
        }
        fs::remove_file(&marker).with_context(|| format!("cannot remove {}", marker.display()))?;
    }
    Ok(record.exists())
}
