//! One shard, with its Raft group reduced to "an entry commits, or is lost with its leader".

use std::collections::{BTreeMap, BTreeSet};

use bursa_ledger::{
    IdIndex, InvariantViolation, Leader, LeaderOptions, Ledger, Output, PairMessage, RequestId,
};
use bursa_protocol::{
    LedgerConfig, LedgerOperation, Record, Response, ShardId, Time, Transfer, TransferId,
    TransferResult, Wait,
};

#[derive(Clone, Debug)]
pub struct Shard {
    pub id: ShardId,
    pub committed: Applied,
    /// The state after the entry in flight.
    in_flight: Option<Applied>,
    pub leader: Leader,
    /// Also the leader's nonce, so no two shards share one.
    term: u64,
    now: Time,
    pub open_requests: BTreeMap<RequestId, Vec<Transfer>>,
    request_count: u64,
    /// The ids that clients were told are saved, and the subset that they were told is credited.
    pub reported_saved: BTreeSet<TransferId>,
    pub reported_credited: BTreeSet<TransferId>,
}

#[derive(Clone, Debug)]
pub struct Applied {
    pub ledger: Ledger,
    pub records: Vec<Record>,
    /// By source, the most receipts that were ever credited or in the backlog.
    pub arrived_ends: BTreeMap<ShardId, u64>,
    pub violation: Option<InvariantViolation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    Submit(Vec<Transfer>),
    Receive(Envelope),
    BuildEntry,
    /// Advances the shard's own clock to its next seal, and builds an entry.
    BuildSeal,
    CommitEntry,
    /// Replaces the leader. An entry in flight commits without its replies and messages. Losing
    /// it instead leaves the same state as never building it.
    ChangeLeader,
    /// A replica without a leader sends the committed receipts.
    SendUndelivered,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Envelope {
    pub from: ShardId,
    pub to: ShardId,
    /// `None` is the hint that `from` has a new leader.
    pub message: Option<PairMessage>,
}

impl Envelope {
    /// Returns the source and the destination of the pair that the message is about.
    pub fn get_pair(&self) -> (ShardId, ShardId) {
        let is_from_source = self.message.as_ref().is_some_and(PairMessage::expects_answer);
        if is_from_source { (self.from, self.to) } else { (self.to, self.from) }
    }
}

impl Shard {
    pub fn new(config: LedgerConfig, id: ShardId) -> Self {
        let (ledger, now) = (Ledger::new(config, id), Time::default());
        let term = u64::from(id) << 32 | 1;
        Self {
            id,
            leader: Leader::new(&ledger, LeaderOptions::default(), term, now),
            committed: Applied {
                ledger,
                records: Vec::new(),
                arrived_ends: BTreeMap::new(),
                violation: None,
            },
            in_flight: None,
            term,
            now,
            open_requests: BTreeMap::new(),
            request_count: 0,
            reported_saved: BTreeSet::new(),
            reported_credited: BTreeSet::new(),
        }
    }

    pub fn has_entry_in_flight(&self) -> bool {
        self.in_flight.is_some()
    }

    pub fn has_work(&self) -> bool {
        self.leader.has_work(self.now)
    }

    /// Returns the messages that the shard sends.
    pub fn handle(&mut self, input: Input) -> Vec<Envelope> {
        let (mut output, ledger) = (Output::default(), &self.committed.ledger);
        match input {
            Input::Submit(transfers) => {
                self.request_count += 1;
                self.open_requests.insert(self.request_count, transfers.clone());
                let operation = LedgerOperation::Transfer { transfers, wait: Wait::Credited };
                self.leader.submit(self.request_count, operation, &mut output);
            }
            Input::Receive(Envelope { from, message: Some(message), .. }) => {
                self.leader.receive(ledger, from, message, &mut output);
            }
            Input::Receive(Envelope { from, .. }) => {
                self.leader.handle_peer_leader_change(ledger, from, &mut output)
            }
            Input::BuildEntry => self.build_entry(),
            Input::BuildSeal => {
                self.now.monotonic = self.leader.get_next_seal();
                self.build_entry();
            }
            Input::CommitEntry => {
                self.committed = self.in_flight.take().expect("an entry is in flight");
                if self.committed.violation.is_none() {
                    self.leader.complete_entry(&self.committed.ledger, &mut output);
                }
            }
            Input::ChangeLeader => return self.change_leader(),
            Input::SendUndelivered => output.messages = ledger.get_undelivered_messages(),
        }
        for (request, response) in output.responses {
            self.record_response(request, response);
        }
        let address = |(to, message)| Envelope { from: self.id, to, message: Some(message) };
        output.messages.into_iter().map(address).collect()
    }

    fn build_entry(&mut self) {
        let Applied { ledger, records, .. } = &self.committed;
        let entry = self.leader.build_entry(ledger, &mut Records(records), self.now);
        let mut next = self.committed.clone();
        next.violation =
            next.ledger.apply(&entry, &mut |_, applied| next.records.extend(applied.iter())).err();
        for pair in
            next.ledger.get_pairs().into_iter().filter(|pair| pair.next_expected + pair.backlog > 0)
        {
            let end = next.arrived_ends.entry(pair.peer).or_default();
            *end = (pair.next_expected + pair.backlog).max(*end);
        }
        self.in_flight = Some(next);
    }

    fn change_leader(&mut self) -> Vec<Envelope> {
        if let Some(next) = self.in_flight.take() {
            self.committed = next;
        }
        let ledger = &self.committed.ledger;
        self.term += 1;
        self.leader = Leader::new(ledger, LeaderOptions::default(), self.term, self.now);
        self.open_requests.clear();
        let peers = ledger.get_pairs().into_iter().map(|pair| pair.peer);
        peers.map(|to| Envelope { from: self.id, to, message: None }).collect()
    }

    fn record_response(&mut self, request: RequestId, response: Response) {
        let Response::Transfers(updates) = response else { panic!("unexpected {response:?}") };
        let get_id = |index: u32| self.open_requests[&request][index as usize].id;
        for (index, result) in updates.results {
            match result {
                TransferResult::Saved { .. } => self.reported_saved.insert(get_id(index)),
                TransferResult::Credited { .. } => self.reported_credited.insert(get_id(index)),
                _ => continue,
            };
        }
        self.reported_credited.extend(updates.credited.into_iter().map(get_id));
        self.reported_saved.extend(&self.reported_credited);
        if updates.is_last {
            self.open_requests.remove(&request);
        }
    }
}

struct Records<'a>(&'a [Record]);

impl IdIndex for Records<'_> {
    fn find_settled(
        &mut self,
        transfers: &[Transfer],
        _first_event: u64,
        found: &mut Vec<(usize, bursa_protocol::DetailedRecord)>,
    ) {
        // Ids are unique across payers in every scenario.
        found.extend(transfers.iter().enumerate().filter_map(|(index, transfer)| {
            let is_match = |record: &&Record| record.id == transfer.id && record.kind.settles_id();
            Some((index, (*self.0.iter().find(is_match)?).into()))
        }));
    }
}
