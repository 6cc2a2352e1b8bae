//! Asks the ledger whether the payee that ends a file without a line break is complete.
//!
//! Many spreadsheet programs omit the last line break, and no total covers a payee. A cut can have
//! changed the payee only if the id of another account starts with it.

use bursa_client::{Client, ClientError};
use bursa_protocol::{ACCOUNT_PAGE_LENGTH_MAX, Account, AccountId, AssetId, ShardId, get_asset};
use futures::{StreamExt, TryStreamExt, stream};

use crate::payroll::CONCURRENT_LOOKUP_COUNT;
use crate::spreadsheet::normalize_external_id;
use crate::{Payee, PayrollFile, Problem};

/// No index finds ids by prefix, so the search reads every account of the asset, up to about this many.
const SEARCHED_ACCOUNT_COUNT_MAX: u64 = 1 << 21;

/// Returns [`PayrollFile::unterminated_payee`] with the reason for the doubt, unless it is the start
/// of at most one account's id in the asset of `payer`.
pub async fn check_last_payee(
    client: &Client,
    payer: AccountId,
    file: &PayrollFile,
) -> Option<Problem> {
    let mut problem = file.unterminated_payee.clone()?;
    let prefix = IdPrefix::new(&file.rows.last()?.payee);
    let reason = match find_matches(client, get_asset(payer), &prefix).await {
        Ok(Some(matches)) if matches.len() <= 1 => return None,
        Ok(Some(matches)) => {
            let [first, second] = [0, 1].map(|index| prefix.describe_account(&matches[index]));
            format!("both {first} and {second} start with it")
        }
        Ok(None) => "the ledger has too many accounts to search for a longer id".into(),
        Err(error) => format!("the search for a longer id failed: {error}"),
    };
    problem.message += &format!(" ({reason})");
    Some(problem)
}

enum IdPrefix<'a> {
    /// The digits after any leading zeros, and the row's external id, if it has one.
    Account(String, Option<&'a str>),
    ExternalId(&'a str),
}

impl<'a> IdPrefix<'a> {
    fn new(payee: &'a Payee) -> Self {
        match payee {
            Payee::Account(id) | Payee::Both(id, _) => Self::Account(
                id.to_string().trim_start_matches('0').into(),
                payee.get_external_id(),
            ),
            Payee::ExternalId(id) => Self::ExternalId(id),
        }
    }

    /// An equal external id in another group matches too, since the cut may have removed its account.
    fn matches(&self, account: &Account) -> bool {
        match self {
            Self::Account(digits, external_id) => {
                account.id.to_string().starts_with(digits)
                    && external_id.is_none_or(|id| Self::has_external_id(account, |it| it == id))
            }
            Self::ExternalId(prefix) => Self::has_external_id(account, |id| id.starts_with(prefix)),
        }
    }

    fn has_external_id(account: &Account, is_match: impl Fn(&str) -> bool) -> bool {
        let id = account.external_id.as_deref();
        id.is_some_and(|id| is_match(id) || is_match(normalize_external_id(id)))
    }

    fn describe_account(&self, account: &Account) -> String {
        match (self, &account.external_id) {
            (Self::ExternalId(_), Some(id)) => format!("{id:?} of account {}", account.id),
            _ => format!("account {}", account.id),
        }
    }
}

/// Returns at least two matches if there are as many, or `None` if a shard has too many accounts.
async fn find_matches(
    client: &Client,
    asset: AssetId,
    prefix: &IdPrefix<'_>,
) -> Result<Option<Vec<Account>>, ClientError> {
    let shard_count = client.get_shard_count();
    let count_max = SEARCHED_ACCOUNT_COUNT_MAX / u64::from(shard_count);
    let search_shard = async |shard: ShardId| {
        let read_page = |start, limit| client.get_account_page(shard, asset, start, limit);
        if !read_page(count_max, 1).await?.accounts.is_empty() {
            return Ok::<_, ClientError>(None);
        }
        let mut matches = Vec::new();
        for start in (0..).step_by(ACCOUNT_PAGE_LENGTH_MAX as usize) {
            let accounts = read_page(start, ACCOUNT_PAGE_LENGTH_MAX).await?.accounts;
            let is_last_page = accounts.len() < ACCOUNT_PAGE_LENGTH_MAX as usize;
            matches.extend(accounts.into_iter().filter(|account| prefix.matches(account)).take(2));
            if is_last_page {
                break;
            }
        }
        Ok(Some(matches))
    };
    let searches = stream::iter(0..shard_count).map(&search_shard);
    let mut searches = searches.buffered(CONCURRENT_LOOKUP_COUNT);
    let mut matches = Vec::new();
    while let Some(shard_matches) = searches.try_next().await? {
        let Some(shard_matches) = shard_matches else { return Ok(None) };
        matches.extend(shard_matches);
    }
    Ok(Some(matches))
}
