//! The writes that wait for the core thread. Tokens take turns, so that the backlog of one neither
//! delays nor excludes the others. The writes of one token stay in order.

use std::collections::VecDeque;

use bursa_protocol::BATCH_LENGTH_MAX;
use foldhash::HashMap;

use super::QueuedRequest;

/// A token's turn ends with the request that reaches this work. The longest request has about as much.
const TURN_WORK: u32 = BATCH_LENGTH_MAX as u32;

/// So many empty queues are kept, so that a steady load allocates nothing.
const SPARE_TOKEN_COUNT_MAX: usize = 64;

#[derive(Default)]
pub struct WriteQueue {
    tokens: HashMap<u64, TokenWrites>,
    /// The tokens that have requests.
    turns: VecDeque<u64>,
    arrival_count: u64,
    work: u32,
}

#[derive(Default)]
struct TokenWrites {
    /// Each with its number of arrival.
    requests: VecDeque<(u64, QueuedRequest)>,
    work: u32,
}

impl WriteQueue {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// Returns the work of all requests, and that of the requests of `token`.
    pub fn get_work(&self, token: u64) -> (u32, u32) {
        (self.work, self.tokens.get(&token).map_or(0, |writes| writes.work))
    }

    pub fn push_request(&mut self, request: QueuedRequest) {
        if self.tokens.len() > self.turns.len() + SPARE_TOKEN_COUNT_MAX {
            self.tokens.retain(|_, writes| !writes.requests.is_empty());
        }
        let (token, work) = (request.responder.flow.token, request.cost.work);
        let writes = self.tokens.entry(token).or_default();
        if writes.requests.is_empty() {
            self.turns.push_back(token);
        }
        self.arrival_count += 1;
        writes.requests.push_back((self.arrival_count, request));
        (writes.work, self.work) = (writes.work + work, self.work + work);
    }

    /// Moves requests to `batch` until their work reaches `work_max`, and returns that work.
    pub fn take_requests(&mut self, work_max: u32, batch: &mut Vec<QueuedRequest>) -> u32 {
        // Only a request that leaves an older one behind has not waited for the whole queue.
        let get_first_arrival = |token| self.tokens[token].requests[0].0;
        let oldest_token = (self.work > work_max)
            .then(|| self.turns.iter().min_by_key(|&token| get_first_arrival(token)).copied())
            .flatten();
        let mut work = 0;
        while work < work_max
            && let Some(token) = self.turns.pop_front()
        {
            let writes = self.tokens.get_mut(&token).expect("a turn has a queue");
            let turn_end = work_max.min(work + TURN_WORK);
            while work < turn_end
                && let Some((_, mut request)) = writes.requests.pop_front()
            {
                if let Some(permit) = &mut request.responder.transfer_permit {
                    permit.is_overtaking = oldest_token.is_some_and(|oldest| oldest != token);
                }
                (work, writes.work) = (work + request.cost.work, writes.work - request.cost.work);
                batch.push(request);
            }
            if !writes.requests.is_empty() {
                self.turns.push_back(token);
            }
        }
        self.work -= work;
        work
    }
}
