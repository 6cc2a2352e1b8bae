//! Estimates of what a request takes, known before it runs.

use crate::{BATCH_LENGTH_MAX, BatchedRead, PAGE_LENGTH_MAX, ReadBatch, Request, Response};

/// The memory of a transfer until its result is sent, and until its credit is reported.
pub const UNDECIDED_TRANSFER_BYTES: usize = 76;
pub const UNCREDITED_TRANSFER_BYTES: usize = 20;

/// These include an external id of the greatest length.
pub const EXTERNAL_ID_BYTES: usize = 160;
pub const ACCOUNT_BYTES: usize = 192;

pub const TRANSFER_STATUS_BYTES: usize = 256;

/// The part of a small read's work that is for its request, which a batch has only once.
const BATCHED_WORK_SAVING: u32 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestCost {
    /// Whether it is served before reads. True for every write.
    pub has_write_priority: bool,
    /// Time on the core thread, in units of about one transfer.
    pub work: u32,
    /// Memory for the decoded request, and for the responses of a write.
    pub request_bytes: usize,
    /// The most memory for the response of a read.
    pub page_bytes: usize,
}

impl RequestCost {
    pub fn estimate(request: &Request) -> Self {
        match (request, request.get_shard_operation()) {
            (Request::Reads(batch), _) => Self::for_batch(batch),
            (_, Some((_, operation))) => operation.estimate_cost(),
            (_, None) => Self::for_status(),
        }
    }

    fn for_batch(batch: &ReadBatch) -> Self {
        let mut total = Self::for_list(0, 0, 0);
        for read in &batch.reads {
            let cost = read.operation.estimate_cost();
            total.work += 1 + cost.work.saturating_sub(BATCHED_WORK_SAVING);
            total.request_bytes += size_of::<BatchedRead>() + cost.request_bytes;
            total.page_bytes += size_of::<(u32, Response)>() + cost.page_bytes;
        }
        total
    }

    /// For `length` items, each with this much memory in the request and in the response.
    pub(super) fn for_list(
        length: usize,
        request_item_bytes: usize,
        response_item_bytes: usize,
    ) -> Self {
        let length = length.min(BATCH_LENGTH_MAX);
        Self {
            has_write_priority: false,
            work: 8 + length as u32,
            request_bytes: length * request_item_bytes,
            page_bytes: length * response_item_bytes,
        }
    }

    pub(super) fn for_item() -> Self {
        Self::for_list(1, 0, 0)
    }

    /// For `count` transfers, each with `extra_bytes` of details.
    pub(super) fn for_transfers(count: usize, extra_bytes: usize) -> Self {
        Self::for_list(count, UNDECIDED_TRANSFER_BYTES + UNCREDITED_TRANSFER_BYTES + extra_bytes, 0)
    }

    /// The work on the core thread does not depend on `limit`.
    pub(super) fn for_page(limit: u32, item_bytes: usize) -> Self {
        let page_bytes = limit.min(PAGE_LENGTH_MAX) as usize * item_bytes;
        Self { has_write_priority: false, work: 32, request_bytes: 0, page_bytes }
    }

    pub const fn for_status() -> Self {
        Self { has_write_priority: false, work: 256, request_bytes: 0, page_bytes: 64 << 10 }
    }

    pub(super) const fn with_write_priority(self, is_needed: bool) -> Self {
        Self { has_write_priority: self.has_write_priority || is_needed, ..self }
    }
}
