//! Faults of a shard while large batches are pending at its leader.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;

use super::cluster::LocalCluster;
use super::injector::Injector;
use super::wal::damage_entries;
use crate::record::{Call, Outcome};
use crate::workload::{BURST_SHARD, Burst};

/// Three times the 16,384 pending transfers from which a leader has several entries in flight.
const PIPELINE_BURST: Burst = Burst { client_count: 12, batch_size: 4096 };
const OVERLOAD_BURST: Burst = Burst { client_count: 48, batch_size: 8192 };
const MAX_KILL_DELAY_MS: u64 = 300;
/// Shorter than the election timeout of starved nodes, so that the leader stays.
const STALL_DURATION: Duration = Duration::from_millis(400);
const RUN_DURATION: Duration = Duration::from_millis(20);
const MAX_STALL_COUNT: usize = 30;
const KILL_ROUND_COUNT: usize = 2;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Burst,
    KillLeaderDuringBurst,
    /// The leader dies with uncommitted entries, of which the followers may receive any prefix.
    KillLeaderBehindPausedFollowers,
    /// All replicas die with entries in flight, and each loses another entry of its WAL.
    DamageWalDuringBurst,
    /// All replicas run for a twentieth of the time. A leader that stalled alone would be replaced.
    Overload,
}

impl Injector<'_, '_> {
    pub fn inject_bursts(&mut self) -> Result<()> {
        use Fault::*;
        let kills = [KillLeaderDuringBurst, KillLeaderBehindPausedFollowers];
        for fault in
            [vec![Burst], kills.repeat(KILL_ROUND_COUNT), vec![Overload, DamageWalDuringBurst]]
                .concat()
        {
            let status = self.session.retry_until("a leader", |s| s.read_shard(BURST_SHARD))?;
            let mut nodes = self.draw_replicas(BURST_SHARD)?;
            nodes.sort_by_key(|&node| node != status.leader);
            self.record_fault(fault, &nodes);
            let burst = if let Overload = fault { OVERLOAD_BURST } else { PIPELINE_BURST };
            let seed = self.rng.random::<u32>().into();
            let first_index = self.session.operations.len();
            self.workload.send_burst(self.session, burst, seed, |is_answered| {
                inject_burst_fault(self.cluster, fault, &nodes, is_answered, self.rng)
            })?;
            self.log_outcomes(first_index);
            self.cluster.start_nodes(&nodes)?;
            self.wait_until_recovered()?;
        }
        Ok(())
    }

    fn log_outcomes(&self, first_index: usize) {
        let operations = &self.session.operations[first_index..];
        let count_sends = |expected| {
            let is_match =
                |call: &Call| matches!(call, Call::Send { outcome, .. } if *outcome == expected);
            operations.iter().filter(|operation| is_match(&operation.call)).count()
        };
        let (unknown, overloaded) =
            (count_sends(Outcome::Unknown), count_sends(Outcome::Overloaded));
        let total = operations.len();
        self.session
            .log_message(&format!("{total} calls: {unknown} unknown, {overloaded} overloaded"));
    }
}

/// `nodes` starts with the leader.
fn inject_burst_fault(
    cluster: &mut LocalCluster,
    fault: Fault,
    nodes: &[usize],
    is_answered: &dyn Fn() -> bool,
    rng: &mut StdRng,
) -> Result<()> {
    let (leader, followers) = (nodes[0], &nodes[1..]);
    let delay = Duration::from_millis(rng.random_range(0..MAX_KILL_DELAY_MS));
    match fault {
        Fault::Burst => {}
        Fault::KillLeaderDuringBurst => {
            thread::sleep(delay);
            cluster.kill_nodes(&[leader])?;
        }
        Fault::KillLeaderBehindPausedFollowers => {
            followers.iter().try_for_each(|&node| cluster.pause_node(node))?;
            thread::sleep(STALL_DURATION + delay);
            cluster.kill_nodes(&[leader])?;
            followers.iter().try_for_each(|&node| cluster.resume_node(node))?;
        }
        Fault::DamageWalDuringBurst => {
            thread::sleep(delay);
            cluster.kill_nodes(nodes)?;
            let states: Vec<_> = nodes.iter().map(|&node| cluster.get_state(node)).collect();
            damage_entries(&states, BURST_SHARD, rng)?;
            cluster.start_nodes(nodes)?;
        }
        Fault::Overload => {
            for _ in (0..MAX_STALL_COUNT).take_while(|_| !is_answered()) {
                nodes.iter().try_for_each(|&node| cluster.pause_node(node))?;
                thread::sleep(STALL_DURATION);
                nodes.iter().try_for_each(|&node| cluster.resume_node(node))?;
                thread::sleep(RUN_DURATION);
            }
        }
    }
    Ok(())
}
