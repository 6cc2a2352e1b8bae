//! Sends the pending rows, at a separate pace for each destination shard.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bursa_client::{ClientError, PayrollClient, TransferOutcomes};
use bursa_protocol::{
    AccountId, Amount, BATCH_LENGTH_MAX, ShardId, Transfer, TransferResult, UnknownReason,
};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use crate::{Entry, Payroll, RowState};

/// Unanswered rows over all destinations. This leaves the payer's shard room for other payers.
const IN_FLIGHT_ROWS_MAX: usize = 1 << 16;

/// The window with which a refusing destination is probed.
const WINDOW_MIN: usize = 16;

const RETRY_DELAY_MIN: Duration = Duration::from_millis(20);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub struct PaymentOptions {
    /// The highest fee for each row.
    pub max_fee: Amount,
    /// A destination that settles no row for this long is left for a later run.
    pub stall_timeout: Duration,
    pub allows_repeated_payee: bool,
    /// See [`crate::Overrides::pays_pending`].
    pub pays_pending: bool,
}

/// The rows that still have to be sent to one shard. Each has an `account`.
type Queue<'a> = VecDeque<&'a mut Entry>;

struct Sender<'a, F> {
    client: &'a PayrollClient,
    is_stopping: &'a AtomicBool,
    payer: AccountId,
    options: PaymentOptions,
    window_max: usize,
    on_progress: F,
}

impl Payroll {
    /// Pays the pending rows of the batch, which must be open, and sends no more once
    /// `is_stopping` is set. `on_progress` receives the number of rows that have just settled.
    ///
    /// If the call fails or is dropped, the rows in flight are left with an unknown outcome.
    pub async fn pay_rows(
        &mut self,
        options: PaymentOptions,
        is_stopping: &AtomicBool,
        on_progress: impl Fn(usize),
    ) -> Result<(), ClientError> {
        let mut queues = BTreeMap::<ShardId, Queue>::new();
        for entry in &mut self.entries {
            if let (RowState::Pending, Some(account)) = (entry.state, entry.account) {
                queues.entry(self.client.get_shard(account)).or_default().push_back(entry);
            }
        }
        let window_max =
            (IN_FLIGHT_ROWS_MAX / queues.len().max(1)).clamp(WINDOW_MIN, BATCH_LENGTH_MAX);
        let sender = Sender {
            client: &self.batch_client,
            is_stopping,
            payer: self.payer.id,
            options,
            window_max,
            on_progress,
        };
        try_join_all(queues.into_values().map(|queue| sender.drain_queue(queue))).await?;
        Ok(())
    }
}

/// Whether the attempt has saved nothing and never will. That says nothing about earlier attempts.
const fn is_refusal(result: TransferResult) -> bool {
    matches!(
        result,
        TransferResult::RetryLater { .. }
            | TransferResult::Unknown { reason: UnknownReason::Overloaded }
    )
}

impl<F: Fn(usize)> Sender<'_, F> {
    /// Offers twice what the destination last took, so that refusals stay proportional to progress.
    async fn drain_queue(&self, mut queue: Queue<'_>) -> Result<(), ClientError> {
        let mut window = self.window_max;
        let mut last_progress = Instant::now();
        while !queue.is_empty() && !self.is_stopping.load(Ordering::Relaxed) {
            let (settled_count, retry_delay) = self.send_window(&mut queue, window).await?;
            (self.on_progress)(settled_count);
            window = (2 * settled_count).clamp(WINDOW_MIN, self.window_max);
            if settled_count > 0 {
                last_progress = Instant::now();
            } else if last_progress.elapsed() >= self.options.stall_timeout {
                break;
            } else {
                sleep(retry_delay.clamp(RETRY_DELAY_MIN, RETRY_DELAY_MAX)).await;
            }
        }
        Ok(())
    }

    /// Sends the first `window` rows, and leaves those that did not settle at the queue's front.
    /// Returns the number that settled, and the delay that the ledger asked for.
    async fn send_window(
        &self,
        queue: &mut Queue<'_>,
        window: usize,
    ) -> Result<(usize, Duration), ClientError> {
        let mut rows: Vec<_> = queue.drain(..window.min(queue.len())).collect();
        let in_flight = RowState::Sent(TransferResult::Unknown { reason: UnknownReason::Timeout });
        let previous_states = Vec::from_iter(
            rows.iter_mut().map(|entry| std::mem::replace(&mut entry.state, in_flight)),
        );
        let transfers = rows.iter().map(|entry| Transfer {
            id: entry.id,
            from: self.payer,
            to: entry.account.expect("a queued row has an account"),
            amount: entry.row.amount,
            max_fee: self.options.max_fee,
        });
        let PaymentOptions { allows_repeated_payee, pays_pending, .. } = self.options;
        let payment =
            self.client.pay_rows(transfers.collect(), allows_repeated_payee, pays_pending);
        let TransferOutcomes { results, retry_after_ms: shed_delay_ms } = payment.await?;

        let (mut settled_count, mut retry_delay_ms) = (0, 0);
        for ((entry, result), previous_state) in
            rows.into_iter().zip(results).zip(previous_states).rev()
        {
            // An attempt with an unknown outcome may still land after a later one was refused.
            let stays_unknown = is_refusal(result)
                && matches!(previous_state, RowState::Sent(previous) if !is_refusal(previous));
            entry.state = if stays_unknown { previous_state } else { RowState::Sent(result) };
            match result {
                TransferResult::RetryLater { retry_after_ms, .. } => {
                    retry_delay_ms = retry_delay_ms.max(retry_after_ms);
                    queue.push_front(entry);
                }
                TransferResult::Unknown { .. } => queue.push_front(entry),
                _ => settled_count += 1,
            }
        }
        // Unlike a destination's refusal, an overloaded source asks for a pause whatever has settled.
        if shed_delay_ms > 0 {
            sleep(Duration::from_millis(shed_delay_ms.into())).await;
        }
        Ok((settled_count, Duration::from_millis(retry_delay_ms.into())))
    }
}
