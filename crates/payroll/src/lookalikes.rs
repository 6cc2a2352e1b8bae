//! Finds accounts whose external id a spreadsheet or an editor turns into another one.

use bursa_client::{Client, ClientError};
use bursa_protocol::{AccountId, EXTERNAL_ID_BYTES_MAX, IdPadding};
use unicode_normalization::UnicodeNormalization;

use crate::payroll::LOOKUP_ROW_COUNT;
use crate::spreadsheet::trim_cell;
use crate::{AccountRow, Problem};

/// Returns the index of each of `external_ids` that could be a rewritten form of another
/// account's id, with that id.
pub async fn find_lookalikes(
    client: &Client,
    external_ids: &[&str],
) -> Result<Vec<(usize, String)>, ClientError> {
    let has_numbers = external_ids.iter().any(|id| is_digits(trim_cell(id)));
    let paddings = if has_numbers { client.get_id_paddings().await? } else { Vec::new() };
    let mut candidates = Vec::new();
    for (index, id) in external_ids.iter().enumerate() {
        let originals = list_originals(id, &paddings).into_iter();
        let originals =
            originals.filter(|other| other != id && other.len() <= EXTERNAL_ID_BYTES_MAX);
        candidates.extend(originals.map(|other| (index, other)));
    }
    let mut found = Vec::new();
    for candidates in candidates.chunks(LOOKUP_ROW_COUNT) {
        let accounts = client
            .resolve_external_ids(candidates.iter().map(|(_, id)| id.clone()).collect())
            .await?;
        found.extend(
            candidates
                .iter()
                .zip(accounts)
                .filter_map(|(candidate, account)| account.map(|_| candidate.clone())),
        );
    }
    found.dedup_by_key(|(index, _)| *index);
    Ok(found)
}

/// Returns the index of each of `cells` that names an account with its white space, or with that of
/// one end. Each comes with that external id and its account.
pub async fn find_padded_accounts<'a>(
    client: &Client,
    cells: impl Iterator<Item = (usize, &'a str)>,
) -> Result<Vec<(usize, &'a str, AccountId)>, ClientError> {
    let mut candidates = Vec::new();
    for (index, cell) in cells {
        let ids = [cell, cell.trim_start(), cell.trim_end()].into_iter();
        let ids = ids.filter(|id| *id != trim_cell(cell) && id.len() <= EXTERNAL_ID_BYTES_MAX);
        candidates.extend(ids.map(|id| (index, id)));
    }
    candidates.dedup();
    let mut found = Vec::new();
    for candidates in candidates.chunks(LOOKUP_ROW_COUNT) {
        let ids = candidates.iter().map(|&(_, id)| id.into()).collect();
        let accounts = candidates.iter().zip(client.resolve_external_ids(ids).await?);
        found.extend(accounts.filter_map(|(&(index, id), account)| Some((index, id, account?))));
    }
    found.dedup_by_key(|(index, ..)| *index);
    Ok(found)
}

/// Whether another account's id could have been rewritten to `id`.
pub fn could_have_lookalike(id: &str) -> bool {
    is_digits(id) || !list_originals(id, &[]).is_empty()
}

/// Reports each row that would create a second account for what looks like an existing one.
pub async fn check_new_accounts(
    client: &Client,
    rows: &[AccountRow],
) -> Result<Vec<Problem>, ClientError> {
    let external_ids = Vec::from_iter(rows.iter().map(|row| &row.external_id[..]));
    let mut problems = Vec::new();
    let mut lookalikes = find_lookalikes(client, &external_ids).await?;
    let cells = rows.iter().enumerate();
    let cells = cells.filter_map(|(index, row)| Some((index, row.padded_id.as_deref()?)));
    let padded_accounts = find_padded_accounts(client, cells).await?;
    lookalikes.extend(padded_accounts.into_iter().map(|(index, id, _)| (index, id.into())));
    lookalikes.sort_unstable();
    for lookalikes in lookalikes.chunks(LOOKUP_ROW_COUNT) {
        let own_ids = lookalikes.iter().map(|&(index, _)| external_ids[index].into()).collect();
        let accounts = client.resolve_external_ids(own_ids).await?;
        for ((index, other), _) in lookalikes.iter().zip(accounts).filter(|(_, own)| own.is_none())
        {
            let cause = format!(
                "may be a rewritten form of the existing {other:?}; if it is meant, pass it as an argument"
            );
            problems.push(Problem::for_cell(
                rows[*index].line,
                "external_id",
                external_ids[*index],
                cause,
            ));
        }
    }
    Ok(problems)
}

/// Returns the texts that may have been rewritten to `id`.
fn list_originals(id: &str, paddings: &[IdPadding]) -> Vec<String> {
    let id = trim_cell(id);
    if !id.is_ascii() {
        vec![id.nfc().collect(), id.nfd().collect()]
    } else if is_digits(id) && (id == "0" || !id.starts_with('0')) {
        let padded_ids = paddings.iter().filter_map(|padding| padding.pad_number(id));
        padded_ids.chain([format!("{id}.0"), format!("{id}.00")]).collect()
    } else if id
        .split_once('.')
        .is_some_and(|(integer, fraction)| is_digits(integer) && is_digits(fraction))
    {
        vec![format!("{id}0"), format!("{id}00")]
    } else {
        Vec::new()
    }
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
