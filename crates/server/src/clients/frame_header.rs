//! Reads the start of a request frame without decoding the rest.

use std::time::Duration;

use bursa_protocol::ops::{Operation as _, transfers};
use bursa_protocol::wire::{RequestFrame, take_value};
use bursa_protocol::{BATCH_LENGTH_MAX, Caller, ShardId};

/// The start of a `RequestFrame` for a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardHeader {
    pub tag: u64,
    pub timeout: Duration,
    pub shard: ShardId,
    pub caller: Option<Caller>,
    /// Present if the operation is a batch of transfers of a valid length.
    pub transfer_count: Option<usize>,
}

impl ShardHeader {
    pub fn peek(mut payload: &[u8]) -> Option<Self> {
        let (tag, timeout_ms, variant, shard): (_, u32, u32, _) = take_value(&mut payload).ok()?;
        // `Request::Shard` is variant 0 and `Request::Forwarded` is variant 1.
        let caller = match variant {
            0 => None,
            1 => Some(take_value(&mut payload).ok()?),
            _ => return None,
        };
        let transfer_count = (take_value(&mut payload).ok())
            .filter(|&tag: &u32| tag == transfers::Transfer::TAG)
            .and_then(|_| take_value(&mut payload).ok())
            .filter(|&count| count <= BATCH_LENGTH_MAX);
        let timeout = Duration::from_millis(timeout_ms.into());
        Some(Self { tag, timeout, shard, caller, transfer_count })
    }
}

/// Returns the tag of a frame whose request does not decode, as when a later client sent it.
pub fn peek_unknown_request(payload: &[u8]) -> Option<u64> {
    let (tag, _timeout_ms, _variant): (_, u32, u32) = take_value(&mut &*payload).ok()?;
    take_value::<RequestFrame>(&mut &*payload).is_err().then_some(tag)
}

#[cfg(test)]
mod tests {
    use bursa_protocol::wire::encode_value;
    use bursa_protocol::{HistoryQuery, LedgerOperation, Operation, Request, Transfer, Wait};

    use super::*;

    fn peek_transfer_count(operation: Operation) -> Option<usize> {
        let caller = Caller { token_digest: [1; 32], map_version: 2, connection_id: 3 };
        let forwarded = Request::Forwarded { shard: 300, caller, operation: operation.clone() };
        let [header, forwarded] =
            [Request::Shard { shard: 300, operation }, forwarded].map(|request| {
                let mut payload = Vec::new();
                encode_value(
                    &RequestFrame { tag: 1 << 40, timeout_ms: 900, request },
                    &mut payload,
                );
                ShardHeader::peek(&payload).unwrap()
            });
        assert_eq!(forwarded, ShardHeader { caller: Some(caller), ..header });
        assert_eq!((header.tag, header.timeout.as_millis(), header.shard), (1 << 40, 900, 300));
        header.transfer_count
    }

    #[test]
    fn only_transfers_have_a_transfer_count() {
        let transfer = Transfer { id: Default::default(), from: 1, to: 2, amount: 3, max_fee: 0 };
        for count in [0, 1, 1000] {
            let batch =
                LedgerOperation::Transfer { transfers: vec![transfer; count], wait: Wait::Saved };
            assert_eq!(peek_transfer_count(Operation::Ledger(batch)), Some(count));
        }
        let probe = LedgerOperation::GetBlocks { first_height: 0 };
        assert_eq!(peek_transfer_count(Operation::Ledger(probe)), None);
        let query = HistoryQuery::GetEvents { first_index: 0, limit: 0 };
        assert_eq!(peek_transfer_count(Operation::History(query)), None);
        assert_eq!(ShardHeader::peek(&[]), None);
    }
}
