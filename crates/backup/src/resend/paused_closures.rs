//! Resumes a sweep that a recovery has paused, if the rows of its target cannot be paid without it.
//!
//! Any other waits for `release-payroll`, since a freeze, a limit or a new target may have been lost.

use std::collections::{HashMap, HashSet};

use bursa_client::{Client, ClientError};
use bursa_protocol::ops::accounts::ResumeSweeps;
use bursa_protocol::{AccountId, Closure, PausedClosures, SweepBlocker, Transfer};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use super::loans::{RestoredLegs, find_borrowers};
use super::{CALL_LENGTH_MAX, CONCURRENT_CALLS_MAX, POLL_INTERVAL, Row};

type SignedTotals = HashMap<AccountId, i128>;

/// Returns whether it has resumed a closure.
pub(super) async fn resume_sweeps(
    client: &Client,
    rows: &[Row<'_>],
    restored_legs: &RestoredLegs,
) -> Result<bool, ClientError> {
    let (_, unfunded_payers) = find_borrowers(rows);
    if unfunded_payers.is_empty() {
        return Ok(false);
    }
    let list_closures = async |shard| {
        let operation = ResumeSweeps { recovery_count: 0, accounts: Vec::new() };
        Ok::<_, ClientError>((shard, client.call(shard, operation).await?))
    };
    let listings = stream::iter(0..client.get_shard_count()).map(list_closures);
    let listings: Vec<_> = listings.buffer_unordered(CONCURRENT_CALLS_MAX).try_collect().await?;
    let paused = listings.iter().flat_map(|(_, paused)| &paused.closures);
    let paused = paused.filter(|(_, sweep_to)| unfunded_payers.contains(sweep_to));
    let lookups = stream::iter(paused).map(|&(account, _)| client.get_closure(account));
    let closures: Vec<_> = lookups.buffer_unordered(CONCURRENT_CALLS_MAX).try_collect().await?;
    let closures = Vec::from_iter(closures.into_iter().flatten());
    let targets = closures.iter().map(|closure| closure.sweep_to).collect();
    let shortfalls = fetch_shortfalls(client, rows, restored_legs, targets).await?;
    let required_accounts = select_required_closures(closures, rows, &shortfalls);

    let mut resumed_accounts = Vec::new();
    for (shard, PausedClosures { recovery_count, mut closures }) in listings {
        closures.retain(|(account, _)| required_accounts.contains(account));
        for closures in closures.chunks(CALL_LENGTH_MAX) {
            let accounts = Vec::from_iter(closures.iter().map(|&(account, _)| account));
            let operation = ResumeSweeps { recovery_count, accounts: accounts.clone() };
            if client.call(shard, operation).await?.recovery_count == recovery_count {
                resumed_accounts.extend(accounts);
            }
        }
    }
    wait_for_sweeps(client, &resumed_accounts).await?;
    Ok(!resumed_accounts.is_empty())
}

/// Returns what each of `payers` lacks for its unpaid rows, in their order.
async fn fetch_shortfalls(
    client: &Client,
    rows: &[Row<'_>],
    restored_legs: &RestoredLegs,
    payers: HashSet<AccountId>,
) -> Result<SignedTotals, ClientError> {
    let mut deficits = SignedTotals::new();
    for ids in Vec::from_iter(payers).chunks(CALL_LENGTH_MAX) {
        let accounts = client.get_accounts(ids.to_vec()).await?.into_iter().flatten();
        deficits.extend(
            accounts.map(|it| {
                (it.id, i128::from(it.held) + i128::from(it.debt) - i128::from(it.balance))
            }),
        );
    }
    let mut shortfalls = deficits.clone();
    for (index, row) in rows.iter().enumerate().filter(|(_, row)| row.is_unpaid()) {
        let restored = restored_legs.get(&index).into_iter().flatten();
        let restored = restored.map(|it| (it.to, it.from, it.amount));
        for (from, to, amount) in
            row.list_payments().map(|it| (it.from, it.to, it.amount)).chain(restored)
        {
            deficits.entry(from).and_modify(|deficit| *deficit += i128::from(amount));
            deficits.entry(to).and_modify(|deficit| *deficit -= i128::from(amount));
        }
        for Transfer { from, .. } in row.list_payments() {
            shortfalls.entry(from).and_modify(|it| *it = deficits[&from].max(*it));
        }
    }
    Ok(shortfalls)
}

/// Returns the accounts without an unpaid row, whose target's shortfall `closures` cover only with
/// their funds. If all together do not cover it, the list lacks a credit that may explain all of it.
fn select_required_closures(
    mut closures: Vec<Closure>,
    rows: &[Row<'_>],
    shortfalls: &SignedTotals,
) -> HashSet<AccountId> {
    let unpaid = rows.iter().filter(|row| row.is_unpaid()).flat_map(Row::list_payments);
    let unpaid_payers = HashSet::<_>::from_iter(unpaid.map(|payment| payment.from));
    closures.retain(|it| {
        it.blocked_by == Some(SweepBlocker::AwaitingResend) || unpaid_payers.contains(&it.account)
    });
    let get_funds = |closure: &Closure| i128::from(closure.balance.saturating_sub(closure.held));
    let mut surpluses = SignedTotals::from_iter(shortfalls.iter().map(|(&id, &it)| (id, -it)));
    for closure in &closures {
        surpluses.entry(closure.sweep_to).and_modify(|surplus| *surplus += get_funds(closure));
    }
    closures.retain(|closure| {
        !unpaid_payers.contains(&closure.account)
            && surpluses
                .get(&closure.sweep_to)
                .is_some_and(|it| (0..get_funds(closure)).contains(it))
    });
    closures.iter().map(|closure| closure.account).collect()
}

async fn wait_for_sweeps(client: &Client, accounts: &[AccountId]) -> Result<(), ClientError> {
    let deadline = Instant::now() + client.get_timeout();
    let wait_for_sweep = async |&account| {
        while Instant::now() < deadline
            && let Some(closure) = client.get_closure(account).await?
            && closure.balance > closure.held
            && closure.blocked_by.is_none()
        {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    };
    let waits = stream::iter(accounts).map(wait_for_sweep);
    waits.buffer_unordered(CONCURRENT_CALLS_MAX).try_collect().await
}
