//! Times references, refunds, splits and transactions beside plain transfers. Moves money, so give it the
//! `client.toml` of a scratch cluster that was created with `--accounts 1000000 --initial-balance 1000000`.

use std::error::Error;
use std::time::{Duration, Instant};

use bursa_client::protocol::{
    DetailedTransfer, Leg, TransactionPosting, Transfer, TransferResult, Wait,
};
use bursa_client::{Client, ClientConfig, ClientError, create_transfer_id};

const ACCOUNT_COUNT: u64 = 1_000_000;
const AMOUNT: u64 = 100;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args().nth(1).ok_or("usage: time_details CLIENT_TOML")?;
    let client = &Client::connect(&ClientConfig::load(path)?).await?;
    for (count, repeat_count) in [(1_u64, 101), (200_000, 5)] {
        let mut durations = [(); 7].map(|()| Vec::new());
        for _ in 0..repeat_count {
            let originals = Vec::from_iter((0..count).map(|_| create_transfer()));
            let add_reference = |_| {
                DetailedTransfer::from(create_transfer())
                    .with_reference("x".repeat(64).parse().ok())
            };
            let create_batch = |kind| match kind {
                0 => originals.iter().map(|&original| original.into()).collect(),
                1 => originals.iter().map(create_refund).collect(),
                2 => (0..count).map(add_reference).collect(),
                3 => (0..count).map(|_| create_split(2)).collect(),
                4 => (0..count.div_ceil(10)).map(|_| create_split(16)).collect(),
                5 => (0..count).map(|_| create_transaction(client.get_shard_count())).collect(),
                _ => (0..count.min(AMOUNT - 1)).map(|_| create_refund(&originals[0])).collect(),
            };
            for (kind, durations) in durations.iter_mut().enumerate() {
                let batch: Vec<_> = create_batch(kind);
                durations.push((batch.len(), time_batch(client, batch).await?));
            }
        }
        let names =
            ["plain", "refund", "reference", "2 legs", "16 legs", "2 postings", "further refund"];
        for (name, mut durations) in names.into_iter().zip(durations) {
            durations.sort();
            let ((count, median), (_, max)) =
                (durations[repeat_count / 2], durations[repeat_count - 1]);
            println!("{name:16} x {count:<8} median {median:10.1?}  max {max:10.1?}");
        }
    }
    Ok(())
}

fn draw_payee(from: u64) -> u64 {
    (from + rand::random_range(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT
}

fn create_transfer() -> Transfer {
    let from = rand::random_range(0..ACCOUNT_COUNT);
    Transfer { id: create_transfer_id(), from, to: draw_payee(from), amount: AMOUNT, max_fee: 1000 }
}

fn create_refund(original: &Transfer) -> DetailedTransfer {
    let refund = Transfer { from: original.to, to: original.from, amount: 1, ..create_transfer() };
    DetailedTransfer::from(refund).with_refund_of(Some(original.id))
}

fn create_split(leg_count: usize) -> DetailedTransfer {
    let Transfer { id, from, max_fee, .. } = create_transfer();
    let legs = (0..leg_count).map(|_| Leg { to: draw_payee(from), amount: 1 }).collect();
    DetailedTransfer::from_legs(id, from, legs, max_fee).expect("it has legs")
}

/// Two payers of one shard each pay a payee of any shard.
fn create_transaction(shard_count: u32) -> DetailedTransfer {
    let Transfer { id, from, max_fee, .. } = create_transfer();
    let second_payer =
        from.checked_sub(shard_count.into()).unwrap_or(from + u64::from(shard_count));
    let postings =
        [from, second_payer].map(|from| TransactionPosting::new(from, draw_payee(from), 1));
    DetailedTransfer::from_postings(id, &postings, max_fee).expect("it has postings")
}

/// Returns the time until every transfer is credited, with resends of those that are refused.
async fn time_batch(
    client: &Client,
    mut batch: Vec<DetailedTransfer>,
) -> Result<Duration, ClientError> {
    let started_at = Instant::now();
    while !batch.is_empty() {
        let mut results =
            client.transfer_detailed(batch.clone(), Wait::Credited).await?.into_iter();
        batch.retain(|transfer| match results.next() {
            Some(result @ TransferResult::Rejected { .. }) => panic!("{transfer:?} got {result:?}"),
            result => !matches!(result, Some(TransferResult::Credited { .. })),
        });
    }
    Ok(started_at.elapsed())
}
