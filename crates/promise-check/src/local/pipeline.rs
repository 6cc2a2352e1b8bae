//! Faults of a leader whose metrics show several log entries in flight.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rand::seq::SliceRandom;

use super::injector::{FAULT_DURATION, Injector};
use crate::record::{Call, ShardIndex};
use crate::session::RECOVERY_TIMEOUT;

/// By default, only 16,384 pending transfers make an entry follow one in flight.
pub const TUNING: &str = "pipelined_records_min = 1\n";

/// The run must propose this many entries behind another one in flight.
const MIN_PIPELINED_ENTRY_COUNT: u64 = 2000;
const FAULT_REPEAT_COUNT: usize = 3;
/// Shorter than the time after which a leader without a majority steps down.
const FOLLOWER_PAUSE_TIMEOUT: Duration = Duration::from_millis(500);
/// A pause fails if it meets a seal or another barrier in flight, which no entry follows. A slower
/// machine has more of those and takes longer to recover from each pause, so the bound is no time.
const PAUSE_COUNT_MAX: usize = 100;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Each begins while the followers are paused, with the entries in their sockets' buffers.
#[derive(Clone, Copy, Debug)]
enum Fault {
    /// The followers may receive any prefix of the entries.
    KillLeader,
    /// The deposed leader resumes with its entries still in flight.
    PauseLeader,
    WipeLeader,
    /// Only the leader keeps the entries, and returns after a new one has overwritten them.
    KillAllAndDelayLeader,
    /// Only the leader keeps the entries, which become the vote floor of the others.
    RebootAll,
}

/// Sums the nodes' counters across their restarts. It misses what a killed process last counted.
struct EntryCounter {
    last_values: Vec<u64>,
    total: u64,
}

impl Injector<'_, '_> {
    pub fn inject_pipeline_faults(&mut self) -> Result<()> {
        use Fault::*;
        let faults = [KillLeader, PauseLeader, WipeLeader, KillAllAndDelayLeader, RebootAll];
        let mut schedule = faults.repeat(FAULT_REPEAT_COUNT);
        schedule.shuffle(self.rng);
        let mut counter = EntryCounter { last_values: self.read_entry_counters()?, total: 0 };
        for fault in schedule {
            self.count_entries(&mut counter)?;
            let nodes = self.pause_followers_behind_entries()?;
            self.session.record_fault(format!("{fault:?} with several entries in flight"), &nodes);
            self.inject_pipeline_fault(fault, &nodes)?;
            self.cluster.start_nodes(&nodes)?;
            self.wait_until_recovered()?;
        }
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while self.count_entries(&mut counter)? < MIN_PIPELINED_ENTRY_COUNT {
            let total = counter.total;
            ensure!(
                Instant::now() < deadline,
                "expected {MIN_PIPELINED_ENTRY_COUNT} pipelined entries, got {total}"
            );
            thread::sleep(FAULT_DURATION);
        }
        let call = Call::CountPipelinedEntries { count: counter.total };
        self.session.record_calls(self.session.get_time(), [call]);
        Ok(())
    }

    /// `nodes` starts with the leader.
    fn inject_pipeline_fault(&mut self, fault: Fault, nodes: &[usize]) -> Result<()> {
        let (leader, followers) = (nodes[0], &nodes[1..]);
        match fault {
            Fault::KillLeader | Fault::WipeLeader => {
                self.cluster.kill_nodes(&[leader])?;
                if let Fault::WipeLeader = fault {
                    self.cluster.get_state(leader).wipe()?;
                }
                self.resume_nodes(followers)?;
                self.require_progress(followers[0], Duration::ZERO)
            }
            Fault::PauseLeader => {
                self.cluster.pause_node(leader)?;
                self.resume_nodes(followers)?;
                self.require_progress(followers[0], Duration::ZERO)?;
                self.cluster.resume_node(leader)
            }
            Fault::KillAllAndDelayLeader => {
                self.cluster.kill_nodes(nodes)?;
                self.cluster.start_nodes(followers)?;
                self.require_progress(followers[0], Duration::ZERO)
            }
            Fault::RebootAll => {
                self.cluster.kill_nodes(nodes)?;
                self.cluster.erase_runtime_directories(nodes)
            }
        }
    }

    /// Returns the nodes of a shard, its leader first, once that has at least two entries in flight.
    /// None can commit while the followers stay paused.
    fn pause_followers_behind_entries(&mut self) -> Result<Vec<usize>> {
        for _ in 0..PAUSE_COUNT_MAX {
            let (shard, nodes) = self.draw_observable_shard()?;
            let leader = nodes[0];
            nodes[1..].iter().try_for_each(|&node| self.cluster.pause_node(node))?;
            let name = format!("bursa_replica_entries_in_flight{{shard=\"{shard}\"}}");
            let pause_end = Instant::now() + FOLLOWER_PAUSE_TIMEOUT;
            while Instant::now() < pause_end {
                if self.session.http.read_metric(leader, &name) >= Some(2) {
                    return Ok(nodes);
                }
                thread::sleep(POLL_INTERVAL);
            }
            self.resume_nodes(&nodes[1..])?;
            self.wait_until_recovered()?;
        }
        bail!("no leader had several entries in flight in {PAUSE_COUNT_MAX} pauses")
    }

    /// Returns a shard and its nodes, the leader first. That node does not lead shard 0, since its
    /// metrics would wait for the paused nodes.
    fn draw_observable_shard(&mut self) -> Result<(ShardIndex, Vec<usize>)> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            ensure!(Instant::now() < deadline, "one node leads every shard");
            let shard = self.draw_shard();
            let leader = self.read_leader(shard)?;
            let mut nodes = self.draw_replicas(shard)?;
            nodes.sort_by_key(|&node| node != leader);
            if nodes[0] == leader && leader != self.read_leader(0)? {
                return Ok((shard, nodes));
            }
        }
    }

    fn resume_nodes(&self, nodes: &[usize]) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.cluster.resume_node(node))
    }

    fn read_entry_counters(&mut self) -> Result<Vec<u64>> {
        let name = "bursa_entries_pipelined_total";
        let read_counter =
            |node| self.session.retry_until(name, |session| session.http.read_metric(node, name));
        self.cluster.list_nodes().into_iter().map(read_counter).collect()
    }

    /// Returns the new total.
    fn count_entries(&mut self, counter: &mut EntryCounter) -> Result<u64> {
        let values = self.read_entry_counters()?;
        for (&value, &last_value) in values.iter().zip(&counter.last_values) {
            counter.total += value.checked_sub(last_value).unwrap_or(value);
        }
        counter.last_values = values;
        Ok(counter.total)
    }
}
