//! The progress property: what a run without further faults achieves from a given state.

use std::collections::VecDeque;

use bursa_ledger::Limits;
use bursa_protocol::{LedgerConfig, PairStatus, ShardId, Transfer};

use crate::properties::{Violation, check_safety, ensure};
use crate::scenario::create_transfer;
use crate::shard::{Envelope, Input, Shard};

/// A source notices a lost delivery at the latest at the second seal after it.
const HANDOVER_BLOCKS: u64 = 2;

/// Far more steps than the work between two seals takes, unless messages circulate for ever.
const STEP_COUNT_MAX: usize = 1000;

/// Checks that after all messages in the network are lost, every saved receipt arrives and every
/// open transfer finishes within its bound. Each of `pairs` must then settle a new transfer, which
/// shows that no window is stuck.
///
/// A run that delivers some of those messages first passes through a state that is checked itself.
pub fn check_progress(
    config: &LedgerConfig,
    mut shards: Vec<Shard>,
    pairs: impl Iterator<Item = (ShardId, ShardId)>,
) -> Result<(), Violation> {
    check_backlogs_drain(config, shards.clone())?;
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

/// Checks that each backlog is credited within the bound if no message ever arrives again, and
/// every block has a new leader.
fn check_backlogs_drain(config: &LedgerConfig, mut shards: Vec<Shard>) -> Result<(), Violation> {
    let has_backlog = |shard: &Shard| shard.committed.ledger.get_summary().backlog > 0;
    shards.retain(has_backlog);
    for mut shard in shards {
        // The first block of the bound is for the transit.
        for _ in 1..Limits::new(config).delay_bound_blocks {
            for input in [Input::ChangeLeader, Input::BuildSeal, Input::CommitEntry] {
                shard.handle(input);
            }
        }
        ensure(!has_backlog(&shard), Violation::Progress)?;
    }
    Ok(())
}

fn run_until_finished(config: &LedgerConfig, shards: &mut [Shard]) -> Result<(), Violation> {
    let is_finished = |shard: &Shard| {
        shard.open_requests.is_empty() && shard.committed.ledger.get_summary().outbox_receipts == 0
    };
    let saved: Vec<_> = shards.iter().map(|shard| shard.committed.ledger.get_pairs()).collect();
    run_until_idle(shards, [], |_| true)?;
    for block in 0..HANDOVER_BLOCKS + Limits::new(config).delay_bound_blocks {
        check_safety(config, &Vec::from_iter(&*shards))?;
        ensure(block < HANDOVER_BLOCKS || have_arrived(&saved, shards), Violation::Progress)?;
        if shards.iter().all(is_finished) {
            return Ok(());
        }
        run_block(shards, |_| true)?;
    }
    Err(Violation::Progress)
}

/// Whether the receipts in `saved`, the pairs of each source, are credited or in a backlog.
fn have_arrived(saved: &[Vec<PairStatus>], shards: &[Shard]) -> bool {
    shards.iter().all(|shard| {
        shard.committed.ledger.get_pairs().iter().all(|incoming| {
            let outgoing = saved[incoming.peer as usize].iter().find(|pair| pair.peer == shard.id);
            incoming.next_expected + incoming.backlog >= outgoing.unwrap().next_send
        })
    })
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
pub fn run_until_idle(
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
