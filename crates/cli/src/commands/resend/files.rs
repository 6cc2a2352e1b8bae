//! The CSV files that `resend` reads.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use bursa_client::{Currency, unescape_cell};
use bursa_payroll::RowId;
use bursa_protocol::{
    AccountGroup, AccountId, AccountKey, Amount, Asset, AssetId, DetailedTransfer, Details,
    FeeScale, LEG_COUNT_MAX, LegPosition, PostingSource, RecordKind, ShardId, TransactionPosting,
    Transfer, TransferId, get_asset, is_payroll_id, is_system_account, parse_account,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::assets::AssetIds;
use super::payroll_rows::{Declaration, Declarations};
use crate::commands::restore::get_kind_name;
use crate::context::Context;

#[derive(Deserialize)]
struct TransferRow {
    kind: Option<String>,
    /// Only an export of `restore` has `shard` and `event`.
    shard: Option<String>,
    event: Option<String>,
    is_payroll: Option<String>,
    batch: Option<String>,
    row_reference: Option<String>,
    id: String,
    from: String,
    to: String,
    amount: String,
    reference: Option<String>,
    refund_of: Option<TransferId>,
    leg_index: Option<u8>,
    leg_count: Option<u8>,
    code: Option<u16>,
    first_payer: Option<AccountId>,
    is_partial: Option<String>,
    is_capture: Option<String>,
    is_seizure: Option<String>,
}

#[derive(Default)]
pub struct ListedTransfers {
    pub transfers: Vec<DetailedTransfer>,
    /// The payer and the id of each split of which the files lack a leg. `transfers` has
    /// its other legs.
    pub incomplete_splits: BTreeSet<(AccountId, TransferId)>,
    /// The payer and the id of each payment that the files declare to be a capture.
    pub captures: BTreeSet<(AccountId, TransferId)>,
    pub declarations: Declarations,
}

/// The rows of one id: one for each source of each leg, or else one.
type TransferRows = Vec<(Transfer, Details)>;

/// The name of a cell's column, and its text.
type NamedCell<'a> = (&'a str, &'a str);

#[derive(Deserialize)]
struct AccountRow {
    external_id: String,
    account: String,
    /// The id that an earlier command has replaced with `account`.
    former_account: Option<String>,
    group: Option<String>,
    house_shard: Option<ShardId>,
    asset: Option<String>,
}

#[derive(Default)]
pub struct ListedAccounts {
    /// By former id. The ids of one account from before and after a recovery have the same key.
    pub keys: BTreeMap<AccountId, AccountKey>,
    /// By former id.
    pub asset_codes: BTreeMap<AccountId, String>,
    /// Those whose `former_account` has another asset id, so their asset was created again.
    pub renumbered_asset_accounts: BTreeSet<AccountId>,
}

const OPTIONAL_COLUMNS: [&str; 13] = [
    "kind",
    "reference",
    "refund_of",
    "leg_index",
    "leg_count",
    "is_payroll",
    "batch",
    "row_reference",
    "code",
    "first_payer",
    "is_partial",
    "is_capture",
    "is_seizure",
];

/// The `statement.csv` of the HTTP API has these, besides all that `resend` requires.
const STATEMENT_COLUMNS: [&str; 4] = ["kind", "height", "unix_ms", "balance"];

/// Returns each transfer once, in the order of the files and their rows. The credits of an export
/// come last: one without its debit was paid after every exported debit of its payer.
pub fn read_transfers(
    context: &Context,
    paths: &[PathBuf],
    asset_ids: &AssetIds,
    max_fee: Amount,
) -> anyhow::Result<ListedTransfers> {
    let (mut transfers, mut credits) = (Vec::new(), Vec::new());
    let (mut listed, assets) = (ListedTransfers::default(), context.client.get_assets());
    for path in paths {
        visit_rows(
            path,
            &["id", "from", "to", "amount"],
            &OPTIONAL_COLUMNS,
            |row: TransferRow, unterminated_cell| {
                let list = match row.kind.as_deref() {
                    None | Some("transfer") => &mut transfers,
                    Some("credit") => &mut credits,
                    Some(kind) if is_exported_kind(kind) => return Ok(()),
                    Some(kind) => {
                        anyhow::bail!("kind is {kind:?}, but must be transfer or an event's")
                    }
                };
                let id = TransferId::parse_str(&row.id)
                    .with_context(|| format!("id is {:?}", row.id))?;
                let accounts = [parse_cell("from", &row.from)?, parse_cell("to", &row.to)?];
                let (asset, [from, to]) = asset_ids.convert_row(accounts)?;
                let (amount, max_fee) = parse_amounts(&assets, asset, &row.amount, max_fee)?;
                let decimals = assets[usize::from(asset)].decimals;
                check_file_end(unterminated_cell.filter(|&cell| may_be_cut(cell, decimals)))?;
                ensure!(amount > 0, "amount must be greater than zero");
                ensure!(from != to, "from and to are the same account");
                ensure!(
                    row.leg_index.is_none() || !is_system_account(to),
                    "to is {:?}, but a leg cannot pay a system account",
                    row.to
                );
                let mut details = parse_details(&row)?;
                if let Some(declaration) = parse_declaration(&row, id, &details)? {
                    // A list that is made from a results file has a reference that no row has.
                    details.reference.take_if(|_| matches!(declaration, Declaration::Row(_)));
                    let known =
                        listed.declarations.entry((from, id)).or_insert(declaration.clone());
                    ensure!(
                        (*known == Declaration::Ordinary) == (declaration == Declaration::Ordinary),
                        "{id} is listed as a payroll row and as an ordinary transfer"
                    );
                    if *known == Declaration::UnidentifiedRow {
                        *known = declaration;
                    }
                }
                if parse_flag("is_capture", &row.is_capture)? {
                    ensure!(
                        details.refund_of.is_none()
                            && details.first_payer.is_none()
                            && !details.is_partial
                            && !details.is_seizure,
                        "a capture cannot have refund_of, first_payer, is_partial or is_seizure"
                    );
                    listed.captures.insert((from, id));
                }
                list.push((Transfer { id, from, to, amount, max_fee }, details));
                Ok(())
            },
        )?;
    }
    for rows in group_rows(transfers.into_iter().chain(credits))? {
        let (row, is_complete) = join_rows(rows);
        listed
            .incomplete_splits
            .extend((!is_complete).then_some((row.transfer.from, row.transfer.id)));
        listed.transfers.push(row);
    }
    Ok(listed)
}

/// Returns `amount` and `max_fee` in the asset `id`. `max_fee` is of the first asset, and
/// stands for the same fraction of another's ceiling.
fn parse_amounts(
    assets: &[Asset],
    id: AssetId,
    amount: &str,
    max_fee: Amount,
) -> anyhow::Result<(Amount, Amount)> {
    let &Asset { decimals, fee_ceiling, .. } = assets.get(usize::from(id)).with_context(|| {
        format!("from is of asset {id}, which is lost; create the lost assets again first")
    })?;
    let parsed = Currency { decimals }.parse_account_amount(amount);
    let scale = FeeScale { fee_ceiling, price_ceiling: assets[0].fee_ceiling };
    Ok((
        parsed.map_err(|error| anyhow::anyhow!("amount {amount:?} {error}"))?,
        scale.to_fee(max_fee),
    ))
}

impl TransferRow {
    fn is_exported(&self) -> bool {
        self.kind.is_some() && self.shard.is_some() && self.event.is_some()
    }

    /// Returns `None` if the row does not say. An export has the kind `transfer` for payroll rows too.
    fn parse_is_payroll(&self) -> anyhow::Result<Option<bool>> {
        let Some(cell) = &self.is_payroll else {
            let is_own_list = self.shard.is_none() && self.event.is_none();
            return Ok((is_own_list && self.kind.as_deref() == Some("transfer")).then_some(false));
        };
        parse_boolean("is_payroll", cell).map(Some)
    }
}

fn parse_flag(column: &str, cell: &Option<String>) -> anyhow::Result<bool> {
    cell.as_deref().map_or(Ok(false), |cell| parse_boolean(column, cell))
}

fn parse_boolean(column: &str, cell: &str) -> anyhow::Result<bool> {
    // A spreadsheet saves booleans in upper case.
    let value = cell.to_ascii_lowercase().parse();
    value.with_context(|| format!("{column} is {cell:?}, but must be true or false"))
}

/// Returns what `row` says about a payroll id.
fn parse_declaration(
    row: &TransferRow,
    id: TransferId,
    details: &Details,
) -> anyhow::Result<Option<Declaration>> {
    let (Some(batch), Some(reference)) = (&row.batch, &row.row_reference) else {
        ensure!(
            !is_payroll_id(id) || row.batch.is_none() && row.row_reference.is_none(),
            "a payroll row needs both batch and row_reference"
        );
        return Ok(match row.parse_is_payroll()?.filter(|_| is_payroll_id(id)) {
            Some(true) => Some(Declaration::UnidentifiedRow),
            Some(false) => Some(Declaration::Ordinary),
            None => None,
        });
    };
    ensure!(
        details.refund_of.is_none() && details.leg.is_none(),
        "a payroll row cannot have refund_of or leg_index"
    );
    let row_id = RowId::parse(id, batch, reference).with_context(|| {
        format!("id {id} does not belong to row_reference {reference:?} of batch {batch:?}")
    })?;
    Ok(Some(Declaration::Row(row_id)))
}

fn is_exported_kind(name: &str) -> bool {
    (0..).map_while(RecordKind::from_code).any(|kind| get_kind_name(kind) == name)
}

fn parse_details(row: &TransferRow) -> anyhow::Result<Details> {
    // Only an export is escaped for spreadsheets.
    let parse_reference =
        |cell| if row.is_exported() { unescape_cell(cell) } else { cell.into() }.parse();
    let reference = row.reference.as_deref().map(parse_reference).transpose()?;
    let leg = match (row.leg_index, row.leg_count) {
        (None, None) => None,
        (Some(index), Some(count)) if index < count && usize::from(count) <= LEG_COUNT_MAX => {
            Some(LegPosition { index, count })
        }
        _ => anyhow::bail!("a leg needs leg_index < leg_count <= {LEG_COUNT_MAX}"),
    };
    ensure!(leg.is_none() || row.refund_of.is_none(), "a leg cannot have refund_of");
    let is_partial = parse_flag("is_partial", &row.is_partial)?;
    let TransferRow { refund_of, code, first_payer, .. } = *row;
    ensure!(
        leg.is_some() || first_payer.is_none() && !is_partial,
        "first_payer and is_partial need leg_index"
    );
    let is_seizure = parse_flag("is_seizure", &row.is_seizure)?;
    ensure!(
        !is_seizure || leg.is_none() && refund_of.is_none(),
        "a seizure cannot have leg_index or refund_of"
    );
    Ok(Details {
        reference,
        refund_of,
        leg,
        code,
        first_payer,
        is_partial,
        is_seizure,
        ..Details::NONE
    })
}

/// Groups `rows` by first payer and id, in order of appearance and without repetitions.
fn group_rows(
    rows: impl Iterator<Item = (Transfer, Details)>,
) -> anyhow::Result<Vec<TransferRows>> {
    let (mut indexes, mut groups) = (HashMap::new(), Vec::<TransferRows>::new());
    for row @ (Transfer { id, from, .. }, details) in rows {
        let index = *indexes.entry((details.get_id_owner(from), id)).or_insert(groups.len());
        let Some(group) = groups.get_mut(index) else {
            groups.push(vec![row]);
            continue;
        };
        let is_other_leg = |(other_transfer, other): &(Transfer, Details)| {
            let is_other_source = (other.is_partial || details.is_partial)
                && other_transfer.to == row.0.to
                && other_transfer.from != from;
            other.get_memo() == details.get_memo()
                && other.leg.zip(details.leg).is_some_and(|(left, right)| {
                    left.count == right.count && (left.index != right.index || is_other_source)
                })
        };
        if !group.contains(&row) {
            ensure!(
                group.iter().all(is_other_leg),
                "two rows give transfer {id} of account {from} another payee or amount, or other details"
            );
            group.push(row);
        }
    }
    Ok(groups)
}

/// Also returns whether the transfer has every leg, and the last source of each.
fn join_rows(mut rows: TransferRows) -> (DetailedTransfer, bool) {
    let (first @ Transfer { id, from, max_fee, .. }, details) = rows[0];
    let Some(leg) = details.leg else {
        let mut transfer = DetailedTransfer::from(first).with_refund_of(details.refund_of);
        transfer.details.is_seizure = details.is_seizure;
        return (transfer.with_memo(details.get_memo()), true);
    };
    rows.sort_by_key(|(_, details)| (details.leg.map(|leg| leg.index), !details.is_partial));
    let join_sources = |rows: &[(Transfer, Details)]| {
        let create_source = |(row, _): &(Transfer, Details)| PostingSource {
            account: row.from,
            max: (rows.len() > 1).then_some(row.amount),
        };
        let amount = rows.iter().map(|(row, _)| row.amount).fold(0, Amount::saturating_add);
        let sources = rows.iter().map(create_source).collect();
        TransactionPosting { sources, to: rows[0].0.to, amount }
    };
    let legs = rows.chunk_by(|left, right| left.1.leg == right.1.leg);
    let complete_legs = legs.clone().filter(|rows| rows.iter().any(|(_, it)| !it.is_partial));
    let is_complete = complete_legs.count() == usize::from(leg.count);
    let mut postings = Vec::from_iter(legs.map(join_sources));
    // The id is scoped to the first source, also if that paid nothing.
    let (first_payer, sources) = (details.get_id_owner(from), &mut postings[0].sources);
    match sources.iter().position(|source| source.account == first_payer) {
        Some(position) => sources[..=position].rotate_right(1),
        None => sources.insert(0, PostingSource { account: first_payer, max: Some(0) }),
    }
    let transaction = DetailedTransfer::from_postings(id, &postings, max_fee);
    (transaction.expect("each row is a source").with_memo(details.get_memo()), is_complete)
}

pub fn read_accounts(path: &Path) -> anyhow::Result<ListedAccounts> {
    let (mut listed, mut seen_keys) = (ListedAccounts::default(), HashSet::new());
    let optional_columns = ["group", "house_shard", "asset", "former_account"];
    visit_rows(
        path,
        &["external_id", "account"],
        &optional_columns,
        |row: AccountRow, unterminated_cell| {
            check_file_end(unterminated_cell)?;
            let mut ids = vec![parse_cell("account", &row.account)?];
            ids.extend(row.former_account.map(|it| parse_cell("former_account", &it)).transpose()?);
            ensure!(
                row.group.is_none() || row.house_shard.is_none(),
                "it has group and house_shard"
            );
            let group =
                row.group.map(|name| AccountGroup::Named(unescape_cell(&name).into_owned()));
            let group = group.or(row.house_shard.map(AccountGroup::House));
            let key =
                AccountKey { group, external_id: unescape_cell(&row.external_id).into_owned() }
                    .normalize();
            // A missing column group would otherwise merge the accounts of several customers.
            ensure!(
                seen_keys.insert(key.clone()) || ids.iter().any(|id| listed.keys.contains_key(id)),
                "an earlier row pairs external_id {:?} with another account; if this one has replaced \
             it, name it in the column former_account",
                key.external_id
            );
            if ids.iter().any(|&id| get_asset(id) != get_asset(ids[0])) {
                listed.renumbered_asset_accounts.insert(ids[0]);
            }
            for id in ids {
                ensure!(
                    *listed.keys.entry(id).or_insert(key.clone()) == key,
                    "an earlier row pairs account {id} with another external_id or group"
                );
                if let Some(code) = row.asset.as_deref().map(str::to_ascii_uppercase) {
                    ensure!(
                        *listed.asset_codes.entry(id).or_insert(code.clone()) == code,
                        "an earlier row pairs account {id} with another asset than {code:?}"
                    );
                }
            }
            Ok(())
        },
    )?;
    Ok(listed)
}

fn parse_cell(column: &str, text: &str) -> anyhow::Result<AccountId> {
    parse_account(text).with_context(|| {
        format!("{column} is {text:?}, but must be an account id, issuer or fees:SHARD")
    })
}

fn normalize_header(name: &str) -> String {
    name.chars().filter(|it| it.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

/// Whether a cell of a transfer can be the start of another valid one.
fn may_be_cut((column, text): NamedCell, decimals: u8) -> bool {
    match column {
        "amount" => text.split_once('.').is_none_or(|(_, it)| it.len() < decimals.into()),
        "from" | "to" | "first_payer" | "reference" | "code" | "leg_index" | "leg_count" => {
            !text.is_empty()
        }
        _ => false,
    }
}

fn check_file_end(unterminated_cell: Option<NamedCell>) -> anyhow::Result<()> {
    let Some((column, _)) = unterminated_cell else { return Ok(()) };
    anyhow::bail!(
        "{column} ends the file without a line break, so it may be cut off; if it is complete, add \
         a line break at the end of the file"
    )
}

/// `visit` also gets the cell that ends the file without a line break, if its column is read.
fn visit_rows<T: DeserializeOwned>(
    path: &Path,
    required_columns: &[&str],
    optional_columns: &[&str],
    mut visit: impl FnMut(T, Option<NamedCell>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut read = || {
        let bytes = std::fs::read(path)?;
        let mut reader = csv::Reader::from_reader(&bytes[..]);
        let header = reader.headers()?.clone();
        let has_column = |column: &&str| header.iter().any(|it| it == *column);
        for column in required_columns {
            ensure!(has_column(column), "the header has no column {column:?}");
        }
        // Other columns are ignored, but a misspelled one would drop a part of each transfer.
        for column in optional_columns.iter().filter(|column| !has_column(column)) {
            let is_misspelled = |name: &&str| normalize_header(name) == normalize_header(column);
            if let Some(name) = header.iter().find(is_misspelled) {
                anyhow::bail!(
                    "the header has column {name:?}; rename it to {column:?}, or remove it"
                );
            }
        }
        ensure!(
            !STATEMENT_COLUMNS.iter().all(has_column),
            "it is a statement, whose amounts are in minor units, but amount must be in major units"
        );
        let unterminated_column = header.iter().next_back().filter(|column| {
            !matches!(bytes.last(), Some(b'\n' | b'\r'))
                && (required_columns.contains(column) || optional_columns.contains(column))
        });
        let mut records = reader.records().peekable();
        while let Some(record) = records.next().transpose()? {
            let line = record.position().map_or(0, csv::Position::line);
            let column = unterminated_column.filter(|_| records.peek().is_none());
            visit(record.deserialize(Some(&header))?, column.zip(record.iter().next_back()))
                .with_context(|| format!("line {line}"))?;
        }
        Ok(())
    };
    read().with_context(|| format!("nothing was sent, because of {}", path.display()))
}
