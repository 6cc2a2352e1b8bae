//! Batches of reads, which any replica answers. The checker sees each read as a request of its own.

use bursa_ledger::RequestId;
use bursa_protocol::{
    BatchedRead, Caller, NodeId, Operation, ReadBatch, Request, Response, ShardId,
};

use super::Harness;
use crate::violation::{Verdict, require, violate};

/// The token with which every simulated cluster starts.
const ADMIN: Caller = Caller { token_digest: [0; 32], map_version: 1, connection_id: 0 };

/// The checker's id of each read, and its response once that has arrived.
pub type SentBatch = Vec<(RequestId, Option<Response>)>;

impl Harness {
    /// Sends `reads` once, as a gateway does. Returns the id of the batch.
    pub fn send_reads(&mut self, node: NodeId, reads: Vec<(ShardId, Operation)>) -> RequestId {
        self.send_reads_as(ADMIN, node, reads)
    }

    pub fn send_reads_as(
        &mut self,
        caller: Caller,
        node: NodeId,
        reads: Vec<(ShardId, Operation)>,
    ) -> RequestId {
        let (mut sent, mut batch) =
            (Vec::new(), ReadBatch { callers: vec![caller], reads: Vec::new() });
        for (shard, operation) in reads {
            let id = self.cluster.take_request_id();
            self.checker.record_request(id, shard, operation.clone());
            sent.push((id, None));
            batch.reads.push(BatchedRead { caller_index: 0, shard, operation });
        }
        let id = self.cluster.send_request(node, Request::Reads(batch));
        self.read_batches.insert(id, sent);
        id
    }

    /// Returns the responses that the batch `id` has had so far, in the order of its reads.
    pub fn get_read_responses(&self, id: RequestId) -> Vec<Option<Response>> {
        self.read_batches[&id].iter().map(|(_, response)| response.clone()).collect()
    }

    pub(super) fn check_batch_response(&mut self, id: RequestId, response: Response) -> Verdict {
        let sent = self.read_batches.get_mut(&id).expect("the batch was sent");
        let reads = match response {
            Response::Reads(reads) => reads,
            // The connection was closed.
            Response::Failed(_) => return Ok(()),
            response => violate!("response", "a batch of reads got {response:?}"),
        };
        for (index, response) in reads.results {
            let response = super::normalize_response(response);
            self.checker.check_response(sent[index as usize].0, &response)?;
            let is_answer = !matches!(response, Response::Failed(_));
            self.checker.counters.add("paths/batched reads", is_answer.into());
            let earlier = sent[index as usize].1.replace(response);
            require!(earlier.is_none(), "response", "read {index} of batch {id} has two results");
        }
        let is_complete = sent.iter().all(|(_, response)| response.is_some());
        require!(is_complete == reads.is_last, "response", "batch {id} has {sent:?}");
        Ok(())
    }
}
