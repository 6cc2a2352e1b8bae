//! The phases of a run: create accounts, apply load during the faults, settle, read everything.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt::Debug;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use uuid::Uuid;

use crate::check::{END_OF_EVENTS_CASE, MissingCases};
use crate::cli::Cli;
use crate::http::HttpClient;
use crate::record::{
    AccountId, Audit, Call, CaseGroup, Event, EventKind, ISSUER, Outcome, RECORD_FORMAT, Record,
    Rewind, ShardIndex, ShardStatus, Transfer, compute_shard, is_issuer,
};
use crate::session::{ClusterSettings, EventCursor, RECOVERY_TIMEOUT, Session};
use crate::settle_drafts::{pay_drafts_again, settle_drafts};
use crate::settle_wallet::{settle_closures, settle_wallet};
use crate::workload::{
    ACCOUNTS_PER_SHARD, FROZEN_INDEX, HIGH_MAX_FEE, HOT_INDEX, LARGE_BALANCE, LOW_BALANCE_INDEX,
    Payroll, PayrollAccounts, Role, SecondAsset, ShardAccounts, Workload, generate_id,
};

/// How many transfers with a final outcome are sent once more after the faults.
const MAX_FINAL_RESENDS: usize = 20_000;
pub(crate) const RESEND_BATCH_SIZE: usize = 500;
const FINAL_FEED_LIMIT: usize = 16_384;
const CASE_POLL_INTERVAL: Duration = Duration::from_millis(100);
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

/// Which clients run, beyond those of every run.
pub(crate) struct Load<'a> {
    pub options: &'a LoadOptions,
    /// Runs payroll and exports, if present.
    pub cli: Option<Cli>,
    /// Transfers to settle on one shard before the load, and to resend during it.
    pub history_transfers: usize,
    /// Leaves out tokens, payroll files, closures and exports, which a rewind may lose.
    pub expects_rewind: bool,
    /// Adds holds, refunds, splits and reads of past times.
    pub has_wallet: bool,
    /// Leaves out what the base of a rolling upgrade lacks: transactions, assets, drafts and exports.
    pub is_upgrade_pending: bool,
    pub has_partitions: bool,
    /// The faults come with large batches, whose cases replace those of the other clients.
    pub has_bursts: bool,
}

impl Load<'_> {
    /// After a rewind, only the command releases payroll.
    fn has_drafts(&self) -> bool {
        self.has_wallet && !self.is_upgrade_pending && (!self.expects_rewind || self.cli.is_some())
    }

    fn list_case_groups(&self) -> BTreeSet<CaseGroup> {
        use CaseGroup::*;
        match self.cli {
            _ if self.has_bursts => [Bursts].into(),
            _ if self.is_upgrade_pending => [Transfers, Tokens, Wallet, Closures, Payroll].into(),
            _ if self.expects_rewind && self.has_wallet => {
                [Rewind, Wallet, Transactions, Assets].into()
            }
            _ if self.expects_rewind => [Rewind].into(),
            Some(_) => [
                Transfers,
                Tokens,
                Wallet,
                Transactions,
                Closures,
                Assets,
                Drafts,
                Payroll,
                Exports,
            ]
            .into(),
            None => [Transfers, Tokens, Wallet, Transactions, Closures, Assets, Drafts].into(),
        }
    }
}

/// Stops the clients, and moves their calls into the session. Only the first call has an effect.
pub(crate) type StopLoad<'a, 'h> = &'a mut dyn FnMut(&mut Session<'h>);

#[derive(Clone, Debug, clap::Args)]
pub struct ExistingOptions {
    /// The client.toml of an existing cluster, whose faults are injected by other means.
    #[arg(long, required = true)]
    pub config: Option<PathBuf>,
    /// How long the load runs. The cluster must recover within two minutes after that.
    #[arg(long, default_value_t = 60)]
    pub duration_seconds: u64,
    /// The `bursa` executable. With it, the load includes payroll runs and exports.
    #[arg(long)]
    pub bursa: Option<PathBuf>,
    /// Transfers to settle on shard 0 before the load, and to resend during it.
    #[arg(long, default_value_t = 0)]
    pub history_transfers: usize,
    /// The shards that will lose a majority and be recovered during the load.
    #[arg(long, value_delimiter = ',')]
    pub rewound_shards: Vec<ShardIndex>,
    /// The faults include blocked links, so P4 counts from a receipt's arrival and not its save.
    #[arg(long)]
    pub partitions: bool,
    #[command(flatten)]
    pub load: LoadOptions,
}

/// Applies load to a cluster that has no other clients.
pub fn record_existing_cluster(options: &ExistingOptions) -> Result<Record> {
    let config_file = options.config.clone().context("--config is required")?;
    let http = HttpClient::from_config_file(&config_file)?;
    let load = Load {
        options: &options.load,
        cli: options.bursa.clone().map(|executable| Cli { executable, config_file }),
        history_transfers: options.history_transfers,
        expects_rewind: !options.rewound_shards.is_empty(),
        has_wallet: true,
        is_upgrade_pending: false,
        has_partitions: options.partitions,
        has_bursts: false,
    };
    record_run(&http, &load, |session, _, _| {
        let start = session.get_time();
        thread::sleep(Duration::from_secs(options.duration_seconds));
        // The time of the faults is unknown, so those shards may lose anything from the load.
        let intact_until = options.rewound_shards.iter().map(|&shard| (shard, start)).collect();
        let end = session.get_time();
        let rewind = Rewind { intact_until, lost_at: end, commanded_at: end, recovered_at: end };
        Ok(load.expects_rewind.then_some(rewind))
    })
}

/// Applies load for as long as `inject_faults` runs.
pub(crate) fn record_run<'h>(
    http: &'h HttpClient,
    load: &Load,
    inject_faults: impl FnOnce(&mut Session<'h>, &Workload, StopLoad<'_, 'h>) -> Result<Option<Rewind>>,
) -> Result<Record> {
    let mut session = Session::new(http);
    let settings = session.retry_until("the cluster's settings", Session::read_settings)?;
    let payroll = (load.cli.clone().filter(|_| !load.expects_rewind))
        .map(|cli| {
            Payroll::create(
                cli,
                settings.currency_decimals,
                PayrollAccounts::create(session.fork())?,
            )
        })
        .transpose()?;
    let case_groups = load.list_case_groups();
    let draft_accounts =
        (load.has_drafts()).then(|| PayrollAccounts::create(session.fork())).transpose()?;
    let initial_audit = wait_until_credited(&mut session.fork())?;
    let mut workload =
        Workload::new(create_accounts(&mut session, &settings)?, settings.receipt_quota);
    (workload.payroll, workload.cli) = (payroll, load.cli.clone());
    workload.draft_accounts = draft_accounts;
    workload.expects_rewind = load.expects_rewind;
    workload.is_upgrade_pending = load.is_upgrade_pending;
    fund_accounts(&mut session, &workload, |index| index != LOW_BALANCE_INDEX)?;
    workload.history = fill_history(&mut session, &workload, load.history_transfers)?;

    if case_groups.contains(&CaseGroup::Assets) {
        workload.second_asset = Some(SecondAsset::create(&mut session, settings.shard_count)?);
    }
    if !load.has_bursts {
        workload.missing_cases = MissingCases::new(&case_groups).into();
    }

    session.log_message("the load starts");
    let rewind = thread::scope(|scope| {
        let mut clients: Vec<_> = (list_clients(http.node_count(), load)
            .zip(load.options.seed << 32..))
        .map(|((role, node_index), seed)| {
            let (mut client_session, workload) = (session.fork(), &workload);
            client_session.node_index = node_index;
            scope.spawn(move || workload.run_client(client_session, role, seed))
        })
        .collect();
        let mut stop_load = |session: &mut Session<'h>| {
            workload.stop();
            for client in clients.drain(..) {
                session.merge(client.join().expect("no client panics"));
            }
        };
        let result = inject_faults(&mut session, &workload, &mut stop_load);
        if result.is_ok() {
            wait_for_cases(&session, &workload);
        }
        stop_load(&mut session);
        result
    })?;

    log_outages(&session, workload.accounts.len());
    session.log_message("the load has ended; settling every transfer");
    settle_transfers(&mut session, &workload)?;
    settle_wallet(&mut session)?;
    if let Some(cli) = load.cli.as_ref().filter(|_| load.expects_rewind && load.has_wallet) {
        pay_drafts_again(&mut session, cli)?;
    }
    settle_closures(&mut session)?;
    settle_drafts(&mut session)?;
    if let Some(asset) = &workload.second_asset {
        session.retry_until("the audit of the second asset", |s| s.read_settled_audit(asset.id))?;
    }
    let final_audit = wait_until_credited(&mut session)?;
    if load.has_wallet {
        let cursor = workload.feed_cursor.get_mut().expect("no client panics");
        let goal = "the end of the feed";
        session.retry_until(goal, |s| s.read_feed(cursor, FINAL_FEED_LIMIT, 0).then_some(()))?;
    }
    let events = read_final_state(&mut session, &workload)?;
    let accounts = list_created_accounts(&session);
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
        case_groups,
        rewind,
        has_partitions: load.has_partitions,
    })
}

/// Extends the load on a slow machine. A case that is still missing then fails the check.
fn wait_for_cases(session: &Session, workload: &Workload) {
    let list_missing = || workload.missing_cases.lock().expect("no client panics").list_names();
    let (missing, deadline) = (list_missing(), Instant::now() + RECOVERY_TIMEOUT);
    if !missing.is_empty() {
        session.log_message(&format!("the load continues until it has produced {missing:?}"));
    }
    while !list_missing().is_empty() && Instant::now() < deadline {
        // On a slow machine, every shard adds an event during each read.
        if list_missing() == [END_OF_EVENTS_CASE]
            && Instant::now() >= deadline - RECOVERY_TIMEOUT / 2
        {
            workload.stop_all_but_event_reader();
        }
        thread::sleep(CASE_POLL_INTERVAL);
    }
}

/// Settles at least `transfer_count` new transfers on `HISTORY_SHARD`, and returns them.
pub(crate) fn fill_history(
    session: &mut Session,
    workload: &Workload,
    transfer_count: usize,
) -> Result<Vec<Transfer>> {
    let mut transfers = Vec::new();
    while transfers.len() < transfer_count {
        let batch = workload.build_bulk_batch();
        transfers.extend(&batch);
        send_until_final(session, batch)?;
    }
    Ok(transfers)
}

/// Waits until every shard has committed a new transfer, and returns how long that took.
pub(crate) fn wait_for_progress(
    session: &mut Session,
    workload: &Workload,
    generate_id: fn() -> Uuid,
) -> Result<Duration> {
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

fn list_clients(node_count: usize, load: &Load) -> impl Iterator<Item = (Role, usize)> {
    use Role::*;
    let mut node_roles = vec![Payer; load.options.payers_per_node];
    node_roles.extend([Reader; 2]);
    let mut other_roles = vec![Flooder, Operator, Auditor, EventReader, AccountCreator];
    if !load.expects_rewind {
        node_roles.push(TokenUser);
        other_roles.extend([TokenAdmin, PayrollRunner]);
    }
    if load.history_transfers > 0 {
        other_roles.extend([BulkPayer, LateResender]);
    }
    if !load.has_bursts {
        other_roles.push(FeedReader);
    }
    if load.has_wallet {
        other_roles.extend([CheckoutClient, PaymentClient].repeat(3));
        other_roles.push(PastTimeReader);
        if !load.expects_rewind {
            other_roles.extend([AccountCloser; 2]);
        }
    }
    if load.has_wallet && !load.is_upgrade_pending {
        other_roles.extend([
            TransactionClient,
            TransactionClient,
            LimitedCustomer,
            Seizer,
            DraftUploader,
        ]);
        if !load.expects_rewind {
            other_roles.extend([Exporter, DelayedCopySender]);
        }
    }
    (node_roles.into_iter())
        .flat_map(move |role| (0..node_count).map(move |node_index| (role, node_index)))
        .chain(other_roles.into_iter().map(|role| (role, 0)))
}

/// The cluster chooses each account's shard, so this creates accounts until no shard lacks any.
fn create_accounts(
    session: &mut Session,
    settings: &ClusterSettings,
) -> Result<Vec<ShardAccounts>> {
    ensure!(settings.shard_count > 1, "the check needs at least 2 shards");
    let mut accounts = vec![Vec::new(); settings.shard_count];
    while accounts.iter().any(|ids| ids.len() < ACCOUNTS_PER_SHARD) {
        let external_id = generate_id();
        let account = session.retry_until("a new account", |s| s.create_account(external_id))?;
        accounts[compute_shard(account, settings.shard_count)].push(account);
    }
    Ok(accounts.iter().filter_map(|ids| ids.first_chunk().copied()).collect())
}

fn list_created_accounts(session: &Session) -> BTreeSet<AccountId> {
    let accounts = session.operations.iter().filter_map(|operation| match operation.call {
        Call::CreateAccount { account, .. } => Some(account),
        _ => None,
    });
    accounts.collect()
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

pub(crate) fn unfreeze_accounts(session: &mut Session, workload: &Workload) -> Result<()> {
    workload.accounts.iter().try_for_each(|accounts| {
        let account = accounts[FROZEN_INDEX];
        session.retry_until("an unfreeze", |s| s.set_frozen(account, false).then_some(()))
    })
}

/// Removes the causes of rejections, then resends every transfer that may still be in flight and a
/// sample of those with a final outcome, which must not change.
pub(crate) fn settle_transfers(session: &mut Session, workload: &Workload) -> Result<()> {
    for node_index in 0..session.http.node_count() {
        let goal = format!("node {node_index} is ready");
        session.retry_until(&goal, |session| session.http.is_ready(node_index).then_some(()))?;
    }
    wait_for_delivery(session, workload.accounts.len())?;
    unfreeze_accounts(session, workload)?;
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
    // A rewind can lose a customer's only funding, without which its restored split stays incomplete.
    let customer_mints = settled.iter().filter(|transfer| {
        workload.expects_rewind && is_issuer(transfer.from) && transfer.from != ISSUER
    });
    let (supply_changes, resends): (Vec<_>, Vec<_>) =
        (sample.chain(customer_mints).chain(&unknown))
            .map(|&transfer| Transfer { max_fee: HIGH_MAX_FEE, ..transfer })
            .partition(|transfer| is_issuer(transfer.from) || is_issuer(transfer.to));
    for transfer in supply_changes {
        session.retry_until("a mint or burn", |s| {
            s.change_supply(transfer, "saved").is_final().then_some(())
        })?;
    }
    resends
        .chunks(RESEND_BATCH_SIZE)
        .try_for_each(|batch| send_until_final(session, batch.to_vec()))
}

pub(crate) fn send_until_final(session: &mut Session, transfers: Vec<Transfer>) -> Result<()> {
    repeat_until_final(session, transfers, |session, batch| session.send_transfers(batch, "saved"))
}

/// Calls `send_batch` with those of `requests` that have no final outcome, until none is left.
pub(crate) fn repeat_until_final<'h, T: Debug>(
    session: &mut Session<'h>,
    mut requests: Vec<T>,
    send_batch: impl Fn(&mut Session<'h>, &[T]) -> Vec<Outcome>,
) -> Result<()> {
    let mut outcomes = Vec::new();
    let result = session.retry_until("a final outcome for each request", |session| {
        outcomes = send_batch(session, &requests);
        let mut is_final = outcomes.iter().map(Outcome::is_final);
        requests.retain(|_| is_final.next() == Some(false));
        requests.is_empty().then_some(())
    });
    let outcome = outcomes.iter().find(|outcome| !outcome.is_final());
    result.map_err(|error| error.context(format!("{:?} ended {outcome:?}", requests.first())))
}

fn wait_until_credited(session: &mut Session) -> Result<Audit> {
    let goal = "an audit with no money in flight";
    session.retry_until(goal, |session| session.read_audit().filter(|audit| audit.in_flight == 0))
}

/// Returns the event logs. Balances and statements enter the record as ordinary reads.
fn read_final_state(session: &mut Session, workload: &Workload) -> Result<Vec<Vec<Event>>> {
    let (mut logs, shard_count) = (Vec::new(), workload.accounts.len());
    let mut unread_accounts = list_created_accounts(session);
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
        for event in log.iter().filter(|event| event.kind == EventKind::AccountCreated) {
            if unread_accounts.remove(&event.to) {
                session.retry_until("a balance", |session| session.read_account(event.to))?;
            }
        }
        logs.push(log);
        for &account in accounts {
            session.retry_until("a balance", |session| session.read_account(account))?;
            session.retry_until("a statement", |s| s.read_statement(account, shard_count))?;
        }
    }
    Ok(logs)
}
