//! The updates of the cluster map that its shard must not commit on a state that may be rolled back.
//! Such a state may lack issued ids and revocations, and a recovery keeps what was added to it.

use bursa_protocol::ClusterMap;

pub fn has_new_ids(update: &ClusterMap, current: &ClusterMap) -> bool {
    update.get_asset_list() != current.get_asset_list() || update.nodes.len() > current.nodes.len()
}

/// Whether `update` only revokes tokens, or changes the nodes' states and the placement. An operator
/// needs these during an outage, and they give no access to a sender whose revocation was lost.
pub fn is_allowed_on_old_state(update: &ClusterMap, current: &ClusterMap) -> bool {
    let mut expected = current.clone();
    expected.version = update.version;
    expected.placement.clone_from(&update.placement);
    expected.tokens.clone_from(&update.tokens);
    for (node, updated_node) in expected.nodes.iter_mut().zip(&update.nodes) {
        node.state = updated_node.state;
    }
    *update == expected && update.get_valid_tokens().all(|token| current.tokens.contains(token))
}

/// Also allows a change of the archive, without which a peer may be unable to read the history that
/// the recovered shard waits for.
pub fn is_allowed_while_copying(update: &ClusterMap, current: &ClusterMap) -> bool {
    let mut current = current.clone();
    current.archive.clone_from(&update.archive);
    is_allowed_on_old_state(update, &current)
}
