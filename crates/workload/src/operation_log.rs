//! The log of operations that are not in the plan: mints, burns, fee collection, invalid or
//! conflicting transfers, cancels, account creation and freezes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bursa_protocol::{
    AccountId, Amount, LedgerConfig, ShardId, Transfer, TransferId, TransferResult,
    get_external_id_shard, get_shard,
};

use crate::outcome::{Knowledge, Outcome};
use crate::violation::Promise;
use crate::violation::Violations;

/// Calls must follow real-time order, with one call per send, resends included.
#[derive(Debug)]
pub struct OperationLog {
    pub(crate) config: LedgerConfig,
    shards: Vec<ShardOperations>,
}

pub(crate) type TransferKey = (AccountId, TransferId);

#[derive(Debug, Default)]
pub(crate) struct ShardOperations {
    pub submissions: BTreeMap<TransferKey, Vec<Submission>>,
    /// The account that each external id was answered with.
    pub creations: BTreeMap<String, Option<AccountId>>,
    pub created_accounts: BTreeSet<AccountId>,
    pub freezes: BTreeMap<AccountId, FreezeLog>,
    pub violations: Violations,
}

/// All sends of one key with the same payee and amount, or all its cancels.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Submission {
    /// Absent for a cancel.
    pub terms: Option<Terms>,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Terms {
    pub to: AccountId,
    pub amount: Amount,
    /// The highest among the sends.
    pub max_fee: Amount,
    /// The creation of `to` was confirmed before the first send.
    pub is_payee_confirmed: bool,
}

#[derive(Debug, Default)]
pub(crate) struct FreezeLog {
    /// Requests to unfreeze and to freeze.
    pub request_counts: [u64; 2],
    /// The state that the account must end in, if the order of the requests is known.
    pub expected_state: Option<bool>,
    open_count: u64,
    has_overlap: bool,
}

/// One send, to be passed to [`OperationLog::record_result`].
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    key: TransferKey,
    submission_index: usize,
    knowledge: Knowledge,
}

impl OperationLog {
    pub fn new(config: LedgerConfig) -> Self {
        let shards = (0..config.shard_count).map(|_| ShardOperations::default()).collect();
        Self { config, shards }
    }

    pub fn record_transfer(&mut self, transfer: Transfer) -> Attempt {
        let Transfer { id, from, to, amount, max_fee } = transfer;
        let is_payee_confirmed = self.get_owner(to).created_accounts.contains(&to);
        self.record_send((from, id), Some(Terms { to, amount, max_fee, is_payee_confirmed }))
    }

    pub fn record_cancel(&mut self, from: AccountId, id: TransferId) -> Attempt {
        self.record_send((from, id), None)
    }

    /// Logs the first result of `attempt`.
    pub fn record_result(&mut self, attempt: Attempt, result: TransferResult) {
        let Attempt { key, submission_index, knowledge } = attempt;
        let shard = self.get_owner(key.0);
        let submissions = shard.submissions.get_mut(&key).expect("the attempt was recorded");
        let submission = &mut submissions[submission_index];
        let previous = *submission;
        if let Err(cause) = submission.outcome.record_result(knowledge, result, Duration::ZERO) {
            let evidence = format_args!("{key:?} got {result:?} after {previous:?}: {cause}");
            shard.violations.add(Promise::P1, evidence);
        }
    }

    pub fn record_create(&mut self, external_id: &str) {
        let shard = get_external_id_shard(external_id, self.config.shard_count);
        self.shards[shard as usize].creations.entry(external_id.into()).or_default();
    }

    pub fn record_created(&mut self, external_id: &str, account: AccountId) {
        let is_genesis_account = account < self.config.account_count;
        let shard = self.get_owner(account);
        let is_consistent = match shard.creations.get_mut(external_id) {
            Some(Some(previous)) => *previous == account,
            Some(answer) => {
                *answer = Some(account);
                shard.created_accounts.insert(account) && !is_genesis_account
            }
            None => false,
        };
        if !is_consistent {
            shard.violations.add(
                Promise::P1,
                format_args!(
                    "external id {external_id:?} and account {account} are not one-to-one"
                ),
            );
        }
    }

    pub fn record_set_frozen(&mut self, account: AccountId, frozen: bool) {
        let log = self.get_owner(account).freezes.entry(account).or_default();
        log.request_counts[usize::from(frozen)] += 1;
        log.has_overlap |= log.open_count > 0;
        log.open_count += 1;
        log.expected_state = None;
    }

    /// Logs the confirmation of a request to set the state of an existing `account` to `frozen`.
    pub fn record_frozen(&mut self, account: AccountId, frozen: bool) {
        let log = self.get_owner(account).freezes.entry(account).or_default();
        log.open_count = log.open_count.saturating_sub(1);
        log.expected_state = (!log.has_overlap).then_some(frozen);
    }

    pub(crate) fn get_shard(&self, shard: ShardId) -> &ShardOperations {
        &self.shards[shard as usize]
    }

    fn get_owner(&mut self, account: AccountId) -> &mut ShardOperations {
        &mut self.shards[get_shard(account, self.config.shard_count) as usize]
    }

    fn record_send(&mut self, key: TransferKey, terms: Option<Terms>) -> Attempt {
        let get_identity = |terms: Option<Terms>| terms.map(|terms| (terms.to, terms.amount));
        let submissions = self.get_owner(key.0).submissions.entry(key).or_default();
        let is_same = |other: &Submission| get_identity(other.terms) == get_identity(terms);
        let submission_index = submissions.iter().position(is_same).unwrap_or_else(|| {
            submissions.push(Submission { terms, outcome: Outcome::UNSENT });
            submissions.len() - 1
        });
        let submission = &mut submissions[submission_index];
        if let (Some(first), Some(terms)) = (&mut submission.terms, terms) {
            first.max_fee = first.max_fee.max(terms.max_fee);
        }
        Attempt { key, submission_index, knowledge: submission.outcome.record_send() }
    }
}
