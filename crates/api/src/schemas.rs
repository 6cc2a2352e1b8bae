//! The JSON Schemas that no Rust type's derive can express, with the bounds that handlers enforce.

use bursa_protocol::{
    ASSET_COUNT_MAX, LEG_COUNT_MAX, RECOVERY_ACCOUNT, REFERENCE_BYTES_MAX, SHARD_COUNT_MAX,
    SOURCE_COUNT_MAX, Scope, get_fee_account,
};
use serde_json::{Value, json};
use utoipa::openapi::{Ref, RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

/// For each schema, defines a type to name in `value_type`, and adds it to `create_schemas`.
macro_rules! define_schemas {
    ($($name:ident => $schema:expr,)*) => {
        $(
            pub(crate) enum $name {}

            impl ToSchema for $name {}

            impl PartialSchema for $name {
                fn schema() -> RefOr<Schema> {
                    Ref::from_schema_name(Self::name()).into()
                }
            }
        )*

        pub(crate) fn create_schemas() -> Vec<(String, Value)> {
            vec![$(($name::name().into(), $schema)),*]
        }
    };
}

define_schemas! {
    MinorUnits => json!({
        "description": "An amount in minor units, below 2^64. A number must be written without a \
            fraction or an exponent.",
        "oneOf": [
            {"type": "string", "pattern": format!("^{}$", create_range_pattern(u64::MAX))},
            {"type": "integer", "format": "uint64", "minimum": 0, "maximum": u64::MAX},
        ],
    }),
    OrdinaryAccount => json!({
        "description": "The id of an account that is not a system account.",
        "type": "integer",
        "format": "uint64",
        "minimum": 0,
        "maximum": u64::MAX,
        "not": {"minimum": RECOVERY_ACCOUNT, "maximum": get_fee_account(SHARD_COUNT_MAX - 1)},
    }),
    AnyAccount => json!({
        "description": "An account's id, `issuer`, `recovery`, or `fees:SHARD` for the fees of a shard. \
            For an asset after the first, the name ends with `@` and its id.",
        "anyOf": [
            {"type": "integer", "format": "uint64", "minimum": 0, "maximum": u64::MAX},
            {
                "type": "string",
                "pattern": format!(
                    "^(issuer|recovery|fees:{})(@{})?$",
                    create_range_pattern(u64::from(SHARD_COUNT_MAX) - 1),
                    create_range_pattern(ASSET_COUNT_MAX as u64 - 1),
                ),
            },
        ],
    }),
    AccountStatusName => create_enum(&["open", "closing", "closed"]),
    LimitPeriodName => create_enum(&["day", "month"]),
    ClosureStage => create_enum(&["closing", "closed"]),
    NewPayment => json!({"oneOf": [NewTransfer::schema(), NewSplit::schema()]}),
    NewTransfer => create_payment_schema(&["to", "amount"], json!({
        "to": OrdinaryAccount::schema(),
        "amount": MinorUnits::schema(),
        "refund_of": {
            "description": "The id of a transfer from `to` to `from`. Its refunds never total more than it.",
            "type": ["string", "null"],
            "format": "uuid",
        },
    })),
    NewSplit => create_payment_schema(&["legs"], json!({"legs": NewLegs::schema(), "refund_of": {"type": "null"}})),
    NewLegs => json!({
        "description": "All are saved, or none.",
        "type": "array",
        "items": NewLeg::schema(),
        "minItems": 1,
        "maxItems": LEG_COUNT_MAX,
    }),
    NewLeg => json!({
        "type": "object",
        "required": ["to", "amount"],
        "properties": {"to": OrdinaryAccount::schema(), "amount": MinorUnits::schema()},
        "additionalProperties": false,
    }),
    NewPosting => json!({"oneOf": [
        create_posting_schema("from", json!(OrdinaryAccount::schema())),
        create_posting_schema("sources", json!({
            "description": "Distinct accounts. Each pays what it can before the next one is drawn on.",
            "type": "array",
            "items": NewSource::schema(),
            "minItems": 1,
            "maxItems": SOURCE_COUNT_MAX,
        })),
    ]}),
    NewSource => json!({
        "description": "An account, and the most that it pays of the posting.",
        "type": "object",
        "required": ["account"],
        "properties": {"account": OrdinaryAccount::schema(), "max": MinorUnits::schema()},
        "additionalProperties": false,
    }),
    MemoReference => json!({
        "description": format!("Up to {REFERENCE_BYTES_MAX} bytes of UTF-8, shown on both statements."),
        "type": ["string", "null"],
        "maxLength": REFERENCE_BYTES_MAX,
    }),
    MemoCode => json!({
        "description": "The caller's category, shown on both statements.",
        "type": ["integer", "null"],
        "minimum": 0,
        "maximum": u16::MAX,
    }),
    WaitStage => create_enum(&["saved", "credited"]),
    TokenScope => create_enum(&Scope::ALL.map(Scope::get_name)),
    TransferStatus => create_enum(&["saved", "credited", "rejected", "retry_later", "unknown", "held", "voided"]),
    HoldState => create_enum(&["held", "captured", "voided", "expired"]),
}

/// Adds what every transfer has to the `required` names and the `properties` of one kind.
fn create_payment_schema(required: &[&str], mut properties: Value) -> Value {
    properties["id"] = json!({
        "description": "Chosen by the caller and scoped to the payer. Version 7 is fastest.",
        "type": "string",
        "format": "uuid",
    });
    properties["from"] = json!(OrdinaryAccount::schema());
    properties["max_fee"] = json!(MinorUnits::schema());
    properties["max_fee"]["description"] =
        json!("The highest total congestion fee that the payer accepts. Defaults to 0.");
    properties["reference"] = json!(MemoReference::schema());
    properties["code"] = json!(MemoCode::schema());
    let required = [&["id", "from"], required].concat();
    json!({"type": "object", "required": required, "properties": properties, "additionalProperties": false})
}

fn create_posting_schema(payer_field: &str, payer_schema: Value) -> Value {
    json!({
        "type": "object",
        "required": [payer_field, "to", "amount"],
        "properties": {payer_field: payer_schema, "to": OrdinaryAccount::schema(), "amount": MinorUnits::schema()},
        "additionalProperties": false,
    })
}

fn create_enum(values: &[&str]) -> Value {
    json!({"type": "string", "enum": values})
}

/// Returns a regular expression for the decimal numbers from 0 to `max`, which is at least 10.
fn create_range_pattern(max: u64) -> String {
    let digits = max.to_string();
    let mut branches = vec![format!("[0-9]{{1,{}}}", digits.len() - 1)];
    // A number of full length is below `max` if its first differing digit is.
    for (index, digit) in digits.bytes().enumerate().filter(|&(_, digit)| digit > b'0') {
        let (prefix, rest_length) = (&digits[..index], digits.len() - index - 1);
        branches.push(format!("{prefix}[0-{}][0-9]{{{rest_length}}}", char::from(digit - 1)));
    }
    format!("0*({}|{digits})", branches.join("|"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_pattern_has_one_branch_per_nonzero_digit() {
        let expected = "0*([0-9]{1,3}|[0-3][0-9]{3}|40[0-8][0-9]{1}|409[0-4][0-9]{0}|4095)";
        assert_eq!(create_range_pattern(4095), expected);
    }
}
