//! The rows of a draft, and their form on the payer's shard.

use bursa_client::ClientError;
use bursa_protocol::wire::{encode_value, take_value};
use bursa_protocol::{
    AccountId, Amount, DraftPage, EXTERNAL_ID_BYTES_MAX, RowTotal, SUPPLY_MAX, is_system_account,
};
use compact_str::CompactString;

use crate::reference::create_row_key;
use crate::spreadsheet::trim_cell;
use crate::{Payee, Row};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DraftRow {
    /// The caller's key for the row, which is unique in the batch.
    pub reference: CompactString,
    pub payee: Payee,
    pub amount: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("rows[{index}].{field} {cause}")]
pub struct InvalidRow {
    pub index: usize,
    pub field: &'static str,
    pub cause: String,
}

/// The reference, the account, the external id and the amount. Shards store this encoding, so it
/// never changes.
type EncodedRow<'a> = (&'a str, Option<AccountId>, Option<&'a str>, Amount);

impl DraftRow {
    pub(super) fn into_row(self, line: u64) -> Row {
        Row { line, reference: self.reference, payee: self.payee, amount: self.amount }
    }

    /// A reference follows the rules of a file, so that the row has the same id in both.
    fn validate(&self) -> Result<(), (&'static str, String)> {
        if trim_cell(&self.reference) != self.reference {
            return Err(("reference", "starts or ends with white space".into()));
        }
        create_row_key(&self.reference).map_err(|cause| ("reference", cause.into()))?;
        let is_valid_id = |id: &str| (1..=EXTERNAL_ID_BYTES_MAX).contains(&id.len());
        if self.payee.get_account().is_some_and(is_system_account) {
            Err(("account", "is a system account".into()))
        } else if !self.payee.get_external_id().is_none_or(is_valid_id) {
            Err(("external_id", format!("must have 1 to {EXTERNAL_ID_BYTES_MAX} bytes")))
        } else if !(1..=SUPPLY_MAX).contains(&self.amount) {
            Err(("amount", format!("is {}, but must be from 1 to {SUPPLY_MAX}", self.amount)))
        } else {
            Ok(())
        }
    }
}

impl From<Row> for DraftRow {
    fn from(Row { reference, payee, amount, .. }: Row) -> Self {
        Self { reference, payee, amount }
    }
}

pub fn encode_page(rows: &[DraftRow]) -> Result<DraftPage, InvalidRow> {
    let (mut output, mut total) = (Vec::new(), RowTotal::default());
    for (index, row) in rows.iter().enumerate() {
        row.validate().map_err(|(field, cause)| InvalidRow { index, field, cause })?;
        let encoded: EncodedRow =
            (&row.reference, row.payee.get_account(), row.payee.get_external_id(), row.amount);
        encode_value(&encoded, &mut output);
        total.add_row(row.amount);
    }
    Ok(DraftPage { total, rows: output.into_boxed_slice().into() })
}

pub fn decode_page(page: &DraftPage) -> Result<Vec<DraftRow>, ClientError> {
    let create_error = |cause| ClientError::Protocol(format!("a page of the draft: {cause}"));
    let mut input = &page.rows[..];
    let decode_row = |_| {
        let (reference, account, external_id, amount): EncodedRow =
            take_value(&mut input).map_err(|error| create_error(error.to_string()))?;
        let payee = Payee::from_fields(account, external_id.map(Into::into));
        let payee = payee.ok_or_else(|| create_error("a row has no payee".into()))?;
        Ok(DraftRow { reference: reference.into(), payee, amount })
    };
    (0..page.total.row_count).map(decode_row).collect()
}
