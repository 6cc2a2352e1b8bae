//! The safety properties, judged on the committed state of all shards at one instant.
//!
//! Each shard has one account, whose id is that of the shard.

use std::collections::BTreeSet;

use bursa_ledger::Limits;
use bursa_protocol::{LedgerConfig, PairStatus, Record, RecordKind};

use crate::shard::Shard;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// `Ledger::apply` refused an entry of its own leader.
    Invariant,
    HaltedPair,
    /// An id was settled twice.
    DuplicateId,
    /// A pair's credits are not its first `next_expected` debits, once each and in order.
    CreditSequence,
    /// A receipt left the outbox before it was credited.
    EarlyAcknowledgement,
    /// A backlog holds more than the source has saved, or lost a receipt without crediting it.
    Backlog,
    Conservation,
    /// A source saved more than its destination has granted.
    Window,
    WindowBudget,
    /// A client was told of a debit or credit that is not committed.
    FalseReply,
    /// A fault-free run does not finish the open transfers, or a new one, within the bound.
    Progress,
}

pub fn ensure(condition: bool, violation: Violation) -> Result<(), Violation> {
    if condition { Ok(()) } else { Err(violation) }
}

pub fn check_safety(config: &LedgerConfig, shards: &[&Shard]) -> Result<(), Violation> {
    let mut total = 0;
    for &shard in shards {
        check_shard(config, shard)?;
        let ledger = &shard.committed.ledger;
        total += ledger.get_account(shard.id.into()).unwrap().balance;
        total += ledger.get_summary().fee_balance;
        for outgoing in ledger.get_pairs() {
            total += check_pair(shard, &outgoing, shards[outgoing.peer as usize])?;
        }
    }
    ensure(total == config.account_count * config.initial_balance, Violation::Conservation)?;

    let get_ids = |kind| -> BTreeSet<_> {
        shards.iter().flat_map(|shard| get_records(shard, kind)).map(|record| record.id).collect()
    };
    let (debited, credited) = (get_ids(RecordKind::Debit), get_ids(RecordKind::Credit));
    let is_truthful = |shard: &&Shard| {
        shard.reported_saved.is_subset(&debited) && shard.reported_credited.is_subset(&credited)
    };
    ensure(shards.iter().all(is_truthful), Violation::FalseReply)
}

fn check_shard(config: &LedgerConfig, shard: &Shard) -> Result<(), Violation> {
    ensure(shard.committed.violation.is_none(), Violation::Invariant)?;
    let pairs = shard.committed.ledger.get_pairs();
    ensure(pairs.iter().all(|pair| !pair.halted), Violation::HaltedPair)?;
    let granted: u64 = pairs.iter().map(|pair| pair.granted_window).sum();
    ensure(granted <= Limits::new(config).window_budget, Violation::WindowBudget)?;
    let mut ids = BTreeSet::new();
    let mut settling = shard.committed.records.iter().filter(|record| record.kind.settles_id());
    ensure(settling.all(|record| ids.insert(record.id)), Violation::DuplicateId)
}

/// Returns the amount in flight from `source` to `destination`.
fn check_pair(
    source: &Shard,
    outgoing: &PairStatus,
    destination: &Shard,
) -> Result<u64, Violation> {
    let pairs = destination.committed.ledger.get_pairs();
    let incoming = pairs.iter().find(|pair| pair.peer == source.id).unwrap();
    let get_stream = |shard, kind| -> Vec<_> {
        get_records(shard, kind)
            .filter(|record| (record.from, record.to) == (source.id.into(), destination.id.into()))
            .map(|record| (record.sequence, record.id, record.amount))
            .collect()
    };
    let (debits, credits) =
        (get_stream(source, RecordKind::Debit), get_stream(destination, RecordKind::Credit));
    let is_prefix = debits.starts_with(&credits)
        && credits.len() as u64 == incoming.next_expected
        && debits.iter().map(|debit| debit.0).eq(0..outgoing.next_send);
    ensure(is_prefix, Violation::CreditSequence)?;
    ensure(outgoing.acknowledged <= incoming.next_expected, Violation::EarlyAcknowledgement)?;
    let arrived_end = incoming.next_expected + incoming.backlog;
    let highest_end = destination.committed.arrived_ends.get(&source.id).copied().unwrap_or(0);
    ensure((highest_end..=outgoing.next_send).contains(&arrived_end), Violation::Backlog)?;
    let in_flight = &debits[credits.len()..];
    ensure(in_flight.len() as u64 <= incoming.granted_window, Violation::Window)?;
    Ok(in_flight.iter().map(|debit| debit.2).sum())
}

fn get_records(shard: &Shard, kind: RecordKind) -> impl Iterator<Item = &Record> {
    shard.committed.records.iter().filter(move |record| record.kind == kind)
}
