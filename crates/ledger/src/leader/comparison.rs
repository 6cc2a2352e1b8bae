//! Finds the receipts that the peer's end of a halted pair holds and this end lacks.
//!
//! Both streams are walked backward until they meet at a common point. What was passed on the way
//! is compared by content, so a transfer that both ends hold under different sequences, as after a
//! resend, is neither lost nor repeated.

use std::collections::VecDeque;

use hashbrown::HashMap;

use crate::receipt::Receipt;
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
    pub missing: VecDeque<(u64, Receipt)>,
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
    passed: Vec<(u64, Receipt)>,
    /// The rest of the last page.
    buffered: VecDeque<(Receipt, StreamPoint)>,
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

/// Both arguments are newest first.
fn compute_difference(local: &[(u64, Receipt)], remote: &[(u64, Receipt)]) -> Difference {
    let mut unmatched_counts: HashMap<Receipt, u64> = HashMap::new();
    if !remote.is_empty() {
        local.iter().for_each(|(_, receipt)| *unmatched_counts.entry(*receipt).or_default() += 1);
    }
    let mut is_missing = |receipt: &Receipt| match unmatched_counts.get_mut(receipt) {
        Some(count @ 1..) => {
            *count -= 1;
            false
        }
        _ => true,
    };
    let missing: VecDeque<_> =
        remote.iter().rev().filter(|(_, receipt)| is_missing(receipt)).copied().collect();
    Difference { is_peer_missing_receipts: local.len() > remote.len() - missing.len(), missing }
}
