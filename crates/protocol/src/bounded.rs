//! Refuses an oversized list while decoding, before its items are allocated.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::BATCH_LENGTH_MAX;

/// For `#[serde(deserialize_with)]`. Every list in a request needs this, [`decode_list`] or
/// `column_list`.
pub(crate) fn decode_batch<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    decode_list::<D, T, BATCH_LENGTH_MAX>(deserializer)
}

pub(crate) fn decode_list<
    'de,
    D: Deserializer<'de>,
    T: Deserialize<'de>,
    const LENGTH_MAX: usize,
>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    deserializer.deserialize_seq(ListVisitor { length_max: LENGTH_MAX, item: PhantomData })
}

struct ListVisitor<T> {
    length_max: usize,
    item: PhantomData<T>,
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for ListVisitor<T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "a list of at most {} items", self.length_max)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let declared_length = sequence.size_hint().unwrap_or(0);
        if declared_length > self.length_max {
            return Err(A::Error::invalid_length(declared_length, &self));
        }
        let mut items = Vec::with_capacity(declared_length);
        while let Some(item) = sequence.next_element()? {
            if items.len() == self.length_max {
                return Err(A::Error::invalid_length(items.len() + 1, &self));
            }
            items.push(item);
        }
        Ok(items)
    }
}

#[cfg(test)]
mod tests {
    use crate::wire::{decode_value, encode_value};
    use crate::*;

    #[test]
    fn every_list_of_an_operation_is_bounded() {
        let create_operations = |length| {
            let (id, external_ids) = (TransferId::nil(), vec![String::new(); length]);
            let transfers = vec![Transfer { id, from: 0, to: 0, amount: 0, max_fee: 0 }; length];
            [
                Operation::Ledger(LedgerOperation::Transfer { transfers, wait: Wait::Saved }),
                Operation::Ledger(LedgerOperation::GetAccounts { accounts: vec![0; length] }),
                Operation::Ledger(LedgerOperation::FindAccounts {
                    external_ids: external_ids.clone(),
                }),
                Operation::Ledger(LedgerOperation::CreateAccounts { external_ids }),
                Operation::History(HistoryQuery::GetTransfers { from: 0, ids: vec![id; length] }),
            ]
        };
        for (length, is_valid) in [(BATCH_LENGTH_MAX, true), (BATCH_LENGTH_MAX + 1, false)] {
            for (index, operation) in create_operations(length).into_iter().enumerate() {
                let mut payload = Vec::new();
                encode_value(&operation, &mut payload);
                let is_decoded = decode_value(&payload) == Ok(operation);
                assert_eq!(is_decoded, is_valid, "operation {index} with {length} items");
            }
        }
    }
}
