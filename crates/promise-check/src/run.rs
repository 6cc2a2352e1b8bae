//! The phases of a run: create accounts, apply load during the faults, settle, read everything.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;
use std::time::{Duration, Instant};
use std::{iter, thread};

use anyhow::{Result, ensure};

use crate::http::HttpClient;
use crate::record::{
    AccountId, Audit, Call, Event, ISSUER, Outcome, RECORD_FORMAT, Record, ShardStatus, Transfer,
    compute_shard,
};
use crate::session::{ClusterSettings, EventCursor, Session};
use crate::workload::{
    ACCOUNTS_PER_SHARD, FROZEN_INDEX, HIGH_MAX_FEE, HOT_INDEX, LARGE_BALANCE, LOW_BALANCE_INDEX,
    Role, ShardAccounts, Workload, generate_id,
};

/// How many transfers with a final outcome are sent once more after the faults.
const MAX_FINAL_RESENDS: usize = 20_000;
const RESEND_BATCH_SIZE: usize = 500;
const MIN_LOGGED_OUTAGE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
pub struct LoadOptions {
    /// Clients that send transfers, for each node.
    #[arg(long, default_value_t = 3)]
    pub payers_per_node: usize,
    /// Seeds the clients' choices and the faults. Timing still differs between runs.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// Applies load for `duration` to a cluster that has no other clients.
pub fn record_existing_cluster(
    config_file: &Path,
    options: &LoadOptions,
    duration: Duration,
) -> Result<Record> {
    record_run(&HttpClient::from_config_file(config_file)?, options, |_, _| {
        thread::sleep(duration);
        Ok(())
    })
}

/// Applies load for as long as `inject_faults` runs.
pub(crate) fn record_run(
    http: &HttpClient,
    options: &LoadOptions,
    inject_faults: impl FnOnce(&mut Session, &Workload) -> Result<()>,
) -> Result<Record> {
    let mut session = Session::new(http);
    let initial_audit = wait_until_credited(&mut session)?;
    let settings = session.retry_until("the cluster's settings", Session::read_settings)?;
    let (workload, accounts) = create_accounts(&mut session, &settings)?;
    fund_accounts(&mut session, &workload, |index| index != LOW_BALANCE_INDEX)?;

    session.log_message("the load starts");
    thread::scope(|scope| {
        let clients: Vec<_> = (list_clients(http.node_count(), options).zip(options.seed << 32..))
            .map(|((role, node_index), seed)| {
                let (mut client_session, workload) = (session.fork(), &workload);
                client_session.node_index = node_index;
                scope.spawn(move || workload.run_client(client_session, role, seed))
            })
            .collect();
        let result = inject_faults(&mut session, &workload);
        workload.stop();
        for client in clients {
            session.merge(client.join().expect("no client panics"));
        }
        result
    })?;

    log_outages(&session, workload.accounts.len());
    session.log_message("the load has ended; settling every transfer");
    settle_transfers(&mut session, &workload)?;
    let final_audit = wait_until_credited(&mut session)?;
    let events = read_final_state(&mut session, &workload)?;
    session.log_message(&format!("recorded {} operations", session.operations.len()));
    let Session { operations, malformed_replies, .. } = session;
    Ok(Record {
        format: RECORD_FORMAT,
        block_interval_ms: settings.block_interval_ms,
        accounts,
        operations,
        events,
        initial_audit,
        final_audit,
        malformed_replies,
    })
}

/// Waits until every shard has committed a new transfer, and returns how long that took.
pub(crate) fn wait_for_progress(session: &mut Session, workload: &Workload) -> Result<Duration> {
    let start = Instant::now();
    let build_transfer = |accounts: &ShardAccounts| {
        let (from, to) = (accounts[HOT_INDEX], accounts[HOT_INDEX + 1]);
        Transfer { id: generate_id(), from, to, amount: 1, max_fee: 0 }
    };
    send_until_final(session, workload.accounts.iter().map(build_transfer).collect())?;
    Ok(start.elapsed())
}

/// Waits until all receipts saved so far are credited. All nodes must be ready, and stay so.
pub(crate) fn wait_for_delivery(session: &mut Session, shard_count: usize) -> Result<()> {
    let start = session.get_time();
    let mut read_statuses = || -> Result<Vec<_>> {
        (0..shard_count)
            .map(|shard| session.retry_until("a status", |s| s.read_shard(shard)))
            .collect()
    };
    let (sources, destinations) = (read_statuses()?, read_statuses()?);
    for (shard, source) in sources.iter().enumerate() {
        for sent in &source.pairs {
            let is_credited = |status: &ShardStatus| {
                status
                    .pairs
                    .iter()
                    .any(|pair| pair.peer == shard && pair.next_expected >= sent.next_send)
            };
            if !is_credited(&destinations[sent.peer]) {
                let goal = format!("the credit of {sent:?} of shard {shard}");
                session.retry_until(&goal, |s| s.read_shard(sent.peer).filter(is_credited))?;
            }
        }
    }
    session.record_calls(start, [Call::ReadRecovery { sources, destinations }]);
    Ok(())
}

/// Logs when shards accepted no new transfer, to compare with the times of the faults.
fn log_outages(session: &Session, shard_count: usize) {
    let mut accept_times = vec![Vec::new(); shard_count];
    for operation in &session.operations {
        if let Call::Send { transfer, outcome } = operation.call
            && outcome.acceptance().is_some_and(|acceptance| !acceptance.replayed)
        {
            accept_times[compute_shard(transfer.from, shard_count)].push(operation.end);
        }
    }
    // By the second in which they began: the longest outage, and the shards affected.
    let mut outages = BTreeMap::<_, (Duration, Vec<_>)>::new();
    for (shard, times) in accept_times.iter_mut().enumerate() {
        times.sort_unstable();
        times.push(session.get_time());
        for window in times.windows(2) {
            let duration = Duration::from_micros(window[1] - window[0]);
            if duration >= MIN_LOGGED_OUTAGE {
                let (longest, shards) = outages.entry(window[0] / 1_000_000).or_default();
                *longest = duration.max(*longest);
                shards.push(shard);
            }
        }
    }
    for (second, (longest, shards)) in outages {
        eprintln!("{second:8} s  shards {shards:?} accepted nothing for up to {longest:.1?}");
    }
}

fn list_clients(node_count: usize, options: &LoadOptions) -> impl Iterator<Item = (Role, usize)> {
    let node_roles = iter::repeat_n(Role::Payer, options.payers_per_node).chain([Role::Reader; 2]);
    let other_roles = [Role::Flooder, Role::Operator, Role::Auditor, Role::EventReader];
    node_roles
        .flat_map(move |role| (0..node_count).map(move |node_index| (role, node_index)))
        .chain(other_roles.map(|role| (role, 0)))
}

/// The cluster chooses each account's shard, so this creates accounts until no shard lacks any.
fn create_accounts(
    session: &mut Session,
    settings: &ClusterSettings,
) -> Result<(Workload, BTreeSet<AccountId>)> {
    ensure!(settings.shard_count > 1, "the check needs at least 2 shards");
    let mut all_accounts = BTreeSet::new();
    let mut accounts = vec![Vec::new(); settings.shard_count];
    while accounts.iter().any(|ids| ids.len() < ACCOUNTS_PER_SHARD) {
        let external_id = format!("promise-check-{}", generate_id());
        let account = session.retry_until("a new account", |s| s.create_account(&external_id))?;
        ensure!(all_accounts.insert(account), "account id {account} was assigned twice");
        accounts[compute_shard(account, settings.shard_count)].push(account);
    }
    let accounts = accounts.iter().filter_map(|ids| ids.first_chunk().copied()).collect();
    Ok((Workload::new(accounts, settings.receipt_quota), all_accounts))
}

fn fund_accounts(
    session: &mut Session,
    workload: &Workload,
    is_funded: impl Fn(usize) -> bool,
) -> Result<()> {
    for accounts in &workload.accounts {
        for index in (0..ACCOUNTS_PER_SHARD).filter(|&index| is_funded(index)) {
            let (id, to) = (generate_id(), accounts[index]);
            let mint =
                Transfer { id, from: ISSUER, to, amount: LARGE_BALANCE, max_fee: HIGH_MAX_FEE };
            session.retry_until("a mint", |s| s.change_supply(mint, "saved").acceptance())?;
        }
    }
    wait_until_credited(session).map(drop)
}

/// Removes the causes of rejections, then resends every transfer that may still be in flight and a
/// sample of those with a final outcome, which must not change.
fn settle_transfers(session: &mut Session, workload: &Workload) -> Result<()> {
    for node_index in 0..session.http.node_count() {
        let goal = format!("node {node_index} is ready");
        session.retry_until(&goal, |session| session.http.is_ready(node_index).then_some(()))?;
    }
    wait_for_delivery(session, workload.accounts.len())?;
    for accounts in &workload.accounts {
        let account = accounts[FROZEN_INDEX];
        session.retry_until("an unfreeze", |s| s.set_frozen(account, false).then_some(()))?;
    }
    fund_accounts(session, workload, |index| index == LOW_BALANCE_INDEX)?;

    let (mut settled, mut unknown) = (Vec::new(), Vec::new());
    for operation in &session.operations {
        match operation.call {
            Call::Send { transfer, outcome } if outcome.is_final() => settled.push(transfer),
            Call::Send { transfer, outcome: Outcome::Unknown } => unknown.push(transfer),
            _ => {}
        }
    }
    let get_fields = |transfer: &Transfer| (transfer.key(), transfer.to, transfer.amount);
    let mut seen: HashSet<_> = settled.iter().map(get_fields).collect();
    unknown.retain(|transfer| seen.insert(get_fields(transfer)));
    let sample = settled.iter().step_by(settled.len() / MAX_FINAL_RESENDS + 1);
    let (supply_changes, resends): (Vec<_>, Vec<_>) = (sample.chain(&unknown))
        .map(|&transfer| Transfer { max_fee: HIGH_MAX_FEE, ..transfer })
        .partition(|transfer| transfer.from == ISSUER || transfer.to == ISSUER);
    for transfer in supply_changes {
        session.retry_until("a mint or burn", |s| {
            s.change_supply(transfer, "saved").is_final().then_some(())
        })?;
    }
    resends
        .chunks(RESEND_BATCH_SIZE)
        .try_for_each(|batch| send_until_final(session, batch.to_vec()))
}

fn send_until_final(session: &mut Session, mut transfers: Vec<Transfer>) -> Result<()> {
    let mut outcomes = Vec::new();
    let result = session.retry_until("a final outcome for each transfer", |session| {
        outcomes = session.send_transfers(&transfers, "saved");
        let mut is_final = outcomes.iter().map(Outcome::is_final);
        transfers.retain(|_| is_final.next() == Some(false));
        transfers.is_empty().then_some(())
    });
    let outcome = outcomes.iter().find(|outcome| !outcome.is_final());
    result.map_err(|error| error.context(format!("{:?} ended {outcome:?}", transfers.first())))
}

fn wait_until_credited(session: &mut Session) -> Result<Audit> {
    let goal = "an audit with no money in flight";
    session.retry_until(goal, |session| session.read_audit().filter(|audit| audit.in_flight == 0))
}

/// Returns the event logs. Balances and statements enter the record as ordinary reads.
fn read_final_state(session: &mut Session, workload: &Workload) -> Result<Vec<Vec<Event>>> {
    let mut logs = Vec::new();
    for (shard, accounts) in workload.accounts.iter().enumerate() {
        // The log is not evidence about itself, so these pages stay out of the record.
        let (mut log_session, mut cursor) = (session.fork(), EventCursor::default());
        let mut log = Vec::new();
        loop {
            let page = log_session.retry_until("events", |s| s.read_events(shard, &mut cursor))?;
            log_session.operations.clear();
            if page.is_empty() {
                break;
            }
            log.extend(page);
        }
        session.merge(log_session);
        logs.push(log);
        for &account in accounts {
            session.retry_until("a balance", |session| session.read_account(account))?;
            session.retry_until("a statement", |session| session.read_statement(account))?;
        }
    }
    Ok(logs)
}
