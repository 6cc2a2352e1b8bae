//! Completes a transaction that a recovery has restored in part, although the payee of a lost leg is
//! closed. The closure would have swept that leg, so it goes to the sweep target.

use std::collections::{BTreeMap, BTreeSet};

use bursa_client::{Client, ClientError};
use bursa_protocol::{AccountId, AccountStatus, DetailedTransfer, Transfer, TransferId};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::{CALL_ACCOUNT_COUNT, CONCURRENT_LOOKUPS_MAX};

#[derive(Serialize)]
pub struct RedirectedLeg {
    pub id: TransferId,
    pub from: AccountId,
    pub closed_payee: AccountId,
    pub to: AccountId,
}

/// Changes the payees of those legs in `transfers`. A repetition finds the payees that were paid.
pub async fn redirect_lost_legs(
    client: &Client,
    transfers: &mut [DetailedTransfer],
    incomplete_splits: &BTreeSet<(AccountId, TransferId)>,
) -> Result<Vec<RedirectedLeg>, ClientError> {
    let payees = transfers.iter().flat_map(|it| &it.details.legs).map(|leg| leg.to);
    let mut closed_payees = BTreeSet::new();
    for ids in Vec::from_iter(BTreeSet::from_iter(payees)).chunks(CALL_ACCOUNT_COUNT) {
        let accounts = client.get_accounts(ids.to_vec()).await?.into_iter().flatten();
        closed_payees
            .extend(accounts.filter(|it| it.status != AccountStatus::Open).map(|it| it.id));
    }
    let closed_payees = &closed_payees;
    let redirections = transfers
        .iter_mut()
        .filter(|it| !incomplete_splits.contains(&(it.transfer.from, it.transfer.id)))
        .filter(|it| it.details.legs.iter().any(|leg| closed_payees.contains(&leg.to)))
        .map(|transaction| redirect_transaction(client, transaction, closed_payees));
    stream::iter(redirections).buffered(CONCURRENT_LOOKUPS_MAX).try_concat().await
}

async fn redirect_transaction(
    client: &Client,
    DetailedTransfer { transfer, details }: &mut DetailedTransfer,
    closed_payees: &BTreeSet<AccountId>,
) -> Result<Vec<RedirectedLeg>, ClientError> {
    let (Transfer { id, from, .. }, mut redirected) = (*transfer, Vec::new());
    let statuses = client.get_legs(from, id).await?.into_iter().flatten();
    let paid_payees = BTreeMap::from_iter(
        statuses.filter_map(|it| Some((it.event.details.leg?.index, it.event.record.to))),
    );
    for (index, leg) in (0..).zip(&mut details.legs) {
        let paid_payee = paid_payees.get(&index);
        if paid_payees.is_empty() || !closed_payees.contains(&leg.to) || paid_payee == Some(&leg.to)
        {
            continue;
        }
        let targets = list_sweep_targets(client, leg.to).await?;
        if let Some(&to) = paid_payee.or(targets.last()).filter(|to| targets.contains(to)) {
            redirected.push(RedirectedLeg { id, from, closed_payee: leg.to, to });
            leg.to = to;
        }
    }
    transfer.to = details.legs[0].to;
    Ok(redirected)
}

/// Returns the sweep target of `account`, that of the target, and so on.
async fn list_sweep_targets(
    client: &Client,
    mut account: AccountId,
) -> Result<Vec<AccountId>, ClientError> {
    let mut targets = Vec::new();
    while let Some(closure) = client.get_closure(account).await?
        && !targets.contains(&closure.sweep_to)
    {
        account = closure.sweep_to;
        targets.push(account);
    }
    Ok(targets)
}
