//! Tokens and their scopes. What an operation needs is part of its definition in [`crate::ops`].

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::bounded::decode_batch;
use crate::*;

/// Every node holds the tokens, and every change of the cluster map carries them all.
pub const TOKEN_COUNT_MAX: usize = BATCH_LENGTH_MAX;
pub const TOKEN_ACCOUNT_COUNT_MAX: usize = 65_536;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    Read,
    Transfer,
    Admin,
    /// Creates money. Unless limited to accounts, also looks up or cancels the issuer's ids.
    Mint,
    /// Reads the nodes' status and metrics, which name no account.
    Metrics,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredToken", into = "StoredToken")]
pub struct TokenInfo {
    pub name: String,
    pub scope: Scope,
    /// Ascending. The only accounts that the token may debit, read or mint to. `None` is all.
    pub accounts: Option<Vec<AccountId>>,
    /// A revoked token keeps its name until its revocation is confirmed.
    pub is_revoked: bool,
    /// SHA-256 of the token's text.
    pub digest: [u8; 32],
}

/// On whose behalf a request reaches a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub token_digest: [u8; 32],
    /// A version of the cluster map that lists the token.
    pub map_version: u64,
    /// Tells the clients of one gateway apart, so that each gets a fair share.
    pub connection_id: u64,
}

impl Scope {
    pub const ALL: [Self; 5] = [Self::Read, Self::Transfer, Self::Admin, Self::Mint, Self::Metrics];

    pub const fn get_name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Transfer => "transfer",
            Self::Admin => "admin",
            Self::Mint => "mint",
            Self::Metrics => "metrics",
        }
    }

    /// Whether a node that is cut off still shows its status to the scope, to diagnose the outage.
    pub const fn is_exempt_from_lease(self) -> bool {
        matches!(self, Self::Admin | Self::Metrics)
    }

    pub fn includes(self, required: Self) -> bool {
        use Scope::*;
        self == required
            || matches!(
                (self, required),
                (Admin, _) | (Transfer, Read) | (Transfer | Read, Metrics)
            )
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.get_name())
    }
}

impl TokenInfo {
    pub const fn new(name: String, scope: Scope, digest: [u8; 32]) -> Self {
        Self { name, scope, accounts: None, is_revoked: false, digest }
    }

    pub fn require_scope(&self, required: Scope) -> Result<(), RequestError> {
        self.scope.includes(required).then_some(()).ok_or(RequestError::Forbidden { required })
    }

    pub fn require_accounts(
        &self,
        accounts: impl IntoIterator<Item = AccountId>,
    ) -> Result<(), RequestError> {
        let Some(allowed) = &self.accounts else { return Ok(()) };
        let account = accounts.into_iter().find(|account| allowed.binary_search(account).is_err());
        account.map_or(Ok(()), |account| Err(RequestError::AccountForbidden(Some(account))))
    }

    pub fn require_account(&self, required: Scope, account: AccountId) -> Result<(), RequestError> {
        self.require_scope(required).and(self.require_accounts([account]))
    }

    /// For what a payer needs to know of a payee.
    pub(crate) fn require_payee_lookup(&self) -> Result<(), RequestError> {
        self.require_scope(Scope::Mint).or(self.require_scope(Scope::Read))
    }

    /// For a request that is not about particular accounts.
    pub fn require_whole_cluster(&self, required: Scope) -> Result<(), RequestError> {
        self.require_scope(required)?;
        self.accounts.is_none().then_some(()).ok_or(RequestError::AccountForbidden(None))
    }

    pub fn authorize_request(&self, request: &Request) -> Result<(), RequestError> {
        match request {
            Request::Shard { operation, .. } => self.authorize_operation(operation),
            // Only nodes may speak for another caller.
            Request::Forwarded { .. } | Request::Reads(_) => Err(RequestError::Unauthorized),
            Request::GetClusterMap | Request::CancelRead => Ok(()),
            Request::ConfirmRevocation { .. }
            | Request::Delegate(Query::ShardRevocation { .. } | Query::NodeRevocation { .. }) => {
                self.require_scope(Scope::Admin)
            }
            Request::GetNodeStatus | Request::Delegate(Query::NodeStatus { .. }) => {
                self.require_whole_cluster(Scope::Metrics)
            }
            Request::Delegate(Query::Audit { .. }) => self.require_whole_cluster(Scope::Read),
            Request::Delegate(Query::FindBurn { .. } | Query::FindAssetBurn { .. }) => {
                self.require_whole_cluster(Scope::Mint)
            }
            // These need a key, since a node without a majority cannot know of a revocation.
            Request::FenceShard { .. }
            | Request::RecoverShard { .. }
            | Request::VerifyWithoutNodes { .. }
            | Request::RetainedHistory { .. } => Err(RequestError::Unauthorized),
            Request::Backup { .. } | Request::ProbeArchive { .. } => {
                self.require_scope(Scope::Admin)
            }
        }
    }

    pub fn authorize_operation(&self, operation: &Operation) -> Result<(), RequestError> {
        operation.authorize(self)
    }

    pub fn authorize_transfers(&self, transfers: &[Transfer]) -> Result<(), RequestError> {
        let is_ordinary = |it: &Transfer| !is_system_account(it.from) && !is_system_account(it.to);
        let is_mint = |it: &Transfer| is_issuer_account(it.from) && !is_system_account(it.to);
        if transfers.iter().all(is_ordinary) {
            self.require_scope(Scope::Transfer)?;
            self.require_accounts(transfers.iter().map(|transfer| transfer.from))
        } else if transfers.iter().all(is_mint) {
            self.require_scope(Scope::Mint)?;
            self.require_accounts(transfers.iter().map(|transfer| transfer.to))
        } else {
            self.require_scope(Scope::Admin)
        }
    }

    /// A hold is visible to the readers of its payer and of its payee. Only the former learn that
    /// there is no `hold`.
    pub fn authorize_hold(
        &self,
        from: AccountId,
        hold: Option<&DetailedHold>,
    ) -> Result<(), RequestError> {
        let is_payee = hold.is_some_and(|hold| self.require_accounts([hold.status.to]).is_ok());
        if is_payee { Ok(()) } else { self.require_accounts([from]) }
    }

    /// The records of a transaction are visible only to a reader of all their payers.
    pub fn authorize_records<'a>(
        &self,
        statuses: impl IntoIterator<Item = &'a TransferStatus>,
    ) -> Result<(), RequestError> {
        let events = statuses.into_iter().map(|status| &status.event);
        let payers = events.filter_map(|it| it.details.first_payer.and(Some(it.record.from)));
        self.require_accounts(payers).or(Err(RequestError::AccountForbidden(None)))
    }

    /// Removes the amount of a rejection with several postings, unless the token may read every
    /// account. The amount is their total, and the record does not name their payers.
    pub fn filter_rejection(&self, event: &mut Event) {
        if self.accounts.is_some() && may_total_several_payers(event) {
            event.record.amount = 0;
        }
    }

    /// Removes what a limited token may not see from a response for which
    /// [`Response::needs_filter`] holds.
    pub fn filter_response(&self, response: &mut Response) {
        let Some(accounts) = &self.accounts else { return };
        let is_own =
            |id: &Option<AccountId>| id.is_some_and(|id| accounts.binary_search(&id).is_ok());
        match response {
            // It may be one payer's shortfall.
            Response::ShardStatus(status) => status.summary.recovery.shortfall = 0,
            // A token that may pay any account must be able to name it. For the others, an unknown
            // external id fails like another account's.
            Response::ResolvedExternalIds(ids)
                if self.scope != Scope::Transfer && !ids.iter().all(is_own) =>
            {
                *response = Response::Failed(RequestError::AccountForbidden(None));
            }
            Response::DetailedHold { from, hold } => {
                if let Err(error) = self.authorize_hold(*from, hold.as_deref()) {
                    *response = Response::Failed(error);
                }
            }
            // The first payer's reader gets the result, but not what another source has paid.
            Response::TransferStatus(Some(status))
                if self.authorize_records([&*status]).is_err() =>
            {
                let Event { record, details, .. } = &mut status.event;
                (record.from, record.amount, record.fee) =
                    (details.get_id_owner(record.from), 0, 0);
            }
            Response::TransferStatus(Some(status)) => self.filter_rejection(&mut status.event),
            Response::TransferStatuses(statuses) => {
                statuses.iter_mut().flatten().for_each(|it| self.filter_rejection(&mut it.event));
                if let Err(error) = self.authorize_records(statuses.iter().flatten()) {
                    *response = Response::Failed(error);
                }
            }
            _ => {}
        }
    }

    fn validate(&self) -> Result<(), String> {
        let (Some(accounts), name) = (&self.accounts, &self.name) else { return Ok(()) };
        if matches!(self.scope, Scope::Admin | Scope::Metrics) {
            Err(format!("a token with scope {} cannot be limited to accounts", self.scope))
        } else if !(1..=BATCH_LENGTH_MAX).contains(&accounts.len()) {
            Err(format!(
                "token {name:?} has {} accounts, expected 1 to {BATCH_LENGTH_MAX}",
                accounts.len()
            ))
        } else if let Some(account) = accounts.iter().find(|&&account| is_system_account(account)) {
            Err(format!("token {name:?} cannot be limited to system account {account}"))
        } else if !accounts.is_sorted_by(|left, right| left < right) {
            Err(format!("the accounts of token {name:?} must ascend"))
        } else {
            Ok(())
        }
    }
}

const fn may_total_several_payers(Event { record, details, .. }: &Event) -> bool {
    record.is_rejection()
        && !details.is_capture
        && matches!(details.leg, Some(LegPosition { count: 2.., .. }))
}

impl Response {
    /// Whether its request does not show if a limited token may see all of it.
    pub const fn needs_filter(&self) -> bool {
        match self {
            Self::TransferStatus(Some(TransferStatus { event, .. })) => {
                event.details.first_payer.is_some() || may_total_several_payers(event)
            }
            Self::ShardStatus(_)
            | Self::ResolvedExternalIds(_)
            | Self::DetailedHold { .. }
            | Self::TransferStatuses(_) => true,
            _ => false,
        }
    }
}

impl ClusterMap {
    pub fn get_valid_tokens(&self) -> impl Iterator<Item = &TokenInfo> + Clone {
        self.tokens.iter().filter(|token| !token.is_revoked)
    }

    /// Timing can reveal a prefix of `digest` at most, which does not help to find a token.
    pub fn find_token(&self, digest: &[u8; 32]) -> Option<&TokenInfo> {
        self.get_valid_tokens().find(|token| token.digest == *digest)
    }

    pub fn is_revoked(&self, digest: &[u8; 32]) -> bool {
        self.tokens.iter().any(|token| token.is_revoked && token.digest == *digest)
    }

    /// Returns the caller's token. One that is newer than this map is a reason to retry.
    pub fn authenticate_caller(&self, caller: &Caller) -> Result<&TokenInfo, RequestError> {
        self.find_token(&caller.token_digest).ok_or_else(|| {
            match self.version < caller.map_version && !self.is_revoked(&caller.token_digest) {
                true => RequestError::Unavailable("the node has not received the token yet".into()),
                false => RequestError::Unauthorized,
            }
        })
    }

    pub(crate) fn validate_tokens(&self) -> Result<(), String> {
        let account_count: usize =
            self.tokens.iter().flat_map(|it| &it.accounts).map(Vec::len).sum();
        if self.tokens.len() > TOKEN_COUNT_MAX || account_count > TOKEN_ACCOUNT_COUNT_MAX {
            return Err(format!(
                "a cluster has at most {TOKEN_COUNT_MAX} tokens, which name at most \
                 {TOKEN_ACCOUNT_COUNT_MAX} accounts in all"
            ));
        }
        self.tokens.iter().try_for_each(TokenInfo::validate)
    }
}

/// Format 1 stored one of three scopes. Everything newer is a further variant in that position.
#[derive(Serialize, Deserialize)]
struct StoredToken {
    name: String,
    scope: StoredScope,
    digest: [u8; 32],
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum StoredScope {
    Read,
    Transfer,
    Admin,
    Extended { scope: Scope, accounts: Option<StoredAccounts>, is_revoked: bool },
}

#[derive(Serialize, Deserialize)]
struct StoredAccounts(#[serde(deserialize_with = "decode_batch")] Vec<AccountId>);

impl From<TokenInfo> for StoredToken {
    fn from(TokenInfo { name, scope, accounts, is_revoked, digest }: TokenInfo) -> Self {
        let scope = match (scope, accounts.map(StoredAccounts), is_revoked) {
            (Scope::Read, None, false) => StoredScope::Read,
            (Scope::Transfer, None, false) => StoredScope::Transfer,
            (Scope::Admin, None, false) => StoredScope::Admin,
            (scope, accounts, is_revoked) => StoredScope::Extended { scope, accounts, is_revoked },
        };
        Self { name, scope, digest }
    }
}

impl From<StoredToken> for TokenInfo {
    fn from(StoredToken { name, scope, digest }: StoredToken) -> Self {
        match scope {
            StoredScope::Read => Self::new(name, Scope::Read, digest),
            StoredScope::Transfer => Self::new(name, Scope::Transfer, digest),
            StoredScope::Admin => Self::new(name, Scope::Admin, digest),
            StoredScope::Extended { scope, accounts, is_revoked } => {
                Self { name, scope, accounts: accounts.map(|it| it.0), is_revoked, digest }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{decode_value, encode_value};

    fn create_transfers(pairs: &[(AccountId, AccountId)]) -> Operation {
        let create =
            |&(from, to)| Transfer { id: TransferId::nil(), from, to, amount: 1, max_fee: 0 };
        let transfers = pairs.iter().map(create).collect();
        Operation::Ledger(LedgerOperation::Transfer { transfers, wait: Wait::Saved })
    }

    /// The scopes in the order of `Scope::ALL`, then read, transfer and mint for account 1 only.
    fn create_tokens() -> Vec<TokenInfo> {
        let create = |scope| TokenInfo::new("name".into(), scope, [7; 32]);
        let limit = |scope| TokenInfo { accounts: Some(vec![1]), ..create(scope) };
        let limited = [Scope::Read, Scope::Transfer, Scope::Mint].map(limit);
        Scope::ALL.map(create).into_iter().chain(limited).collect()
    }

    #[test]
    fn each_operation_is_allowed_to_exactly_these_tokens() {
        use LedgerOperation::*;
        use Operation::{History, Ledger};
        let id = TransferId::nil();
        let get_statement = |account| {
            History(HistoryQuery::GetStatement {
                account,
                period: Period::ALL,
                cursor: None,
                limit: 1,
            })
        };
        let create_void = |from| {
            let rows = vec![create_void_row(from, id)];
            Ledger(Hold { action: HoldAction::Void, rows, wait: Wait::Saved })
        };
        let cases = [
            (create_transfers(&[(1, 2)]), ".xx...x."),
            (create_transfers(&[(1, 2), (2, 1)]), ".xx....."),
            (create_transfers(&[(ISSUER_ACCOUNT, 1)]), "..xx...x"),
            (create_transfers(&[(ISSUER_ACCOUNT, 2)]), "..xx...."),
            (create_transfers(&[(ISSUER_ACCOUNT, 1), (1, 2)]), "..x....."),
            (create_transfers(&[(1, ISSUER_ACCOUNT)]), "..x....."),
            (create_transfers(&[(get_fee_account(0), 1)]), "..x....."),
            (create_void(1), ".xx...x."),
            (create_void(2), ".xx....."),
            (History(HistoryQuery::GetHold { from: 1, id }), "xxx..xx."),
            (History(HistoryQuery::GetHold { from: 2, id }), "xxx....."),
            (Ledger(Cancel { from: 1, id }), ".xx...x."),
            (Ledger(Cancel { from: 2, id }), ".xx....."),
            (Ledger(Cancel { from: ISSUER_ACCOUNT, id }), "..xx...."),
            (Ledger(CreateAccounts { external_ids: Vec::new() }), ".xx....."),
            (Ledger(SetFrozen { account: 1, frozen: false, freeze_version: 0 }), "..x....."),
            (Ledger(GetAccounts { accounts: vec![1] }), "xxx..xx."),
            (Ledger(GetAccounts { accounts: vec![1, 2] }), "xxx....."),
            (Ledger(GetBalances { first_index: 0, limit: 1 }), "xxx....."),
            (Ledger(ResolveAccounts { accounts: vec![2] }), "xxxx.xxx"),
            (Ledger(Audit { epoch: 0 }), "xxx....."),
            (Ledger(GetBlocks { first_height: u64::MAX }), "xxxxxxxx"),
            (get_statement(1), "xxx..xx."),
            (get_statement(2), "xxx....."),
            (get_statement(ISSUER_ACCOUNT), "xxx....."),
            (History(HistoryQuery::GetTransfer { from: ISSUER_ACCOUNT, id }), "xxxx...."),
            (History(HistoryQuery::GetEvents { first_index: 0, limit: 1 }), "xxx....."),
            (Operation::ConfirmRevocation { digest: [0; 32] }, "..x....."),
        ];
        for (operation, expected) in cases {
            let get_mark =
                |token: &TokenInfo| token.authorize_operation(&operation).map_or('.', |()| 'x');
            assert_eq!(
                String::from_iter(create_tokens().iter().map(get_mark)),
                expected,
                "{operation:?}"
            );
        }
    }

    #[test]
    fn tokens_round_trip_and_keep_the_encoding_of_format_1() {
        let mut tokens = create_tokens();
        tokens[0].is_revoked = true;
        let (mut payload, mut expected) = (Vec::new(), Vec::new());
        encode_value(&tokens, &mut payload);
        assert_eq!(decode_value(&payload), Ok(tokens.clone()));
        encode_value(&("name", 2_u8, [7_u8; 32]), &mut expected);
        assert_eq!(decode_value(&expected), Ok(tokens[2].clone()));
    }
}
