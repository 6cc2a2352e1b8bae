//! Times each kind of call. Moves money, so give it the `client.toml` of a scratch cluster that
//! was created with `--accounts 1000000 --initial-balance 1000000`.

use std::error::Error;
use std::time::Instant;

use bursa_client::protocol::{Capture, Hold, HoldResult, Transfer, TransferResult, Wait};
use bursa_client::{Client, ClientConfig, ClientError, create_transfer_id};
use tokio::task::JoinSet;

const ACCOUNT_COUNT: u64 = 1_000_000;
const CALLER_COUNT: usize = 4096;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args().nth(1).ok_or("usage: time_calls CLIENT_TOML")?;
    let client = &Client::connect(&ClientConfig::load(path)?).await?;
    let [sample] = create_transfers(1)[..] else { unreachable!() };
    let Transfer { from, to, id, .. } = sample;
    send_transfers(client, vec![sample]).await?;

    for (count, repeat_count) in [(1, 101), (ACCOUNT_COUNT, 3)] {
        let create_keys = || {
            let prefix = create_transfer_id();
            (0..count).map(|index| format!("{prefix}-{index}")).collect()
        };
        let transfer = || send_transfers(client, create_transfers(count));
        time_call(&format!("transfer x {count}"), repeat_count, transfer).await?;
        let hold = || hold_and_capture(client, create_transfers(count));
        time_call(&format!("hold and capture x {count}"), repeat_count, hold).await?;
        let get_accounts = || client.get_accounts((0..count).collect());
        time_call(&format!("get_accounts x {count}"), repeat_count, get_accounts).await?;
        let create_accounts = || client.create_accounts(create_keys());
        time_call(&format!("create_accounts x {count}"), repeat_count, create_accounts).await?;
    }
    let send_singly = || {
        let transfers = create_transfers(ACCOUNT_COUNT);
        async move {
            let mut callers = JoinSet::new();
            for share in transfers.chunks(transfers.len().div_ceil(CALLER_COUNT)) {
                let (client, share) = (client.clone(), share.to_vec());
                callers.spawn(async move {
                    for transfer in share {
                        send_transfers(&client, vec![transfer]).await?;
                    }
                    Ok(())
                });
            }
            callers.join_all().await.into_iter().collect::<Result<(), _>>()
        }
    };
    time_call(&format!("{ACCOUNT_COUNT} calls of transfer x 1"), 3, send_singly).await?;
    time_call("get_statement", 101, || client.get_statement(from, None, 100)).await?;
    time_call("trace", 101, || client.trace(from, id)).await?;
    time_call("get_quote", 101, || client.get_quote(from, to)).await?;
    time_call("audit", 11, || client.audit()).await?;
    Ok(())
}

fn create_transfers(count: u64) -> Vec<Transfer> {
    let create_transfer = |_| {
        let from = rand::random_range(0..ACCOUNT_COUNT);
        let to = (from + rand::random_range(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT;
        Transfer { id: create_transfer_id(), from, to, amount: 1, max_fee: 100 }
    };
    (0..count).map(create_transfer).collect()
}

async fn send_transfers(client: &Client, transfers: Vec<Transfer>) -> Result<(), ClientError> {
    for result in client.transfer(transfers, Wait::Credited).await? {
        assert!(matches!(result, TransferResult::Credited { .. }), "{result:?}");
    }
    Ok(())
}

fn hold_and_capture(
    client: &Client,
    transfers: Vec<Transfer>,
) -> impl Future<Output = Result<(), ClientError>> {
    let split_transfer = |Transfer { id, from, to, amount, max_fee }| {
        let hold = Hold { id, from, to, amount, expires_in_ms: 60_000 };
        (hold, Capture { id, from, amount: None, max_fee })
    };
    let (holds, captures) = transfers.into_iter().map(split_transfer).unzip();
    async {
        for result in client.create_holds(holds).await? {
            assert!(matches!(result, HoldResult::Held { .. }), "{result:?}");
        }
        for result in client.capture_holds(captures, Wait::Credited).await? {
            assert!(matches!(result, TransferResult::Credited { .. }), "{result:?}");
        }
        Ok(())
    }
}

/// Prints the median and the longest duration. Building the input is not timed.
async fn time_call<T, Call: Future<Output = Result<T, ClientError>>>(
    name: &str,
    repeat_count: usize,
    create_call: impl Fn() -> Call,
) -> Result<(), ClientError> {
    let mut durations = Vec::new();
    for _ in 0..repeat_count {
        let call = create_call();
        let started_at = Instant::now();
        call.await?;
        durations.push(started_at.elapsed());
    }
    durations.sort();
    let (median, max) = (durations[repeat_count / 2], durations[repeat_count - 1]);
    println!("{name:32} median {median:10.1?}  max {max:10.1?}");
    Ok(())
}
