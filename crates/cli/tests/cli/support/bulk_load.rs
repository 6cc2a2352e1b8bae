//! Loads that are large enough to starve a destination on a busy machine.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bursa_client::Client;
use bursa_protocol::{RetryReason, ShardId, Transfer, TransferResult, Wait};
use futures::future::join_all;

use super::{TestCluster, wait_until};

/// The documented silence after which a destination is unavailable.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(3);

/// A source counts the silence in seals. One can be in flight at its start, and two more can follow
/// immediately, on both sides of an interval's boundary.
const UNCERTAIN_BLOCK_COUNT: u32 = 3;

const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// Measures an upper bound of a destination's silence. A source answers a quote only after a round
/// trip to the destination, which ends any silence.
struct SilenceMonitor {
    /// Any transfer from the source to the destination.
    transfer: Transfer,
    /// When the last answered quote was sent.
    last_contact: Instant,
    past_silence_max: Duration,
}

impl SilenceMonitor {
    fn new(transfer: Transfer) -> Self {
        Self { transfer, last_contact: Instant::now(), past_silence_max: Duration::ZERO }
    }

    fn get_longest_silence(&self) -> Duration {
        self.past_silence_max.max(self.last_contact.elapsed())
    }

    /// Returns whether the destination has answered.
    async fn probe_destination(&mut self, client: &Client) -> bool {
        let start = Instant::now();
        let is_answered = client.get_quote(self.transfer.from, self.transfer.to).await.is_ok();
        if is_answered {
            (self.past_silence_max, self.last_contact) = (self.get_longest_silence(), start);
        }
        is_answered
    }

    async fn probe_periodically(&mut self, client: &Client) {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            self.probe_destination(client).await;
        }
    }
}

impl TestCluster {
    /// Sends `transfers` with `Wait::Credited`. Resends those that get `destination_unavailable`, and
    /// panics unless their destination was silent.
    #[track_caller]
    pub fn send_bulk_transfers(&self, transfers: &[Transfer]) -> Vec<TransferResult> {
        let mut results = self.send_monitored_transfers(transfers);
        wait_until("every destination is available", || {
            let indexes = Vec::from_iter((0..results.len()).filter(|&it| is_refused(&results[it])));
            let refused_transfers = Vec::from_iter(indexes.iter().map(|&index| transfers[index]));
            let resent = self.send_monitored_transfers(&refused_transfers);
            indexes.iter().zip(resent).for_each(|(&index, result)| results[index] = result);
            indexes.is_empty()
        });
        results
    }

    fn send_monitored_transfers(&self, transfers: &[Transfer]) -> Vec<TransferResult> {
        let client = &self.client;
        let get_pair = |it: &Transfer| (client.get_shard(it.from), client.get_shard(it.to));
        let mut monitors: BTreeMap<(ShardId, ShardId), SilenceMonitor> = BTreeMap::new();
        for transfer in transfers {
            monitors.entry(get_pair(transfer)).or_insert_with(|| SilenceMonitor::new(*transfer));
        }
        monitors.retain(|(source, destination), _| source != destination);
        // No monitor could measure a silence that began before it.
        wait_until("every destination answers a quote", || {
            let probes = monitors.values_mut().map(|monitor| monitor.probe_destination(client));
            self.block_on(join_all(probes)).into_iter().all(|is_answered| is_answered)
        });
        monitors.values_mut().for_each(|monitor| monitor.past_silence_max = Duration::ZERO);

        let results = self.block_on(async {
            let probes = join_all(monitors.values_mut().map(|it| it.probe_periodically(client)));
            let mut load = std::pin::pin!(client.transfer(transfers.to_vec(), Wait::Credited));
            tokio::select! {
                results = &mut load => results,
                // There is no monitor.
                _ = probes => load.await,
            }
        });
        let results = results.unwrap();
        let tolerance = client.get_map().ledger.get_block_interval() * UNCERTAIN_BLOCK_COUNT;
        for (transfer, _) in transfers.iter().zip(&results).filter(|(_, it)| is_refused(it)) {
            let pair = get_pair(transfer);
            let silence = monitors.get(&pair).map(SilenceMonitor::get_longest_silence);
            assert!(
                silence.is_some_and(|silence| silence + tolerance >= FAILOVER_TIMEOUT),
                "the pair {pair:?} got destination_unavailable, but its silence was {silence:?}"
            );
        }
        results
    }
}

fn is_refused(result: &TransferResult) -> bool {
    matches!(result, TransferResult::RetryLater { reason: RetryReason::DestinationUnavailable, .. })
}
