//! Shares each shard's [`AdmissionController`] between the node's sessions.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bursa_admission::{
    AdmissionController, AdmittedRequest, IndexMap, NodeQueue, Ticket, TokenFlow,
};
use bursa_protocol::{NodeStatus, Operation, Request, RequestError, ShardId, TransferUpdates};
use parking_lot::Mutex;

use super::Flow;

type SharedController = Arc<Mutex<AdmissionController<Flow>>>;

pub struct ShardQueues {
    /// Indexed by shard.
    controllers: Vec<SharedController>,
    origin: Instant,
}

/// Holds a request's part of its shard's queue until the first response, or until it is dropped.
pub struct TransferPermit {
    controller: SharedController,
    origin: Instant,
    ticket: Option<Ticket<Flow>>,
    indexes: IndexMap,
    /// The request has passed the backlog of another token, so its delay says nothing about the queue.
    pub is_overtaking: bool,
}

impl TokenFlow for Flow {
    fn get_token(&self) -> u64 {
        self.token
    }
}

impl ShardQueues {
    pub fn new(shard_count: u32, node_queue: &Arc<NodeQueue>) -> Self {
        let create_controller = |_| {
            let node_queue = Arc::clone(node_queue);
            Arc::new(Mutex::new(AdmissionController::with_node_queue(rand::random(), node_queue)))
        };
        Self {
            controllers: (0..shard_count).map(create_controller).collect(),
            origin: Instant::now(),
        }
    }

    /// Sheds a transfer request that is not worth decoding.
    pub fn check_header(
        &self,
        flow: Flow,
        transfer_count: usize,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        let Some(controller) = self.get_controller(flow.shard) else { return Ok(()) };
        controller.lock().check_header(flow, transfer_count, timeout, self.origin.elapsed())
    }

    /// Removes the transfers that are shed from `request`. Returns the permit of the others, and the
    /// answer to the shed ones.
    pub fn admit_request(
        &self,
        flow: Flow,
        request: &mut Request,
        timeout: Duration,
    ) -> Result<(Option<TransferPermit>, Option<TransferUpdates>), RequestError> {
        let (Request::Shard { operation: Operation::Ledger(operation), .. }
        | Request::Forwarded { operation: Operation::Ledger(operation), .. }) = request
        else {
            return Ok((None, None));
        };
        let (Some(transfers), Some(controller)) =
            (operation.get_transfers_mut(), self.get_controller(flow.shard))
        else {
            return Ok((None, None));
        };
        let AdmittedRequest { ticket, indexes, shed } =
            controller.lock().admit_transfers(flow, transfers, timeout, self.origin.elapsed())?;
        transfers.shrink_to_fit();
        indexes.retain_details(operation);
        let (controller, origin) = (Arc::clone(controller), self.origin);
        Ok((
            Some(TransferPermit {
                controller,
                origin,
                ticket: Some(ticket),
                indexes,
                is_overtaking: false,
            }),
            shed,
        ))
    }

    /// Adds the state of each queue to its leader's status.
    pub fn complete_status(&self, status: &mut NodeStatus) {
        for replica in &mut status.replicas {
            if let Some((load, controller)) =
                replica.load.as_mut().zip(self.get_controller(replica.shard))
            {
                load.admission = controller.lock().get_status(self.origin.elapsed());
            }
        }
    }

    /// The core refuses a request for a shard that does not exist.
    fn get_controller(&self, shard: ShardId) -> Option<&SharedController> {
        self.controllers.get(shard as usize)
    }
}

impl TransferPermit {
    /// Returns the time since the admission, or `None` after the first response.
    pub fn get_queue_delay(&self) -> Option<Duration> {
        Some(self.ticket.as_ref()?.get_age(self.origin.elapsed()))
    }

    /// Returns the answer to a request that goes no further.
    pub fn shed_request(mut self) -> RequestError {
        let ticket = self.ticket.take().expect("the request has had no response");
        self.controller.lock().shed_request(ticket, self.origin.elapsed())
    }

    /// Must see each of the shard's `updates` before it is sent.
    pub fn record_updates(&mut self, updates: &mut TransferUpdates) {
        self.indexes.restore_indexes(updates);
        match self.ticket.take() {
            Some(ticket) if self.is_overtaking => self.controller.lock().release_request(ticket),
            Some(ticket) => self.controller.lock().complete_request(ticket, self.origin.elapsed()),
            None => {}
        }
    }
}

impl Drop for TransferPermit {
    fn drop(&mut self) {
        if let Some(ticket) = self.ticket.take() {
            self.controller.lock().release_request(ticket);
        }
    }
}

#[cfg(test)]
mod tests {
    use bursa_protocol::{BATCH_LENGTH_MAX, LedgerOperation, Transfer, Wait};

    use super::*;

    #[test]
    fn the_first_response_or_a_failure_frees_the_queue() {
        let queues = ShardQueues::new(1, &Arc::default());
        let admit_batch = || {
            let transfer =
                Transfer { id: Default::default(), from: 1, to: 2, amount: 3, max_fee: 0 };
            let transfers = vec![transfer; BATCH_LENGTH_MAX];
            let operation =
                Operation::Ledger(LedgerOperation::Transfer { transfers, wait: Wait::Saved });
            let mut request = Request::Shard { shard: 0, operation };
            queues.admit_request(Flow::default(), &mut request, Duration::MAX).ok()?.0
        };
        let mut permits: Vec<_> = std::iter::from_fn(admit_batch).collect();
        permits.pop();
        permits.push(admit_batch().expect("a dropped permit frees its transfers"));
        assert!(admit_batch().is_none());
        permits.iter_mut().for_each(|it| it.record_updates(&mut TransferUpdates::default()));
        assert!(admit_batch().is_some());
    }
}
