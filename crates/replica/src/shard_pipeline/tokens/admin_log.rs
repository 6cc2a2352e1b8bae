//! Describes the operations that need the `admin` or the `mint` scope, for the log.

use std::collections::BTreeMap;

use bursa_protocol::{
    CloseRequest, ClusterMap, DebitLimits, LedgerOperation, Operation, PayrollAction, RunAction,
    Scope, Settings, Transfer, expand_legs, format_account, is_system_account,
};

pub fn describe_admin_action(
    operation: &Operation,
    scope: Scope,
    current_map: &ClusterMap,
) -> Option<String> {
    let operation = match operation {
        Operation::Ledger(operation) => operation,
        Operation::UpdateClusterMap(map) => return Some(describe_map_update(current_map, map)),
        Operation::GetClusterMap if scope == Scope::Admin => {
            return Some("read the cluster map with its tokens".into());
        }
        Operation::ConfirmRevocation { .. } => return Some("confirm a revocation".into()),
        _ => return None,
    };
    match *operation {
        LedgerOperation::SetFrozen { account, frozen, .. } => {
            Some(format!("{} account {account}", if frozen { "freeze" } else { "unfreeze" }))
        }
        LedgerOperation::CloseAccount {
            request: CloseRequest { account, sweep_to, may_sweep_frozen },
            ..
        } => {
            let state = if may_sweep_frozen { "frozen or limited " } else { "" };
            Some(format!("close {state}account {account} and sweep it to account {sweep_to}"))
        }
        LedgerOperation::SetLimits { account, limits: DebitLimits([day, month]), .. } => {
            Some(format!("limit account {account} to {day:?} per day and {month:?} per month"))
        }
        LedgerOperation::Movements { ref transfers, ref details, .. }
            if details.iter().any(|details| details.is_seizure) =>
        {
            let actions = Vec::from_iter(transfers.iter().copied().map(describe_transfer));
            Some(format!("seize with {}", actions.join(", ")))
        }
        LedgerOperation::Resend { ref transfers, ref details, .. } => {
            let rows = transfers.iter().zip(details);
            let seizures = rows.clone().filter(|(_, details)| details.is_seizure);
            let seizures = seizures.map(|(&it, _)| format!("seizure by {}", describe_transfer(it)));
            let actions = std::iter::once(format!("resend {} transfers", transfers.len()));
            let actions =
                actions.chain(seizures).chain(describe_system_transfers(expand_legs(rows)));
            Some(Vec::from_iter(actions).join(", "))
        }
        LedgerOperation::ResumeSweeps { ref accounts, .. } => {
            (!accounts.is_empty()).then(|| format!("resume the sweeps of accounts {accounts:?}"))
        }
        LedgerOperation::RestoreAccountKeys { ref accounts } => {
            let ids = Vec::from_iter(accounts.iter().map(|&(id, _)| id));
            Some(format!("restore the external ids of accounts {ids:?}"))
        }
        LedgerOperation::ResumePair { peer } => Some(format!("resume the pair with shard {peer}")),
        LedgerOperation::Payroll(ref request) if request.action == PayrollAction::Release => {
            Some("release payroll".into())
        }
        LedgerOperation::PayrollRun(ref request) => match &request.action {
            RunAction::StorePayments { transfers, .. } => {
                describe_system_transfers(transfers.iter().copied())
            }
            _ => None,
        },
        LedgerOperation::Cancel { from, id } if is_system_account(from) => {
            Some(format!("cancel transfer {id} from {}", format_account(from)))
        }
        LedgerOperation::DetailedTransfer { ref transfers, ref details, .. }
        | LedgerOperation::Movements { ref transfers, ref details, .. } => {
            describe_system_transfers(expand_legs(transfers.iter().zip(details)))
        }
        _ => describe_system_transfers(operation.get_transfers()?.iter().copied()),
    }
}

fn describe_system_transfers(transfers: impl Iterator<Item = Transfer>) -> Option<String> {
    let transfers = transfers.filter(|it| is_system_account(it.from) || is_system_account(it.to));
    let actions = Vec::from_iter(transfers.map(describe_transfer));
    (!actions.is_empty()).then(|| actions.join(", "))
}

fn describe_transfer(Transfer { id, from, to, amount, .. }: Transfer) -> String {
    format!("transfer {id} of {amount} from {} to {}", format_account(from), format_account(to))
}

fn describe_map_update(current: &ClusterMap, update: &ClusterMap) -> String {
    let [old_tokens, new_tokens] = [current, update]
        .map(|map| BTreeMap::from_iter(map.get_valid_tokens().map(|it| (it.digest, &it.name))));
    let mut actions = vec![format!("update the cluster map to version {}", update.version)];
    for (verb, tokens, others) in
        [("create", &new_tokens, &old_tokens), ("revoke", &old_tokens, &new_tokens)]
    {
        let changed = tokens.iter().filter(|(digest, _)| !others.contains_key(*digest));
        actions.extend(changed.map(|(_, name)| format!("{verb} token {name:?}")));
    }
    let nodes = update
        .nodes
        .iter()
        .enumerate()
        .filter(|&(node, info)| current.nodes.get(node) != Some(info));
    actions.extend(nodes.map(|(node, info)| format!("set node {node} to {:?}", info.state)));
    if let Some(archive) = update.archive.as_ref().filter(|_| update.archive != current.archive) {
        actions.push(format!("set the archive to {:?}", archive.url));
    }
    if update.target_cluster_version != current.target_cluster_version {
        actions.push(format!("finalize cluster version {}", update.target_cluster_version));
    }
    if update.get_replica_count() != current.get_replica_count() {
        actions.push(format!("set the replica count to {}", update.get_replica_count()));
    }
    if update.get_leader_zone() != current.get_leader_zone() {
        actions.push(format!("set the leader zone to {:?}", update.get_leader_zone()));
    }
    if update.has_copysets() != current.has_copysets() {
        actions.push(format!("set has_copysets to {}", update.has_copysets()));
    }
    let new_assets = update.get_assets().into_iter().skip(current.get_assets().len());
    actions.extend(new_assets.map(|asset| format!("create asset {:?}", asset.code)));
    if update.get_settings() != current.get_settings() {
        let Settings { receipt_quota, fee_ceiling } = update.get_settings();
        actions
            .push(format!("set receipt_quota to {receipt_quota} and fee_ceiling to {fee_ceiling}"));
    }
    if update.get_backup_urls() != current.get_backup_urls() {
        actions.push("add a store of backups".into());
    }
    if update.last_backup_unix_ms != current.last_backup_unix_ms {
        actions.push("record a backup".into());
    }
    actions.join(", ")
}
