//! The body of `POST /v1/transfers`: plain transfers, references, refunds and splits.

use std::borrow::Cow;

use bursa_protocol::{DetailedTransfer, Transfer, expand_legs};
use serde::Deserialize;
use utoipa::ToSchema;
use uuid::Uuid;

use crate::Problem;
use crate::account_input::AccountField;
use crate::json::{AmountInput, Batch, Object};
use crate::memo_input::{LegsInput, validate_legs, validate_memo};
use crate::routes::validate_ordinary_account;
use crate::schemas::NewPayment;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct TransferBatch {
    #[schema(value_type = Vec<NewPayment>, max_items = 16384)]
    transfers: Batch<Object<TransferInput>>,
}

/// Its schema is [`NewPayment`].
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TransferInput {
    id: Uuid,
    from: AccountField,
    #[serde(default, deserialize_with = "crate::json::deserialize_present")]
    to: Option<AccountField>,
    #[serde(default, deserialize_with = "crate::json::deserialize_present")]
    amount: Option<AmountInput>,
    #[serde(default)]
    max_fee: AmountInput,
    reference: Option<Box<str>>,
    code: Option<u16>,
    refund_of: Option<Uuid>,
    #[serde(default, deserialize_with = "crate::json::deserialize_present")]
    legs: Option<LegsInput>,
}

#[derive(Debug)]
pub(crate) enum ValidBatch {
    Plain(Vec<Transfer>),
    Detailed(Vec<DetailedTransfer>),
}

impl TransferBatch {
    pub fn validate(self) -> Result<ValidBatch, Problem> {
        let inputs = self.transfers.0;
        let is_plain = inputs.iter().all(|Object(input)| {
            input.reference.is_none()
                && input.code.is_none()
                && input.refund_of.is_none()
                && input.legs.is_none()
        });
        let inputs = inputs.into_iter().enumerate();
        Ok(match is_plain {
            true => ValidBatch::Plain(
                inputs
                    .map(|(index, input)| input.0.validate_plain(index))
                    .collect::<Result<_, _>>()?,
            ),
            false => ValidBatch::Detailed(
                inputs
                    .map(|(index, input)| input.0.validate_detailed(index))
                    .collect::<Result<_, _>>()?,
            ),
        })
    }
}

impl From<Vec<Transfer>> for ValidBatch {
    fn from(transfers: Vec<Transfer>) -> Self {
        Self::Plain(transfers)
    }
}

impl From<Vec<DetailedTransfer>> for ValidBatch {
    fn from(transfers: Vec<DetailedTransfer>) -> Self {
        match transfers.iter().all(|it| it.details.is_empty()) {
            true => Self::Plain(transfers.iter().map(|it| it.transfer).collect()),
            false => Self::Detailed(transfers),
        }
    }
}

impl ValidBatch {
    pub fn get_ids(&self) -> Vec<Uuid> {
        match self {
            Self::Plain(transfers) => transfers.iter().map(|transfer| transfer.id).collect(),
            Self::Detailed(transfers) => transfers.iter().map(|it| it.transfer.id).collect(),
        }
    }

    /// Returns one transfer for each payer of each payee.
    pub fn get_payments(&self) -> Cow<'_, [Transfer]> {
        match self {
            Self::Plain(transfers) => transfers.into(),
            Self::Detailed(transfers) => {
                expand_legs(transfers.iter().map(|it| (&it.transfer, &it.details))).collect()
            }
        }
    }
}

impl TransferInput {
    #[inline]
    fn validate_plain(&self, index: usize) -> Result<Transfer, Problem> {
        let create_missing = |name| {
            Problem::invalid(
                format_args!("transfers[{index}].{name}"),
                "required unless there are legs",
            )
        };
        let from = validate_ordinary_account(format_args!("transfers[{index}].from"), self.from.0)?;
        let to = self.to.as_ref().ok_or_else(|| create_missing("to"))?;
        let to = validate_ordinary_account(format_args!("transfers[{index}].to"), to.0)?;
        let amount = self.amount.ok_or_else(|| create_missing("amount"))?.0;
        Ok(Transfer { id: self.id, from, to, amount, max_fee: self.max_fee.0 })
    }

    fn validate_detailed(self, index: usize) -> Result<DetailedTransfer, Problem> {
        let prefix = format_args!("transfers[{index}].");
        let memo = validate_memo(prefix, self.reference.as_deref(), self.code)?;
        let transfer = match &self.legs {
            Some(legs) => self.validate_split(index, legs)?,
            None => {
                DetailedTransfer::from(self.validate_plain(index)?).with_refund_of(self.refund_of)
            }
        };
        Ok(transfer.with_memo(memo))
    }

    fn validate_split(&self, index: usize, legs: &LegsInput) -> Result<DetailedTransfer, Problem> {
        let create_problem =
            |name, detail| Problem::invalid(format_args!("transfers[{index}].{name}"), detail);
        let excluded = [
            ("to", self.to.is_some()),
            ("amount", self.amount.is_some()),
            ("refund_of", self.refund_of.is_some()),
        ];
        if let Some((name, _)) = excluded.into_iter().find(|(_, is_present)| *is_present) {
            return Err(create_problem(name, "not allowed together with legs"));
        }
        let from = validate_ordinary_account(format_args!("transfers[{index}].from"), self.from.0)?;
        let legs = validate_legs(format_args!("transfers[{index}]."), legs)?;
        Ok(DetailedTransfer::from_legs(self.id, from, legs, self.max_fee.0).expect("it has a leg"))
    }
}

#[cfg(test)]
mod tests {
    use bursa_protocol::{BATCH_LENGTH_MAX, ISSUER_ACCOUNT, get_fee_account};

    use super::*;
    use crate::extract::parse_body;

    const VALID: &str =
        r#"{"id":"00000000-0000-0000-0000-000000000001","from":1,"to":2,"amount":"3"}"#;

    const LEG: &str = r#""to":2,"amount":"3""#;

    fn parse_transfers(body: &str) -> Result<Vec<Transfer>, Problem> {
        Ok(parse_body::<TransferBatch>(body.as_bytes())?.validate()?.get_payments().into_owned())
    }

    fn create_body(pattern: &str, replacement: &str) -> String {
        format!(r#"{{"transfers":[{VALID},{}]}}"#, VALID.replace(pattern, replacement))
    }

    fn create_split(legs: &[&str], other_fields: &str) -> String {
        let legs = Vec::from_iter(legs.iter().map(|leg| format!("{{{leg}}}"))).join(",");
        create_body(LEG, &format!(r#""legs":[{legs}]{other_fields}"#))
    }

    #[test]
    fn amounts_are_strings_or_integers() {
        let body = create_body(r#""3""#, r#"18446744073709551615,"max_fee":"7""#);
        let first = Transfer { id: Uuid::from_u128(1), from: 1, to: 2, amount: 3, max_fee: 0 };
        let second = Transfer { amount: u64::MAX, max_fee: 7, ..first };
        assert_eq!(parse_transfers(&body).unwrap(), [first, second]);
    }

    #[test]
    fn problems_name_the_field() {
        let oversized = vec![VALID; BATCH_LENGTH_MAX + 1].join(",");
        let cases = [
            (String::new(), "body"),
            ("[]".into(), "body"),
            ("{}".into(), "transfers"),
            (r#"{"transfers":[]} x"#.into(), "body"),
            (format!(r#"{{"transfers":{}"#, "[".repeat(100_000)), "transfers[0]"),
            (format!(r#"{{"transfers":[{oversized}]}}"#), "transfers"),
            (create_body(r#""3""#, "-3"), "transfers[1].amount"),
            (create_body(r#""3""#, "3.5"), "transfers[1].amount"),
            (create_body(r#""3""#, r#""+3""#), "transfers[1].amount"),
            (create_body(r#""3""#, r#""18446744073709551616""#), "transfers[1].amount"),
            (create_body(r#""3""#, r#"3,"amount":4"#), "transfers[1].amount"),
            (create_body(r#""3""#, r#"3,"maxfee":4"#), "transfers[1].maxfee"),
            (create_body(r#""to":2,"#, ""), "transfers[1].to"),
            (create_body("-000000000001", ""), "transfers[1].id"),
            (create_body(":1,", &format!(":{ISSUER_ACCOUNT},")), "transfers[1].from"),
            (create_body(":1,", r#":"issuer","#), "transfers[1].from"),
            (create_body(":2,", r#":"2","#), "transfers[1].to"),
            (create_body(":2,", &format!(":{},", get_fee_account(3))), "transfers[1].to"),
            (create_body(":2,", ":null,"), "transfers[1].to"),
            (
                create_body(":2,", &format!(r#":2,"reference":"{}","#, "é".repeat(33))),
                "transfers[1].reference",
            ),
            (create_body(":2,", r#":2,"reference":7,"#), "transfers[1].reference"),
            (create_body(":2,", r#":2,"refund_of":"7","#), "transfers[1].refund_of"),
            (create_body(":2,", &format!(r#":2,"legs":[{{{LEG}}}],"#)), "transfers[1].to"),
            (create_split(&[], ""), "transfers[1].legs"),
            (create_split(&[LEG; 17], ""), "transfers[1].legs"),
            (create_split(&[LEG], r#","amount":3"#), "transfers[1].amount"),
            (
                create_split(&[LEG], &format!(r#","refund_of":"{}""#, Uuid::nil())),
                "transfers[1].refund_of",
            ),
            (create_split(&[LEG, r#""to":2"#], ""), "transfers[1].legs[1].amount"),
            (
                create_split(&[LEG, &format!(r#""to":{ISSUER_ACCOUNT},"amount":3"#)], ""),
                "transfers[1].legs[1].to",
            ),
        ];
        for (body, expected_field) in cases {
            let problem = serde_json::to_value(parse_transfers(&body).unwrap_err()).unwrap();
            assert_eq!(problem["field"], expected_field, "{problem}");
            assert_eq!(problem["status"], 400);
        }
    }
}
