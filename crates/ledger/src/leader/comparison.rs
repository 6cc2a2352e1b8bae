//! Finds the receipts that the peer's end of a halted pair holds and this end lacks.
//!
//! Both streams are walked backward until they meet at a common point. What was passed on the way
//! is compared by content, so a transfer that both ends hold under different sequences, as after a
//! resend, is neither lost nor repeated.

use std::collections::VecDeque;

use hashbrown::HashMap;

use crate::receipt::{CopiedReceipt, Receipt};
use crate::stream::{StreamCursor, StreamPage, StreamPoint};

/// The first page of a search whose length is unknown. Later ones double.
const RECEIPT_LIMIT_MIN: u64 = 16;

#[derive(Clone, Debug)]
pub struct Comparison {
    /// The point of the peer's end when the comparison began.
    pub remote_head: StreamPoint,
    pub state: ComparisonState,
}

#[derive(Clone, Debug)]
pub enum ComparisonState {
    Searching(Box<Search>),
    Complete(Difference),
}

#[derive(Clone, Debug)]
pub struct Difference {
    /// What this end lacks, oldest first, with the peer's sequences.
    pub missing: VecDeque<(u64, CopiedReceipt)>,
    pub is_peer_missing_receipts: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Location {
    Local,
    Remote,
}

#[derive(Clone, Debug)]
pub struct Search {
    /// Indexed by [`Location`].
    walks: [Walk; 2],
    /// The page that the search waits for has been requested.
    is_page_requested: bool,
}

#[derive(Clone, Debug)]
struct Walk {
    point: StreamPoint,
    /// The receipts after `point`, newest first, with their sequences.
    passed: Vec<(u64, CopiedReceipt)>,
    /// The rest of the last page.
    buffered: VecDeque<(CopiedReceipt, StreamPoint)>,
    cursor: StreamCursor,
}

impl Comparison {
    pub fn new(local_head: StreamPoint, remote_head: StreamPoint) -> Self {
        let search =
            Search { walks: [local_head, remote_head].map(Walk::new), is_page_requested: false };
        let mut comparison =
            Self { remote_head, state: ComparisonState::Searching(Box::new(search)) };
        comparison.advance();
        comparison
    }

    pub fn get_difference(&mut self) -> Option<&mut Difference> {
        match &mut self.state {
            ComparisonState::Searching(_) => None,
            ComparisonState::Complete(difference) => Some(difference),
        }
    }

    /// Returns the location, cursor and receipt limit of the next page, unless it was requested.
    pub fn take_page_request(&mut self) -> Option<(Location, StreamCursor, u64)> {
        let ComparisonState::Searching(search) = &mut self.state else { return None };
        if std::mem::replace(&mut search.is_page_requested, true) {
            return None;
        }
        let [local, remote] = &search.walks;
        let distance = local.point.sequence.abs_diff(remote.point.sequence);
        let common_length = local.passed.len().min(remote.passed.len()) as u64;
        let receipt_limit = match (distance, common_length) {
            (1.., 0) => distance,
            _ => distance.max(common_length).max(RECEIPT_LIMIT_MIN),
        };
        let location = search.get_location_ahead();
        Some((location, search.walks[location as usize].cursor, receipt_limit))
    }

    /// Lets [`Self::take_page_request`] return the outstanding request again.
    pub fn expire_page_request(&mut self) {
        if let ComparisonState::Searching(search) = &mut self.state {
            search.is_page_requested = false;
        }
    }

    /// Ignores a page that does not continue the walk at `location`.
    pub fn receive_page(&mut self, location: Location, page: StreamPage) {
        let ComparisonState::Searching(search) = &mut self.state else { return };
        let walk = &mut search.walks[location as usize];
        if walk.cursor == page.request.cursor {
            walk.buffered.extend(page.receipts);
            walk.cursor = page.next_cursor;
            search.is_page_requested = false;
            self.advance();
        }
    }

    fn advance(&mut self) {
        let ComparisonState::Searching(search) = &mut self.state else { return };
        while search.walks[0].point != search.walks[1].point {
            if !search.walks[search.get_location_ahead() as usize].step_back() {
                return;
            }
        }
        let [local, remote] = &search.walks;
        self.state = ComparisonState::Complete(compute_difference(&local.passed, &remote.passed));
    }
}

impl Search {
    fn get_location_ahead(&self) -> Location {
        let [local, remote] =
            self.walks.each_ref().map(|walk| (walk.point.sequence, walk.point.checksum));
        if local > remote { Location::Local } else { Location::Remote }
    }
}

impl Walk {
    fn new(point: StreamPoint) -> Self {
        let cursor = StreamCursor { event_end: None, point };
        Self { point, passed: Vec::new(), buffered: VecDeque::new(), cursor }
    }

    /// Returns false if the next receipt has not been read yet.
    fn step_back(&mut self) -> bool {
        match self.buffered.pop_front() {
            Some((receipt, point)) => {
                self.passed.push((point.sequence, receipt));
                self.point = point;
            }
            None if self.cursor.event_end == Some(0) => self.point = StreamPoint::default(),
            None => return false,
        }
        true
    }
}

/// Both arguments are newest first. Details are not compared, so that a resend with another
/// reference is not paid twice.
fn compute_difference(
    local: &[(u64, CopiedReceipt)],
    remote: &[(u64, CopiedReceipt)],
) -> Difference {
    let mut unmatched_counts: HashMap<Receipt, u64> = HashMap::new();
    if !remote.is_empty() {
        local.iter().for_each(|(_, copy)| *unmatched_counts.entry(copy.receipt).or_default() += 1);
    }
    let mut is_missing = |receipt: &Receipt| match unmatched_counts.get_mut(receipt) {
        Some(count @ 1..) => {
            *count -= 1;
            false
        }
        _ => true,
    };
    let missing: VecDeque<_> =
        remote.iter().rev().filter(|(_, copy)| is_missing(&copy.receipt)).cloned().collect();
    Difference { is_peer_missing_receipts: local.len() > remote.len() - missing.len(), missing }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use bursa_protocol::{Record, RecordKind};

    use super::*;
    use crate::receipt::Position;
    use crate::stream::{PageRequest, Side, StreamRead, create_resume_record};

    /// From shard 0 to shard 1 of two.
    fn create_receipt(number: u64) -> Receipt {
        Receipt { id: (7, number), from: 0, to: 1, amount: 10 }
    }

    fn compute_head(numbers: &[u64]) -> StreamPoint {
        let mut position = Position::default();
        numbers.iter().for_each(|&number| position.advance(&create_receipt(number)));
        position.into()
    }

    /// Returns the receipts that a source with `debits` lacks, and whether its destination lacks any.
    fn compare_as_source(
        debits: &[u64],
        credits: &[Record],
        credit_head: StreamPoint,
    ) -> (Vec<u64>, bool) {
        let create_debit =
            |(sequence, &number)| create_receipt(number).to_record(RecordKind::Debit, sequence);
        let records: Vec<_> = (0..).zip(debits).map(create_debit).collect();
        let mut comparison = Comparison::new(compute_head(debits), credit_head);
        while let Some((location, cursor, receipt_limit)) = comparison.take_page_request() {
            let (side, peer, history) = match location {
                Location::Local => (Side::Source, 1, &records[..]),
                Location::Remote => (Side::Destination, 0, credits),
            };
            let request = PageRequest { nonce: 1, side, cursor, receipt_limit };
            let read = StreamRead { shard_count: 2, peer, request, is_for_peer: false };
            let Ok(page) = read.run(history.len() as u64, |indexes| {
                Ok::<_, Infallible>(
                    history[indexes.start as usize..indexes.end as usize].iter().copied().collect(),
                )
            });
            comparison.receive_page(location, page);
        }
        let difference = comparison.get_difference().unwrap();
        let missing = difference.missing.iter().map(|(_, copy)| copy.receipt.id.1);
        (missing.collect(), difference.is_peer_missing_receipts)
    }

    /// The source lost receipt 2, and the resume took the destination back to sequence 2.
    #[test]
    fn a_resume_of_format_1_is_passed_only_if_no_later_point_is_common() {
        let create_credit =
            |number, sequence| create_receipt(number).to_record(RecordKind::Credit, sequence);
        let credits = [
            create_credit(0, 0),
            create_credit(1, 1),
            create_credit(2, 2),
            create_resume_record((0, 1), 2, 0),
            create_credit(3, 2),
            create_credit(4, 3),
        ];
        let head = compute_head(&[0, 1, 3, 4]);
        assert_eq!(compare_as_source(&[0, 1, 3, 4, 5], &credits, head), (vec![], true));
        assert_eq!(compare_as_source(&[0, 1], &credits, head), (vec![3, 4], false));
        assert_eq!(compare_as_source(&[0, 6], &credits, head), (vec![1, 2, 3, 4], true));
    }
}
