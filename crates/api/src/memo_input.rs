//! The `reference`, the `code` and the `legs` that requests of several kinds have.

use std::fmt::Display;

use bursa_protocol::{LEG_COUNT_MAX, Leg, Memo};
use serde::Deserialize;

use crate::Problem;
use crate::account_input::AccountField;
use crate::json::{AmountInput, Batch, Object};
use crate::routes::validate_ordinary_account;

pub(crate) type LegsInput = Batch<Object<LegInput>, LEG_COUNT_MAX>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LegInput {
    to: AccountField,
    amount: AmountInput,
}

/// `prefix` precedes the name of a field, as `holds[3].` does.
pub(crate) fn validate_memo(
    prefix: impl Display,
    reference: Option<&str>,
    code: Option<u16>,
) -> Result<Memo, Problem> {
    // Many forms send an empty string for a field that was left blank.
    let reference = reference.filter(|text| !text.is_empty()).map(str::parse).transpose();
    let reference =
        reference.map_err(|error| Problem::invalid(format_args!("{prefix}reference"), error))?;
    Ok(Memo { reference, code })
}

/// Returns at least one leg.
pub(crate) fn validate_legs(prefix: impl Display, legs: &LegsInput) -> Result<Vec<Leg>, Problem> {
    if legs.0.is_empty() {
        return Err(Problem::invalid(format_args!("{prefix}legs"), "must have at least one leg"));
    }
    let validate_leg = |(index, Object(leg)): (usize, &Object<LegInput>)| {
        let to = validate_ordinary_account(format_args!("{prefix}legs[{index}].to"), leg.to.0)?;
        Ok(Leg { to, amount: leg.amount.0 })
    };
    legs.0.iter().enumerate().map(validate_leg).collect()
}
