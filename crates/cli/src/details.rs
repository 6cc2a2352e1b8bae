//! The memo, `refund_of` and leg of a record, in arguments, JSON and tables.

use bursa_protocol::{Details, Memo, Reference};
use serde_json::{Value, json};

pub const DETAIL_COLUMNS: [&str; 3] = ["refund_of", "leg_index", "reference"];

#[derive(Clone, Copy, clap::Args)]
pub struct MemoArguments {
    /// Up to 64 bytes of text, shown on both statements
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    reference: Option<Reference>,
    /// A category from 0 to 65535, shown on both statements
    #[arg(long, value_name = "NUMBER")]
    code: Option<u16>,
}

impl From<MemoArguments> for Memo {
    fn from(MemoArguments { reference, code }: MemoArguments) -> Self {
        Self { reference, code }
    }
}

/// Adds the fields that the HTTP API has.
pub fn add_details(json: &mut Value, details: &Details) {
    if let Some(reference) = details.reference {
        json["reference"] = json!(reference.as_str());
    }
    if let Some(code) = details.code {
        json["code"] = json!(code);
    }
    if let Some(account) = details.first_payer {
        json["first_payer"] = json!(account);
    }
    if details.is_partial {
        json["is_partial"] = json!(true);
    }
    if details.is_seizure {
        json["is_seizure"] = json!(true);
    }
    if let Some(id) = details.refund_of {
        json["refund_of"] = json!(id);
    }
    if let Some(leg) = details.leg {
        (json["leg_index"], json["leg_count"]) = (json!(leg.index), json!(leg.count));
    }
}

/// Returns the cells of [`DETAIL_COLUMNS`], not yet escaped. The reference
/// is last, so that a change of its text direction cannot reorder other cells.
pub fn format_details(details: &Details) -> [String; DETAIL_COLUMNS.len()] {
    [
        details.refund_of.map_or_else(String::new, |id| id.to_string()),
        details.leg.map_or_else(String::new, |leg| leg.index.to_string()),
        details.reference.map_or_else(String::new, |reference| reference.as_str().into()),
    ]
}
