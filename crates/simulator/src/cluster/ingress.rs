//! The way of a client's request into a node: its link, the real admission control, and the CPU.

use std::collections::BTreeMap;
use std::time::Duration;

use bursa_admission::{AdmissionController, AdmittedRequest, IndexMap, Ticket};
use bursa_ledger::RequestId;
use bursa_protocol::{LedgerOperation, NodeId, Operation, Request, Response, ShardId, Transfer};
use bursa_replica::Input;

use super::costs::TRANSFER_BYTES;
use super::{Cluster, Event};

/// The admission state of one process. All requests come from one client.
#[derive(Default)]
pub struct Ingress {
    controllers: BTreeMap<ShardId, AdmissionController<()>>,
    requests: BTreeMap<RequestId, TrackedRequest>,
}

struct TrackedRequest {
    shard: ShardId,
    /// Absent after the first response.
    ticket: Option<Ticket<()>>,
    indexes: IndexMap,
}

/// A request at the end of its link.
pub struct Arrival {
    id: RequestId,
    request: Request,
    timeout: Duration,
}

impl Cluster {
    /// Sends a client's request, which no partition stops. It may never be answered.
    pub fn send_request(&mut self, node: NodeId, request: Request) -> RequestId {
        self.send_request_with_timeout(node, request, Duration::MAX)
    }

    /// Ids ascend in the order of sending.
    pub fn take_request_id(&mut self) -> RequestId {
        self.next_request += 1;
        self.next_request - 1
    }

    /// `timeout` is how long the client will wait for the answer.
    pub fn send_request_with_timeout(
        &mut self,
        node: NodeId,
        mut request: Request,
        timeout: Duration,
    ) -> RequestId {
        let id = self.take_request_id();
        let bytes = get_transfers(&mut request).map_or(0, |it| it.1.len() * TRANSFER_BYTES);
        let duration = self.options.costs.get_transmission_time(bytes);
        let sent_at = self.machines[node as usize].client_link.schedule_work(duration, self.now);
        let time = sent_at + self.network.draw_latency(&mut self.rng);
        let arrival = Arrival { id, request, timeout: timeout.saturating_sub(sent_at - self.now) };
        self.events.push(time, Event::Arrival { node, boot: self.get_boot_count(node), arrival });
        id
    }

    /// Returns how long new work would wait for the CPU of `node`.
    pub fn get_cpu_delay(&self, node: NodeId) -> Duration {
        self.machines[node as usize].cpu.get_delay(self.now)
    }

    pub(super) fn admit_request(&mut self, node: NodeId, boot: u64, arrival: Arrival) {
        let Arrival { id, mut request, timeout } = arrival;
        let machine = &mut self.machines[node as usize];
        let process = machine.process.as_mut().filter(|_| boot == machine.boot_count);
        let (Some(process), Some((shard, transfers))) = (process, get_transfers(&mut request))
        else {
            return self.deliver_input(node, boot, Input::Request { id, request });
        };
        let decoded_count = transfers.len();
        let (response, admitted_count) = match self.options.has_admission_control {
            true => process.ingress.admit_transfers(id, shard, transfers, timeout, self.now),
            false => (None, decoded_count),
        };
        if let (Some(admitted), Some((_, operation))) =
            (process.ingress.requests.get(&id), get_ledger_operation(&mut request))
        {
            admitted.indexes.retain_details(operation);
        }
        let cpu_time = self.options.costs.get_request_cpu_time(decoded_count, admitted_count);
        let done_at = machine.cpu.schedule_work(cpu_time, self.now);
        if let Some(response) = response {
            let is_last = response.is_last();
            self.send_response(id, response);
            if is_last {
                return;
            }
        }
        match done_at == self.now {
            true => self.deliver_input(node, boot, Input::Request { id, request }),
            false => {
                self.schedule_input(done_at, node, Input::QueueDelay(done_at - self.now));
                self.schedule_input(done_at, node, Input::Request { id, request })
            }
        }
    }
}

impl Ingress {
    /// Returns the answer to the transfers that are shed, and the number of the others.
    fn admit_transfers(
        &mut self,
        id: RequestId,
        shard: ShardId,
        transfers: &mut Vec<Transfer>,
        timeout: Duration,
        now: Duration,
    ) -> (Option<Response>, usize) {
        let create_controller = || AdmissionController::new(shard.into());
        let controller = self.controllers.entry(shard).or_insert_with(create_controller);
        match controller.admit_transfers((), transfers, timeout, now) {
            Ok(AdmittedRequest { ticket, indexes, shed }) => {
                self.requests.insert(id, TrackedRequest { shard, ticket: Some(ticket), indexes });
                (shed.map(Response::Transfers), transfers.len())
            }
            Err(error) => (Some(Response::Failed(error)), 0),
        }
    }

    /// Must see each of the node's responses before it is sent.
    pub fn record_response(&mut self, id: RequestId, response: &mut Response, now: Duration) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        let controller = self.controllers.get_mut(&request.shard).expect("it admitted the request");
        let ticket = request.ticket.take();
        if let Response::Transfers(updates) = response {
            request.indexes.restore_indexes(updates);
            ticket.into_iter().for_each(|ticket| controller.complete_request(ticket, now));
        } else if let Some(ticket) = ticket {
            controller.release_request(ticket);
        }
        if response.is_last() {
            self.requests.remove(&id);
        }
    }
}

fn get_transfers(request: &mut Request) -> Option<(ShardId, &mut Vec<Transfer>)> {
    let (shard, operation) = get_ledger_operation(request)?;
    Some((shard, operation.get_transfers_mut()?))
}

fn get_ledger_operation(request: &mut Request) -> Option<(ShardId, &mut LedgerOperation)> {
    match request {
        Request::Shard { shard, operation: Operation::Ledger(operation) }
        | Request::Forwarded { shard, operation: Operation::Ledger(operation), .. } => {
            Some((*shard, operation))
        }
        _ => None,
    }
}
