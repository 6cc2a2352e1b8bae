//! Faults of two nodes at once, which five replicas must survive without a loss or an operator.

use std::thread;

use anyhow::Result;
use rand::seq::SliceRandom;

use super::injector::{FAULT_DURATION, Injector};

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillTwoOfFive,
    PauseTwoOfFive,
    WipeTwoOfFive,
    RebootBesideDeadVoterOfFive,
    RebootAllFive,
    /// Two nodes lag, a third is down, and the two others return with rebooted images.
    RollBackTwoWitnesses,
    /// The same with one image and one empty disk.
    RollBackAndWipeTwoWitnesses,
    /// To three and back to five, each time with a kill.
    ChangeReplicaCount,
}

impl Injector<'_, '_> {
    pub fn inject_double_faults(&mut self) -> Result<()> {
        use Fault::*;
        let mut schedule = [
            KillTwoOfFive,
            PauseTwoOfFive,
            WipeTwoOfFive,
            RebootBesideDeadVoterOfFive,
            RebootAllFive,
            RollBackTwoWitnesses,
            RollBackAndWipeTwoWitnesses,
            ChangeReplicaCount,
        ];
        schedule.shuffle(self.rng);
        for fault in schedule {
            let shard = self.draw_shard();
            let nodes = self.draw_replicas(shard)?;
            self.record_fault(fault, &nodes);
            self.inject_double_fault(fault, &nodes)?;
            self.cluster.start_nodes(&self.cluster.list_nodes())?;
            self.wait_until_recovered()?;
        }
        Ok(())
    }

    /// `nodes` are the five of one shard.
    fn inject_double_fault(&mut self, fault: Fault, nodes: &[usize]) -> Result<()> {
        let (targets, live_node) = (&nodes[..2], nodes[2]);
        match fault {
            Fault::KillTwoOfFive | Fault::WipeTwoOfFive => {
                self.cluster.kill_nodes(targets)?;
                if let Fault::WipeTwoOfFive = fault {
                    targets.iter().try_for_each(|&node| self.cluster.get_state(node).wipe())?;
                }
                self.require_progress(live_node, FAULT_DURATION)
            }
            Fault::PauseTwoOfFive => {
                targets.iter().try_for_each(|&node| self.cluster.pause_node(node))?;
                self.require_progress(live_node, 2 * FAULT_DURATION)?;
                targets.iter().try_for_each(|&node| self.cluster.resume_node(node))
            }
            Fault::RebootBesideDeadVoterOfFive => {
                self.cluster.kill_nodes(&nodes[..1])?;
                self.reboot_nodes(&nodes[1..2])?;
                self.wait_until_ready(nodes[1])?;
                // The shard now needs the vote of the rebooted node.
                self.cluster.kill_nodes(&[live_node])?;
                self.require_progress(nodes[1], FAULT_DURATION)
            }
            Fault::RebootAllFive => self.reboot_nodes(nodes),
            Fault::RollBackTwoWitnesses => self.roll_back_witnesses(nodes, false),
            Fault::RollBackAndWipeTwoWitnesses => self.roll_back_witnesses(nodes, true),
            Fault::ChangeReplicaCount => {
                self.change_replica_count("3", nodes[0])?;
                self.change_replica_count("5", nodes[1])
            }
        }
    }

    fn roll_back_witnesses(&mut self, nodes: &[usize], is_second_wiped: bool) -> Result<()> {
        let (witnesses, lagging_nodes) = (&nodes[..2], &nodes[3..]);
        self.cluster.kill_nodes(witnesses)?;
        witnesses.iter().try_for_each(|&node| self.cluster.get_state(node).save_image())?;
        self.cluster.start_nodes(witnesses)?;
        self.wait_until_recovered()?;
        self.cluster.kill_nodes(lagging_nodes)?;
        self.require_progress(nodes[2], FAULT_DURATION)?;
        self.cluster.kill_nodes(&nodes[..3])?;
        self.cluster.erase_runtime_directories(witnesses)?;
        witnesses.iter().try_for_each(|&node| self.cluster.get_state(node).restore_image())?;
        if is_second_wiped {
            self.cluster.get_state(witnesses[1]).wipe()?;
        }
        // If these four elect a leader, the commits of the previous step are lost.
        self.cluster.start_nodes(&[witnesses, lagging_nodes].concat())?;
        thread::sleep(2 * FAULT_DURATION);
        Ok(())
    }

    fn change_replica_count(&mut self, count: &str, killed_node: usize) -> Result<()> {
        let arguments = ["cluster", "set-replica-count", count];
        self.cluster.cli.require_success(&[&arguments[..], &["--no-wait"]].concat())?;
        self.cluster.kill_nodes(&[killed_node])?;
        thread::sleep(FAULT_DURATION);
        self.cluster.start_nodes(&[killed_node])?;
        self.cluster.cli.require_success(&arguments)?;
        self.wait_until_recovered()
    }
}
