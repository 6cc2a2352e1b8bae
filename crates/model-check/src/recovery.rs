//! The progress property: what a run without further faults achieves from a given state.

use std::collections::VecDeque;

use bursa_ledger::Limits;
use bursa_protocol::{LedgerConfig, ShardId, Transfer};

use crate::properties::{Violation, check_safety, ensure};
use crate::scenario::create_transfer;
use crate::shard::{Envelope, Input, Shard};

/// A source notices a lost delivery at the latest at the second seal after it.
const HANDOVER_BLOCKS: u64 = 2;

/// Far more steps than the work between two seals takes, unless messages circulate for ever.
const STEP_COUNT_MAX: usize = 1000;

/// Checks that every open transfer finishes within the bound after all messages in the network
/// are lost, and that each of `pairs` can then settle a new one, so that no window is stuck.
///
/// A run that delivers some of those messages first passes through a state that is checked itself.
pub fn check_progress(
    config: &LedgerConfig,
    mut shards: Vec<Shard>,
    pairs: impl Iterator<Item = (ShardId, ShardId)>,
) -> Result<(), Violation> {
    run_until_finished(config, &mut shards)?;
    let transfers: Vec<_> =
        (1000..).zip(pairs).map(|(number, (from, to))| create_transfer(number, from, to)).collect();
    for transfer in &transfers {
        shards[transfer.from as usize].handle(Input::Submit(vec![*transfer]));
    }
    run_until_finished(config, &mut shards)?;
    let is_credited = |transfer: &Transfer| {
        shards[transfer.from as usize].reported_credited.contains(&transfer.id)
    };
    ensure(transfers.iter().all(is_credited), Violation::Progress)
}

fn run_until_finished(config: &LedgerConfig, shards: &mut [Shard]) -> Result<(), Violation> {
    let is_finished = |shard: &Shard| {
        shard.open_requests.is_empty() && shard.committed.ledger.get_summary().outbox_receipts == 0
    };
    run_until_idle(shards, [], |_| true)?;
    for _ in 0..HANDOVER_BLOCKS + Limits::new(config).delay_bound_blocks {
        check_safety(config, &Vec::from_iter(&*shards))?;
        if shards.iter().all(is_finished) {
            return Ok(());
        }
        run_block(shards, |_| true)?;
    }
    Err(Violation::Progress)
}

/// Seals a block on every shard, and runs the work that follows.
pub fn run_block(
    shards: &mut [Shard],
    is_delivered: fn(&Envelope) -> bool,
) -> Result<(), Violation> {
    let seals: Vec<_> = shards.iter().map(|shard| (shard.id, Input::BuildSeal)).collect();
    run_until_idle(shards, seals, is_delivered)
}

/// Handles `inputs`, delivers messages and commits entries, without advancing a clock.
fn run_until_idle(
    shards: &mut [Shard],
    inputs: impl IntoIterator<Item = (ShardId, Input)>,
    is_delivered: fn(&Envelope) -> bool,
) -> Result<(), Violation> {
    let mut queue = VecDeque::from_iter(inputs);
    for _ in 0..STEP_COUNT_MAX {
        let get_work = |shard: &Shard| match shard.has_entry_in_flight() {
            true => Some((shard.id, Input::CommitEntry)),
            false => shard.has_work().then_some((shard.id, Input::BuildEntry)),
        };
        let Some((id, input)) = queue.pop_front().or_else(|| shards.iter().find_map(get_work))
        else {
            return Ok(());
        };
        let shard = &mut shards[id as usize];
        queue.extend(
            shard
                .handle(input)
                .into_iter()
                .filter(is_delivered)
                .map(|sent| (sent.to, Input::Receive(sent))),
        );
        ensure(shard.committed.violation.is_none(), Violation::Invariant)?;
    }
    Err(Violation::Progress)
}
