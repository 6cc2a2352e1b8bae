//! Submitting transactions. The routes of transfers look them up, trace and cancel them.

use std::fmt::Display;

use axum::extract::State;
use axum::response::Response;
use bursa_protocol::{
    AccountId, DetailedTransfer, LEG_COUNT_MAX, PostingSource, SOURCE_COUNT_MAX, TransactionPosting,
};
use serde::Deserialize;
use utoipa::ToSchema;
use uuid::Uuid;

use super::transfers::{
    BatchRequest, TransferResults, WaitQuery, submit_batch, validate_ordinary_account,
};
use crate::account_input::AccountField;
use crate::auth::TransferAccess;
use crate::extract::Query;
use crate::json::{AmountInput, Batch, Object, deserialize_present};
use crate::memo_input::validate_memo;
use crate::schemas::{MemoCode, MemoReference, MinorUnits, NewPosting};
use crate::{Gateway, Problem};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct TransactionBatch {
    #[schema(value_type = Vec<NewTransaction>, max_items = 16384)]
    transactions: Batch<Object<NewTransaction>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewTransaction {
    /// Chosen by the caller, and scoped to the first payer of the first posting.
    id: Uuid,
    /// Applied in order. They may name 64 payers in total.
    #[schema(value_type = Vec<NewPosting>, min_items = 1, max_items = 16)]
    postings: Batch<Object<PostingInput>, LEG_COUNT_MAX>,
    /// The highest total congestion fee, in the asset of the first cross-shard posting. Defaults to 0.
    #[serde(default)]
    #[schema(value_type = MinorUnits)]
    max_fee: AmountInput,
    #[schema(value_type = MemoReference, required = false)]
    reference: Option<Box<str>>,
    #[schema(value_type = MemoCode, required = false)]
    code: Option<u16>,
}

/// Its schema is [`NewPosting`].
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PostingInput {
    #[serde(default, deserialize_with = "deserialize_present")]
    from: Option<AccountField>,
    #[serde(default, deserialize_with = "deserialize_present")]
    sources: Option<Batch<Object<SourceInput>, SOURCE_COUNT_MAX>>,
    to: AccountField,
    amount: AmountInput,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SourceInput {
    account: AccountField,
    // A caller's missing value must not lift the limit.
    #[serde(default, deserialize_with = "deserialize_present")]
    max: Option<AmountInput>,
}

/// Submit a batch of transactions
///
/// The postings of a transaction are saved together or not at all. Its payers must be one group and
/// house accounts of that group's shard, and the token must be allowed to debit each. The batch is not
/// atomic. Look a transaction up, trace or cancel it as a transfer of its first payer.
#[utoipa::path(post, path = "/v1/transactions", tag = "transfers", security(("token" = ["transfer"])),
    params(WaitQuery), request_body = TransactionBatch,
    responses((status = OK, description = "One result per transaction.", body = TransferResults)))]
pub(super) async fn submit_transactions(
    access: TransferAccess,
    State(gateway): State<Gateway>,
    Query(WaitQuery { wait }): Query<WaitQuery>,
    request: BatchRequest,
) -> Result<Response, Problem> {
    submit_batch(&access, &gateway, None, wait, request, TransactionBatch::validate).await
}

impl TransactionBatch {
    fn validate(self) -> Result<Vec<DetailedTransfer>, Problem> {
        let inputs = self.transactions.0.into_iter().enumerate();
        inputs
            .map(|(index, input)| input.0.validate(format_args!("transactions[{index}].")))
            .collect()
    }
}

impl NewTransaction {
    fn validate(self, prefix: impl Display) -> Result<DetailedTransfer, Problem> {
        let memo = validate_memo(&prefix, self.reference.as_deref(), self.code)?;
        let inputs = self.postings.0.iter().enumerate();
        let postings: Vec<_> = inputs
            .map(|(index, input)| input.0.validate(format_args!("{prefix}postings[{index}].")))
            .collect::<Result<_, _>>()?;
        let field = format_args!("{prefix}postings");
        let source_count: usize = postings.iter().map(|posting| posting.sources.len()).sum();
        if source_count > SOURCE_COUNT_MAX {
            let detail = format!(
                "they name {source_count} payers, but at most {SOURCE_COUNT_MAX} are allowed"
            );
            return Err(Problem::invalid(field, detail));
        }
        let transaction = DetailedTransfer::from_postings(self.id, &postings, self.max_fee.0)
            .ok_or_else(|| Problem::invalid(field, "must have at least one posting"))?;
        Ok(transaction.with_memo(memo))
    }
}

impl PostingInput {
    fn validate(&self, prefix: impl Display) -> Result<TransactionPosting, Problem> {
        let create_problem =
            |name, detail| Problem::invalid(format_args!("{prefix}{name}"), detail);
        let sources = match (&self.from, self.sources.as_ref().map(|sources| &sources.0[..])) {
            (Some(from), None) => {
                vec![validate_ordinary_account(format_args!("{prefix}from"), from.0)?.into()]
            }
            (None, None) => {
                return Err(create_problem("from", "required unless there are sources"));
            }
            (Some(_), Some(_)) => {
                return Err(create_problem("from", "not allowed together with sources"));
            }
            (None, Some([])) => {
                return Err(create_problem("sources", "must have at least one source"));
            }
            (None, Some(inputs)) => validate_sources(&prefix, inputs)?,
        };
        let to = validate_ordinary_account(format_args!("{prefix}to"), self.to.0)?;
        Ok(TransactionPosting { sources, to, amount: self.amount.0 })
    }
}

fn validate_sources(
    prefix: impl Display,
    inputs: &[Object<SourceInput>],
) -> Result<Vec<PostingSource>, Problem> {
    let mut sources = Vec::<PostingSource>::with_capacity(inputs.len());
    for (index, Object(input)) in inputs.iter().enumerate() {
        let field = format_args!("{prefix}sources[{index}].account");
        let account: AccountId = validate_ordinary_account(field, input.account.0)?;
        if sources.iter().any(|earlier| earlier.account == account) {
            return Err(Problem::invalid(field, format!("{account} is an earlier source too")));
        }
        sources.push(PostingSource { account, max: input.max.map(|max| max.0) });
    }
    Ok(sources)
}

#[cfg(test)]
mod tests {
    use bursa_protocol::ISSUER_ACCOUNT;
    use serde_json::{Value, json};

    use super::*;
    use crate::extract::parse_body;

    fn parse_transaction(mut fields: Value) -> Result<DetailedTransfer, Problem> {
        fields["id"] = json!(Uuid::nil());
        let body = json!({"transactions": [fields]}).to_string();
        Ok(parse_body::<TransactionBatch>(body.as_bytes())?.validate()?.remove(0))
    }

    fn create_posting(sources: Value) -> Value {
        json!({"sources": sources, "to": 2, "amount": 3})
    }

    #[test]
    fn the_first_source_is_the_payer_of_the_id() {
        let sourced = create_posting(json!([{"account": 5, "max": "1"}, {"account": 6}]));
        let postings = json!([sourced, {"from": 2, "to": 7, "amount": "4"}]);
        let parsed = parse_transaction(json!({"postings": postings, "code": 65535})).unwrap();
        let first = PostingSource { account: 5, max: Some(1) };
        assert_eq!(parsed.details.sources, [(0, first), (0, 6.into()), (1, 2.into())]);
        assert_eq!((parsed.transfer.from, parsed.details.code), (5, Some(65535)));
    }

    #[test]
    fn problems_name_the_field() {
        let valid = json!({"from": 1, "to": 2, "amount": 3});
        let create_sources =
            |count| json!(Vec::from_iter((0..count).map(|id| json!({"account": id}))));
        let with_sources = |sources| json!({"postings": [valid, create_posting(sources)]});
        let cases = [
            (json!({}), "postings"),
            (json!({"postings": []}), "postings"),
            (json!({"postings": vec![&valid; 17]}), "postings"),
            (json!({"postings": [valid], "code": 65536}), "code"),
            (json!({"postings": [valid], "code": -1}), "code"),
            (json!({"postings": [valid], "reference": "x".repeat(65)}), "reference"),
            (json!({"postings": [{"to": 2, "amount": 3}]}), "postings[0].from"),
            (
                json!({"postings": [{"from": 1, "to": ISSUER_ACCOUNT, "amount": 3}]}),
                "postings[0].to",
            ),
            (
                json!({"postings": [{"from": 1, "sources": [], "to": 2, "amount": 3}]}),
                "postings[0].from",
            ),
            (with_sources(json!([])), "postings[1].sources"),
            (with_sources(create_sources(65)), "postings[1].sources"),
            (with_sources(create_sources(64)), "postings"),
            (with_sources(json!([{"account": 1, "max": null}])), "postings[1].sources[0].max"),
            (with_sources(json!([{"account": ISSUER_ACCOUNT}])), "postings[1].sources[0].account"),
            (
                with_sources(json!([{"account": 1}, {"account": 1}])),
                "postings[1].sources[1].account",
            ),
        ];
        for (fields, expected) in cases {
            let problem = serde_json::to_value(parse_transaction(fields).unwrap_err()).unwrap();
            assert_eq!(problem["field"], format!("transactions[0].{expected}"), "{problem}");
        }
    }
}
