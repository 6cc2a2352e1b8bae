//! Finds accounts whose external id a spreadsheet or an editor turns into another one.

use bursa_client::{Client, ClientError};
use bursa_protocol::{
    AccountId, BATCH_LENGTH_MAX, EXTERNAL_ID_BYTES_MAX, IdPadding, count_padding_bytes,
};
use unicode_normalization::UnicodeNormalization;

use crate::payroll::LOOKUP_ROW_COUNT;
use crate::spreadsheet::{
    count_rounded_digits, normalize_external_id, strip_leading_escape, trim_cell,
};
use crate::{AccountRow, Problem};

/// Returns the index of each of `external_ids` that could be a rewritten form of another
/// account's id, with that id.
pub async fn find_lookalikes(
    client: &Client,
    external_ids: &[&str],
) -> Result<Vec<(usize, String)>, ClientError> {
    let has_numbers = external_ids.iter().any(|id| is_digits(trim_cell(id)));
    let paddings = if has_numbers { client.get_id_paddings().await? } else { Vec::new() };
    // An id can have a thousand candidates, so only those of one lookup exist at a time.
    let chunk_length = external_ids.len().clamp(BATCH_LENGTH_MAX, LOOKUP_ROW_COUNT);
    let mut remaining = external_ids.iter().enumerate().flat_map(|(index, id)| {
        let originals = list_originals(id, &paddings).into_iter();
        let originals =
            originals.filter(move |other| other != id && other.len() <= EXTERNAL_ID_BYTES_MAX);
        originals.map(move |other| (index, other))
    });
    let mut found = Vec::new();
    loop {
        let candidates = Vec::from_iter(remaining.by_ref().take(chunk_length));
        if candidates.is_empty() {
            return Ok(found);
        }
        let ids = candidates.iter().map(|(_, id)| id.clone()).collect();
        let accounts = candidates.into_iter().zip(client.resolve_external_ids(ids).await?);
        found.extend(accounts.filter_map(|(candidate, account)| account.map(|_| candidate)));
        found.dedup_by_key(|(index, _)| *index);
    }
}

/// Returns the accounts that `cells` name with their apostrophe or any part of their white space.
/// Each comes with its cell's index and its external id, in the order of `cells`.
pub async fn find_padded_accounts<'a>(
    client: &Client,
    cells: impl Iterator<Item = (usize, &'a str)> + Clone,
) -> Result<Vec<(usize, &'a str, AccountId)>, ClientError> {
    // Trying every trim takes the product of the two sides, but asking for those in use needs every shard.
    let has_many_trims = |text| {
        let (leading_bytes, trailing_bytes) = count_padding_bytes(text);
        leading_bytes * trailing_bytes > leading_bytes + trailing_bytes
    };
    let paddings = match cells.clone().flat_map(|(_, cell)| list_texts(cell)).any(has_many_trims) {
        true => Some(list_whitespace_paddings(&client.get_id_paddings().await?)),
        false => None,
    };
    let mut remaining = cells.flat_map(|(index, cell)| {
        list_readings(cell, paddings.as_deref()).into_iter().map(move |id| (index, id))
    });
    let mut found = Vec::new();
    loop {
        let candidates = Vec::from_iter(remaining.by_ref().take(LOOKUP_ROW_COUNT));
        if candidates.is_empty() {
            return Ok(found);
        }
        let ids = candidates.iter().map(|&(_, id)| id.into()).collect();
        let accounts = candidates.iter().zip(client.resolve_external_ids(ids).await?);
        found.extend(accounts.filter_map(|(&(index, id), account)| Some((index, id, account?))));
    }
}

/// Whether `cell` has `id` with all of its white space or none, and with its apostrophe or without.
pub fn is_exact_reading(cell: &str, id: &str) -> bool {
    [cell, trim_cell(cell)].into_iter().any(|text| id == text || id == strip_leading_escape(text))
}

/// Returns the leading and trailing bytes of padding that an account's id can have.
fn list_whitespace_paddings(paddings: &[IdPadding]) -> Vec<(usize, usize)> {
    let lengths = paddings.iter().filter_map(|padding| match *padding {
        IdPadding::Whitespace { leading_bytes, trailing_bytes } => {
            Some((leading_bytes.into(), trailing_bytes.into()))
        }
        IdPadding::Number { .. } => None,
    });
    lengths.chain([(0, 0)]).collect()
}

/// Returns `cell` with its apostrophe and without.
fn list_texts(cell: &str) -> [&str; 2] {
    [cell, strip_leading_escape(&cell[count_padding_bytes(cell).0..])]
}

/// Returns the external ids that `cell` could name, other than its normalized one. They have one of
/// `paddings`, if those are known.
fn list_readings<'a>(cell: &'a str, paddings: Option<&[(usize, usize)]>) -> Vec<&'a str> {
    let mut ids = list_texts(cell).map(|text| list_partial_trims(text, paddings)).concat();
    let normalized_id = normalize_external_id(cell);
    ids.retain(|id| *id != normalized_id);
    ids.sort_unstable();
    ids.dedup();
    ids
}

/// Returns `text` with each part of its white space that fits into an external id.
fn list_partial_trims<'a>(text: &'a str, paddings: Option<&[(usize, usize)]>) -> Vec<&'a str> {
    let (leading_bytes, trailing_bytes) = count_padding_bytes(text);
    let get_trim = |(leading, trailing): (usize, usize)| {
        let start = leading_bytes.checked_sub(leading)?;
        let id = text.get(start..text.len() - trailing_bytes + trailing)?;
        (id.len() <= EXTERNAL_ID_BYTES_MAX).then_some(id)
    };
    let list_lengths = |bytes: usize| 0..=bytes.min(EXTERNAL_ID_BYTES_MAX);
    match paddings {
        Some(paddings) => paddings.iter().copied().filter_map(get_trim).collect(),
        None => list_lengths(leading_bytes)
            .flat_map(|leading| list_lengths(trailing_bytes).map(move |it| (leading, it)))
            .filter_map(get_trim)
            .collect(),
    }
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
    let cells = cells.filter_map(|(index, row)| Some((index, row.exact_cell.as_deref()?)));
    let padded_accounts = find_padded_accounts(client, cells).await?;
    lookalikes.extend(padded_accounts.into_iter().map(|(index, id, _)| (index, id.into())));
    lookalikes.sort_unstable();
    lookalikes.dedup_by_key(|(index, _)| *index);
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
        let numbers = list_unrounded_numbers(id);
        let pad_number = |number| paddings.iter().filter_map(move |it| it.pad_number(number));
        let padded_ids = numbers.iter().map(String::as_str).chain([id]).flat_map(pad_number);
        let decimal_ids = [format!("{id}.0"), format!("{id}.00")];
        padded_ids.chain(numbers.iter().cloned()).chain(decimal_ids).collect()
    } else if id
        .split_once('.')
        .is_some_and(|(integer, fraction)| is_digits(integer) && is_digits(fraction))
    {
        vec![format!("{id}0"), format!("{id}00")]
    } else {
        Vec::new()
    }
}

/// Returns the other numbers of 16 digits that give `id` when truncated or rounded to 15.
fn list_unrounded_numbers(id: &str) -> Vec<String> {
    let Some(number) = id.parse::<u64>().ok().filter(|_| count_rounded_digits(id) == 1) else {
        return Vec::new();
    };
    (number - 5..number + 10).filter(|&other| other != number).map(|it| it.to_string()).collect()
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
