//! The state of a shard at a past time.

use std::time::{Duration, UNIX_EPOCH};

use bursa_protocol::{
    AccountId, AccountPage, Amount, AssetId, FIRST_ASSET, PastState, RequestError, ShardId,
    UnknownReason, is_recovery_account, ops,
};
use tokio::time::Instant;

use crate::backoff::Backoff;
use crate::{Client, ClientError, format_time};

/// A time that is at most this far ahead of a shard's clock is waited for, so that a caller may
/// ask for its own present.
const CLOCK_SKEW_MAX: Duration = Duration::from_secs(5);

/// A shard's time stands still after a clock has jumped ahead.
const POLL_DELAY_MAX: Duration = Duration::from_millis(250);

impl Client {
    /// Returns the balance after every event at or before `unix_ms`, or `None` for an unknown
    /// account. The answer never changes, so a time in the future is an invalid argument.
    pub async fn get_balance_as_of(
        &self,
        account: AccountId,
        unix_ms: u64,
    ) -> Result<Option<Amount>, ClientError> {
        if is_recovery_account(account) {
            let message = "the recovery account has no statement, and so no past balance";
            return Err(ClientError::from_invalid_argument(message.into()));
        }
        let (shard, end_unix_ms) = (self.get_shard(account), unix_ms.saturating_add(1));
        let read_state = || async move {
            let query = ops::history::GetBalanceBefore { account, unix_ms: end_unix_ms };
            Ok(match self.call(shard, query).await? {
                None => PastState::Final(None),
                Some(PastState::Final(balance)) => PastState::Final(Some(balance)),
                Some(PastState::NotReached { clock_unix_ms }) => {
                    PastState::NotReached { clock_unix_ms }
                }
            })
        };
        let state = wait_for_clock(end_unix_ms, read_state).await?;
        check_clock_timeout(shard, end_unix_ms, &state)?;
        require_final(shard, unix_ms, state)
    }

    /// Waits for the shard of `account` to reach `unix_ms`, unless that is too far ahead, and
    /// returns whether it has. Fails if it has not reached a `unix_ms` that the local clock had passed.
    pub(crate) async fn wait_for_shard_time(
        &self,
        account: AccountId,
        unix_ms: u64,
    ) -> Result<bool, ClientError> {
        let shard = self.get_shard(account);
        // Read before the shard's clock, so that a slow response does not count as skew.
        let has_passed = UNIX_EPOCH.elapsed().is_ok_and(|now| now.as_millis() >= unix_ms.into());
        let read_state = || async move {
            // No shard has reached this time, so it reads no history. Any reader of `account` may ask.
            let query = ops::history::GetBalanceBefore { account, unix_ms: u64::MAX };
            Ok(match self.call(shard, query).await? {
                Some(PastState::NotReached { clock_unix_ms }) if clock_unix_ms < unix_ms => {
                    PastState::NotReached { clock_unix_ms }
                }
                // An unknown account reveals no time, and may be created before the next read.
                state => PastState::Final(state.is_some()),
            })
        };
        let state = wait_for_clock(unix_ms, read_state).await?;
        check_clock_timeout(shard, unix_ms, &state)?;
        match state {
            PastState::NotReached { clock_unix_ms } if has_passed => {
                Err(ClientError::Request(RequestError::Unavailable(format!(
                    "the period's end, {}, has passed by the local clock, but the time of shard \
                     {shard} is {}; retry later, and check both clocks",
                    format_time(unix_ms),
                    format_time(clock_unix_ms)
                ))))
            }
            state => Ok(state == PastState::Final(true)),
        }
    }

    /// Returns how many events `shard` recorded before `unix_ms`.
    pub async fn count_events_before(
        &self,
        shard: ShardId,
        unix_ms: u64,
    ) -> Result<PastState<u64>, ClientError> {
        let read_state =
            || async move { self.call(shard, ops::history::CountEventsBefore { unix_ms }).await };
        wait_for_clock(unix_ms, read_state).await
    }

    /// Returns up to `limit` accounts of `asset` on `shard`, after the `skipped_count` oldest.
    pub async fn get_account_page(
        &self,
        shard: ShardId,
        asset: AssetId,
        skipped_count: u64,
        limit: u32,
    ) -> Result<AccountPage, ClientError> {
        match asset {
            FIRST_ASSET => {
                self.call(shard, ops::accounts::GetAccountPage { skipped_count, limit }).await
            }
            _ => {
                let query = ops::groups::GetAssetAccountPage { asset, skipped_count, limit };
                self.call(shard, query).await
            }
        }
    }
}

/// Fails unless `shard` has reached `unix_ms`, which `state` is about.
pub fn require_final<T>(
    shard: ShardId,
    unix_ms: u64,
    state: PastState<T>,
) -> Result<T, ClientError> {
    match state {
        PastState::Final(value) => Ok(value),
        PastState::NotReached { clock_unix_ms } => {
            Err(ClientError::from_invalid_argument(format!(
                "{} is in the future; the time of shard {shard} is {}",
                format_time(unix_ms),
                format_time(clock_unix_ms)
            )))
        }
    }
}

/// Returns how far `unix_ms` is ahead of the shard's clock, if the shard is to be waited for.
fn get_clock_delay<T>(unix_ms: u64, state: &PastState<T>) -> Option<Duration> {
    let PastState::NotReached { clock_unix_ms } = *state else { return None };
    let delay = Duration::from_millis(unix_ms.saturating_sub(clock_unix_ms));
    (delay <= CLOCK_SKEW_MAX).then_some(delay)
}

/// Fails if [`wait_for_clock`] has timed out with `state`, since `unix_ms` may be the caller's past.
fn check_clock_timeout<T>(
    shard: ShardId,
    unix_ms: u64,
    state: &PastState<T>,
) -> Result<(), ClientError> {
    match get_clock_delay(unix_ms, state) {
        Some(_) => {
            Err(ClientError::Timeout { shard, reason: UnknownReason::Timeout, refusal: None })
        }
        None => Ok(()),
    }
}

/// Repeats `read_state` until the shard has reached `unix_ms`, unless that is too far ahead or the
/// shard's time does not advance.
async fn wait_for_clock<T, Read: Future<Output = Result<PastState<T>, ClientError>>>(
    unix_ms: u64,
    read_state: impl Fn() -> Read,
) -> Result<PastState<T>, ClientError> {
    let mut state = read_state().await?;
    // The shard reads its clock before a commit of any duration. So the timeout runs from the end
    // of the first read to the start of the last.
    let (deadline, mut backoff) = (Instant::now() + CLOCK_SKEW_MAX, Backoff::new(POLL_DELAY_MAX));
    while let Some(delay) = get_clock_delay(unix_ms, &state) {
        let read_time = deadline.min(Instant::now() + delay.max(backoff.take_delay()));
        tokio::time::sleep_until(read_time).await;
        state = read_state().await?;
        if read_time == deadline {
            break;
        }
    }
    Ok(state)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Waits for `unix_ms` on a shard whose clock starts at 0 and stops at `clock_max_ms`.
    async fn wait_with_commit_latency(
        unix_ms: u64,
        latency_ms: u64,
        clock_max_ms: u64,
    ) -> PastState<()> {
        let start = Instant::now();
        let read_state = || async move {
            let clock_unix_ms = clock_max_ms.min(start.elapsed().as_millis() as u64);
            tokio::time::sleep(Duration::from_millis(latency_ms)).await;
            Ok(match unix_ms <= clock_unix_ms {
                true => PastState::Final(()),
                false => PastState::NotReached { clock_unix_ms },
            })
        };
        wait_for_clock(unix_ms, read_state).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_time_within_the_skew_is_waited_for_at_any_commit_latency() {
        for latency_ms in [0, 600, 7000] {
            let state = wait_with_commit_latency(4900, latency_ms, u64::MAX).await;
            assert_eq!(state, PastState::Final(()), "latency_ms is {latency_ms}");
            let state = wait_with_commit_latency(5001, latency_ms, u64::MAX).await;
            assert_eq!(state, PastState::NotReached { clock_unix_ms: 0 });
            assert_eq!(check_clock_timeout(0, 5001, &state), Ok(()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_clock_that_stops_within_the_skew_is_a_timeout() {
        let start = Instant::now();
        let state = wait_with_commit_latency(4900, 0, 1000).await;
        assert_eq!(start.elapsed(), CLOCK_SKEW_MAX);
        assert!(matches!(check_clock_timeout(0, 4900, &state), Err(ClientError::Timeout { .. })));
    }
}
