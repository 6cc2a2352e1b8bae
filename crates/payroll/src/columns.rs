//! The columns of a payroll file, and the headers that a user gives them.

use std::str::FromStr;

use crate::sheet::{Column, ColumnKind};

pub const REFERENCE: &str = "reference";
pub const ACCOUNT: &str = "account";
pub const EXTERNAL_ID: &str = "external_id";
pub const AMOUNT: &str = "amount";

pub const AMOUNT_WORDS: [&str; 7] =
    ["net", "amount", "payout", "payment", "pay", "salary", "total"];

const COLUMNS: [Column; 4] = [
    Column::new(REFERENCE, ColumnKind::Reference).with_hints(&[
        "reference",
        "ref",
        "employee",
        "emp",
        "staff",
        "no",
        "number",
        "id",
    ]),
    Column::new(ACCOUNT, ColumnKind::Account).with_hints(&["account", "acct"]),
    Column::new(EXTERNAL_ID, ColumnKind::Account)
        .with_hints(&["payee", "wallet", "employee", "emp", "staff", "email", "id"]),
    Column::new(AMOUNT, ColumnKind::Amount).with_hints(&AMOUNT_WORDS),
];

/// The header under which a file has one of the columns, written as `amount=Net Pay`. With an empty
/// header, the column is not read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ColumnHeader {
    column: &'static str,
    header: String,
}

impl FromStr for ColumnHeader {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let names = COLUMNS.map(|column| column.name);
        let (name, header) = text.split_once('=').unwrap_or_default();
        let Some(column) = names.into_iter().find(|other| other.eq_ignore_ascii_case(name.trim()))
        else {
            return Err(format!(
                "expected COLUMN=HEADER, where COLUMN is one of {}",
                names.join(", ")
            ));
        };
        Ok(Self { column, header: header.trim().into() })
    }
}

/// Returns the columns to read, or the reason why `headers` cannot describe a file.
pub fn create_columns(headers: &[ColumnHeader]) -> Result<Vec<Column<'_>>, String> {
    let mut columns = Vec::from(COLUMNS);
    for column in &mut columns {
        let mut matches = headers.iter().filter(|header| header.column == column.name);
        column.header = matches.next().map(|header| &header.header[..]);
        if matches.next().is_some() {
            return Err(format!("--column {} is given twice", column.name));
        }
    }
    columns.retain(|column| column.header != Some(""));
    if let Some(missing) =
        COLUMNS.iter().find(|it| columns.iter().all(|column| column.kind != it.kind))
    {
        return Err(format!("--column {} needs a header", missing.name));
    }
    // One column may be both the reference and the payee.
    let (amount, identifiers) = columns.split_last().expect("the amount is the last column");
    let is_amount =
        |column: &&Column| column.get_normalized_header() == amount.get_normalized_header();
    match identifiers.iter().find(is_amount) {
        Some(column) => Err(format!("--column gives {} and amount the same header", column.name)),
        None => Ok(columns),
    }
}
