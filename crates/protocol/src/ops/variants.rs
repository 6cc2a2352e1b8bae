//! The enums that carry any operation, and their encoding: the tag, then the fields.

use std::fmt;
use std::sync::Arc;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::RequestCost;
use crate::*;

collect_operations!(transfers, holds, accounts, groups, limits, history, admin, payroll);

const _: u128 = Operation::TAG_SET;

impl Serialize for Operation {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Fields<'a>(#[serde(with = "Operation")] &'a Operation);
        (self.get_tag(), Fields(self)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Operation {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, OperationVisitor)
    }
}

struct OperationVisitor;

impl<'de> Visitor<'de> for OperationVisitor {
    type Value = Operation;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the tag and the fields of an operation")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Operation, A::Error> {
        let tag = sequence.next_element()?.ok_or_else(|| A::Error::invalid_length(0, &self))?;
        Operation::decode_fields(tag, &mut sequence)?
            .ok_or_else(|| A::Error::custom(format!("no operation has tag {tag}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ops::Operation as _;
    use crate::wire::{decode_value, encode_value};

    #[test]
    fn an_operation_is_encoded_as_its_tag_and_its_fields() {
        let cases: [(Operation, &[u8]); 4] = [
            (ops::accounts::GetAccounts { accounts: vec![5, 6] }.into(), &[8, 2, 5, 6]),
            (ops::history::GetEvents { first_index: 3, limit: 4 }.into(), &[24, 3, 4]),
            (ops::admin::GetShardStatus {}.into(), &[34]),
            (ops::accounts::GetIdPaddings {}.into(), &[15]),
        ];
        for (operation, expected) in cases {
            let mut payload = Vec::new();
            encode_value(&operation, &mut payload);
            assert_eq!(payload, expected);
            assert_eq!(decode_value(&payload), Ok(operation));
        }
        assert!(decode_value::<Operation>(&[127]).is_err());
    }

    #[test]
    fn a_payroll_request_is_a_write_only_with_an_action_that_a_client_can_observe() {
        const { assert!(ops::transfers::Payroll::IS_WRITE) };
        let get_kind = |action| {
            let request = PayrollRequest {
                payer: 1,
                batch_name: String::new(),
                action,
                expected_recovery: None,
            };
            let operation = Operation::from(ops::transfers::Payroll { request: request.into() });
            (operation.is_write(), operation.estimate_cost().has_write_priority)
        };
        let (digest, rows) = Default::default();
        assert_eq!(get_kind(PayrollAction::List { limit: 1 }), (false, false));
        assert_eq!(get_kind(PayrollAction::StoreChunk { digest, index: 0, rows }), (false, true));
        assert_eq!(get_kind(PayrollAction::Complete { digest }), (true, true));
    }
}
