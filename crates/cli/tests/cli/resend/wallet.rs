//! A wallet application that draws its requests from a seed, and keeps the records that
//! docs/recovery.md asks for. Most payments take all that their payer has.

use std::collections::BTreeMap;
use std::fmt::Write;

use bursa_client::{Client, create_transfer_id, format_account_amount};
use bursa_protocol::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::{CommandOutput, TestCluster};

pub const TRANSFER_HEADER: &str = "id,from,to,amount,code,refund_of,leg_index,leg_count,first_payer,\
                                   is_partial,is_capture,is_seizure,batch,row_reference";
pub const ACCOUNT_HEADER: &str = "external_id,account,group,house_shard";

pub const SHORT_LIFETIME_MS: u64 = 4000;
const LONG_LIFETIME_MS: u64 = 3_600_000;

const SHARD_COUNT: ShardId = 2;
const ASSETS: [AssetId; 2] = [0, 1];

/// A change that is no transfer, which the operator repeats if it is lost.
#[derive(Clone, Copy, Debug)]
pub enum Change {
    Hold(Hold),
    Void(Hold),
    SetFrozen(AccountId, bool),
    SetLimit(AccountId, Option<Amount>),
    Close { account: AccountId, sweep_to: AccountId },
}

pub struct Wallet {
    pub seed: u64,
    pub accounts: BTreeMap<AccountId, AccountKey>,
    /// The lines of `sent.csv`.
    pub sent_rows: String,
    pub changes: Vec<Change>,
    pub open_holds: Vec<Hold>,
    random: StdRng,
    /// Those of `accounts` that are not closed, apart from `sweep_target`.
    active_accounts: Vec<AccountId>,
    sweep_target: AccountId,
    payments: Vec<Record>,
    batch_count: u32,
}

impl Change {
    pub async fn apply(self, client: &Client, get_id: impl Fn(AccountId) -> AccountId) {
        match self {
            Self::Hold(hold) => {
                let hold = Hold { from: get_id(hold.from), to: get_id(hold.to), ..hold };
                client.create_holds(vec![hold]).await.unwrap();
            }
            Self::Void(hold) => {
                _ = client.void_holds(vec![(get_id(hold.from), hold.id)]).await.unwrap()
            }
            Self::SetFrozen(id, is_frozen) => {
                _ = client.set_frozen(get_id(id), is_frozen).await.unwrap()
            }
            Self::SetLimit(id, limit) => {
                client.set_limits(get_id(id), DebitLimits([None, limit]), None).await.unwrap();
            }
            Self::Close { account, sweep_to } => {
                let closure = client.close_account(get_id(account), get_id(sweep_to)).await;
                let Closure { status, held, .. } = closure.unwrap();
                assert!(status == AccountStatus::Closed || held > 0, "{self:?} is {status:?}");
            }
        }
    }
}

impl Wallet {
    pub async fn create(client: &Client, seed: u64) -> Self {
        let mut wallet = Self {
            seed,
            accounts: BTreeMap::new(),
            sent_rows: String::new(),
            changes: Vec::new(),
            open_holds: Vec::new(),
            random: StdRng::seed_from_u64(seed),
            active_accounts: Vec::new(),
            sweep_target: 0,
            payments: Vec::new(),
            batch_count: 0,
        };
        wallet.open_accounts(client, AccountGroup::House(0), &[FIRST_ASSET]).await;
        wallet.sweep_target = wallet.active_accounts.pop().unwrap();
        for shard in 0..SHARD_COUNT {
            wallet.open_accounts(client, AccountGroup::House(shard), &ASSETS).await;
        }
        wallet.open_customer(client).await;
        for _ in 0..4 {
            wallet.mint(client).await;
        }
        wallet
    }

    /// Makes up to `count_max` requests.
    pub async fn run_requests(&mut self, cluster: &TestCluster, count_max: u32) {
        for _ in 0..self.random.random_range(0..=count_max) {
            self.run_request(cluster).await;
        }
    }

    async fn run_request(&mut self, cluster: &TestCluster) {
        let client = &cluster.client;
        let accounts = client.get_accounts(self.active_accounts.clone()).await.unwrap();
        let funded =
            Vec::from_iter(accounts.into_iter().flatten().filter(|it| it.get_available() > 1));
        let Some(payer) = funded.choose(&mut self.random) else { return self.mint(client).await };
        let (id, from, to) = (create_transfer_id(), payer.id, self.draw_payee(payer.id));
        let amount = self.draw_amount(payer.get_available());
        let transfer = Transfer { id, from, to, amount, max_fee: 0 };
        let shard = client.get_shard(from);
        let copayers = Vec::from_iter(funded.iter().filter(|it| {
            let groups = [it.id, from].map(|id| self.accounts[&id].get_group());
            (it.id != from && client.get_shard(it.id) == shard)
                && (groups[0] == groups[1] || groups.contains(&AccountGroup::House(shard)))
        }));
        let copayer = copayers.choose(&mut self.random).copied();
        let create_transaction =
            |postings: &[_]| DetailedTransfer::from_postings(id, postings, 0).unwrap();
        let request = match (self.random.random_range(0..40), copayer) {
            (0, _) => return self.mint(client).await,
            (1, _) => Transfer { to: get_issuer_account(get_asset(from)), ..transfer }.into(),
            (2, _) => DetailedTransfer::from(transfer).into_seizure(),
            (3, _) => return self.open_customer(client).await,
            (4, _) => return self.run_payroll(cluster, transfer).await,
            (5, _) => return self.restrict_account(client, payer).await,
            (6 | 7, _) => return self.lift_restriction(client).await,
            (8, _) => return self.close_account(client, from).await,
            (9..=12, _) => return self.create_hold(client, transfer).await,
            (13..=17, _) if !self.open_holds.is_empty() => return self.end_hold(client).await,
            (18..=21, _) => match self.draw_refund(transfer) {
                Some(refund) => refund,
                None => transfer.into(),
            },
            (22..=24, _) => {
                DetailedTransfer::from_legs(id, from, self.draw_legs(from, amount), 0).unwrap()
            }
            // The first source pays what it has, and the second the rest.
            (25..=28, Some(other)) if have_same_asset(from, other.id) && other.id != to => {
                let amount = amount + self.draw_amount(other.get_available());
                let sources = vec![from.into(), other.id.into()];
                create_transaction(&[TransactionPosting { sources, to, amount }])
            }
            // Money passes through the other payer, or is exchanged with it.
            (25..=32, Some(other)) => {
                let is_passed = have_same_asset(from, other.id);
                let (first_payee, credit) = if is_passed { (other.id, amount) } else { (to, 0) };
                let second_amount = self.draw_amount(other.get_available() + credit);
                create_transaction(&[
                    TransactionPosting::new(from, first_payee, amount),
                    TransactionPosting::new(other.id, self.draw_payee(other.id), second_amount),
                ])
            }
            _ => transfer.into(),
        };
        let code = self.random.random_bool(0.2).then_some(7);
        self.submit_row(client, None, request.with_memo(Memo { reference: None, code })).await;
    }

    fn draw_payee(&mut self, payer: AccountId) -> AccountId {
        let payees =
            self.active_accounts.iter().filter(|&&id| id != payer && have_same_asset(id, payer));
        **Vec::from_iter(payees).choose(&mut self.random).unwrap()
    }

    fn draw_amount(&mut self, amount_max: Amount) -> Amount {
        if self.random.random_bool(0.6) {
            amount_max
        } else {
            self.random.random_range(1..=amount_max)
        }
    }

    fn draw_legs(&mut self, payer: AccountId, total: Amount) -> Vec<Leg> {
        let amounts = [total / 2, total - total / 2].into_iter().filter(|&amount| amount > 0);
        amounts.map(|amount| Leg { to: self.draw_payee(payer), amount }).collect()
    }

    /// Returns a refund of up to `transfer.amount`, of a payment to `transfer.from`.
    fn draw_refund(&mut self, transfer: Transfer) -> Option<DetailedTransfer> {
        let originals =
            self.payments.iter().filter(|it| it.to == transfer.from && !is_system_account(it.from));
        let original = **Vec::from_iter(originals).choose(&mut self.random)?;
        let amount = self.draw_amount(original.amount.min(transfer.amount));
        let refund = DetailedTransfer::from(Transfer { to: original.from, amount, ..transfer });
        Some(refund.with_refund_of(Some(original.id)))
    }

    async fn open_accounts(&mut self, client: &Client, group: AccountGroup, assets: &[AssetId]) {
        let create_account = |(index, &asset)| {
            let external_id = format!("account-{}-{index}", self.seed);
            NewAccount { key: AccountKey { group: Some(group.clone()), external_id }, asset }
        };
        let accounts = Vec::from_iter((self.accounts.len()..).zip(assets).map(create_account));
        let created = client.open_accounts(accounts.clone()).await.unwrap();
        for (account, NewAccount { key, .. }) in created.iter().zip(accounts) {
            self.accounts.insert(account.id, key);
            self.active_accounts.push(account.id);
        }
    }

    /// Opens its cash, its bonus and its account of the second asset.
    async fn open_customer(&mut self, client: &Client) {
        let group = AccountGroup::Named(format!("customer-{}-{}", self.seed, self.accounts.len()));
        self.open_accounts(client, group, &[ASSETS[0], ASSETS[0], ASSETS[1]]).await;
    }

    async fn mint(&mut self, client: &Client) {
        let to = *self.active_accounts.choose(&mut self.random).unwrap();
        let (from, amount) =
            (get_issuer_account(get_asset(to)), self.random.random_range(100..10_000));
        let mint = Transfer { id: create_transfer_id(), from, to, amount, max_fee: 0 };
        self.submit_row(client, None, mint.into()).await;
    }

    async fn apply_change(&mut self, client: &Client, change: Change) {
        change.apply(client, |id| id).await;
        self.changes.push(change);
    }

    async fn restrict_account(&mut self, client: &Client, account: &Account) {
        let change = match self.random.random_bool(0.5) {
            true => Change::SetFrozen(account.id, true),
            false => Change::SetLimit(account.id, Some(account.balance)),
        };
        self.apply_change(client, change).await;
    }

    async fn lift_restriction(&mut self, client: &Client) {
        let lifts = self.changes.iter().filter_map(|change| match *change {
            Change::SetFrozen(id, true) => Some(Change::SetFrozen(id, false)),
            Change::SetLimit(id, Some(_)) => Some(Change::SetLimit(id, None)),
            _ => None,
        });
        if let Some(&change) = Vec::from_iter(lifts).choose(&mut self.random) {
            self.apply_change(client, change).await;
        }
    }

    /// Closes only customers' accounts that are no hold's payee, and that no other change names.
    async fn close_account(&mut self, client: &Client, account: AccountId) {
        let is_named = self.changes.iter().any(|change| match *change {
            Change::Hold(hold) | Change::Void(hold) => hold.to == account,
            Change::SetFrozen(id, _) | Change::SetLimit(id, _) => id == account,
            Change::Close { .. } => false,
        });
        let is_customer = self.accounts[&account].get_group().get_name().is_some();
        if is_customer && !is_named && get_asset(account) == FIRST_ASSET {
            self.active_accounts.retain(|&id| id != account);
            let change = Change::Close { account, sweep_to: self.sweep_target };
            self.apply_change(client, change).await;
        }
    }

    async fn create_hold(
        &mut self,
        client: &Client,
        Transfer { id, from, to, amount, .. }: Transfer,
    ) {
        let expires_in_ms =
            *[SHORT_LIFETIME_MS, LONG_LIFETIME_MS].choose(&mut self.random).unwrap();
        let hold = Hold { id, from, to, amount, expires_in_ms };
        if let [HoldResult::Held { .. }] = client.create_holds(vec![hold]).await.unwrap()[..] {
            self.open_holds.push(hold);
            self.changes.push(Change::Hold(hold));
            if self.random.random_bool(0.25) {
                self.close_account(client, from).await;
            }
        }
    }

    async fn end_hold(&mut self, client: &Client) {
        let index = self.random.random_range(0..self.open_holds.len());
        let hold @ Hold { id, from, .. } = self.open_holds[index];
        let amount = self.draw_amount(hold.amount);
        let legs = match self.random.random_range(0..3) {
            0 => {
                self.open_holds.remove(index);
                return self.apply_change(client, Change::Void(hold)).await;
            }
            1 => self.draw_legs(from, amount),
            _ => Vec::new(),
        };
        let capture = Capture { id, from, amount: Some(amount), max_fee: 0 }.to_detailed_row(legs);
        if self.submit_row(client, Some(HoldAction::Capture), capture).await {
            self.open_holds.remove(index);
        }
    }

    async fn run_payroll(
        &mut self,
        cluster: &TestCluster,
        Transfer { from, to, amount, .. }: Transfer,
    ) {
        self.batch_count += 1;
        let name = format!("batch-{}x{}", self.seed, self.batch_count);
        let amount = format_account_amount(&cluster.client.get_assets(), from, amount);
        let path = format!("{name}.csv");
        cluster.directory.write_file(&path, format!("reference,account,amount\na,{to},{amount}\n"));
        let arguments =
            format!("payroll run {path} --from {from} --batch {name} --allow-same-content --json");
        let mut command =
            tokio::process::Command::from(cluster.directory.create_command(&arguments));
        let output = CommandOutput::from(command.output().await.unwrap());
        // A frozen or limited payer is refused.
        if output.code != 1 {
            let report: serde_json::Value =
                serde_json::from_str(&output.assert_code(0).stdout).unwrap();
            let id = report["results"][0]["id"].as_str().unwrap();
            writeln!(self.sent_rows, "{id},{from},{to},{amount},,,,,,,,,{name},a").unwrap();
        }
    }

    /// Lists the statement lines of `row` if it is paid, and returns whether it is.
    async fn submit_row(
        &mut self,
        client: &Client,
        action: Option<HoldAction>,
        row: DetailedTransfer,
    ) -> bool {
        let Transfer { id, from, .. } = row.transfer;
        let outcomes = client.submit_detailed_rows(action, vec![row.clone()], Wait::Credited).await;
        match outcomes.unwrap().results[0] {
            TransferResult::Credited { .. } => {}
            TransferResult::Rejected { .. } | TransferResult::RetryLater { .. } => return false,
            result => panic!("{row:?} of seed {} is {result:?}", self.seed),
        }
        let statuses = match row.details.legs.is_empty() {
            true => vec![client.get_transfer(from, id).await.unwrap()],
            false => client.get_legs(from, id).await.unwrap(),
        };
        for Event { record, details, .. } in statuses.into_iter().map(|it| it.unwrap().event) {
            let cells = [
                id.to_string(),
                format_account(record.from),
                format_account(record.to),
                format_account_amount(&client.get_assets(), record.from, record.amount),
                format_cell(details.code),
                format_cell(details.refund_of),
                format_cell(details.leg.map(|leg| leg.index)),
                format_cell(details.leg.map(|leg| leg.count)),
                format_cell(details.first_payer),
                details.is_partial.to_string(),
                action.is_some().to_string(),
                details.is_seizure.to_string(),
            ];
            writeln!(self.sent_rows, "{},,", cells.join(",")).unwrap();
            self.payments.push(record);
        }
        true
    }

    /// Returns the lines of `accounts.csv`.
    pub fn format_accounts(&self) -> String {
        let format_row = |(id, key): (_, &AccountKey)| match key.get_group() {
            AccountGroup::Named(name) => format!("{},{id},{name},\n", key.external_id),
            AccountGroup::House(shard) => format!("{},{id},,{shard}\n", key.external_id),
        };
        self.accounts.iter().map(format_row).collect()
    }
}

fn format_cell(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}
