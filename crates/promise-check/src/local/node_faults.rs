//! Faults that must lose nothing and need no operator.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::seq::{IndexedRandom, SliceRandom};

use super::CopyTool;
use super::injector::{FAULT_DURATION, Injector};
use super::wal::damage_entries;
use crate::record::{Call, ShardIndex};
use crate::workload::CONGESTED_SHARD;

/// Longer than most request timeouts, so that abandoned requests run on resumption.
const PAUSE_DURATION: Duration = Duration::from_millis(3500);
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const ERASE_COUNT: usize = 6;
const LEADER_KILL_COUNT: usize = 6;

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillOne,
    KillTwo,
    KillAll,
    /// One node reboots, and must then replace another voter, which is killed.
    RebootOne,
    /// A power loss, from which every node returns.
    RebootAll,
    /// The shard waits for the dead voter, and resumes by itself when that returns.
    RebootBesideDeadVoter(ShardIndex),
    Pause,
    /// Kills the leader of the flooded shard, again as soon as each restart is complete.
    KillLeaders,
    /// Erases one node after another, each as soon as the cluster is `healthy`.
    EraseInTurn,
    /// `chmod` on a stopped node is no restore, so it votes while another node is down.
    ChangePermissions,
    /// One node is killed, and an operator tries to recover a shard that still has its majority.
    RecoverIntactShard(ShardIndex),
    /// Each replica of the shard loses another of its latest entries.
    DamageWalOfAllReplicas(ShardIndex),
    LoseState(StateLoss),
    /// One node lags, a second is down, and a third, their only link, loses its state.
    LoseStateOfOnlyWitness(StateLoss),
}

#[derive(Clone, Copy, Debug)]
enum StateLoss {
    Wipe,
    Restore(CopyTool),
    /// After a reboot, only the peers can reveal it.
    RollBackImage {
        is_reboot: bool,
    },
    DamageFiles,
}

impl Injector<'_, '_> {
    pub fn inject_node_faults(&mut self, copy_tools: &[CopyTool]) -> Result<()> {
        use {Fault::*, StateLoss::*};
        let mut schedule =
            vec![KillOne, KillTwo, KillAll, Pause, KillLeaders, EraseInTurn, ChangePermissions];
        for loss in [Wipe, DamageFiles] {
            schedule.extend([LoseState(loss), LoseStateOfOnlyWitness(loss)]);
        }
        schedule.extend([RebootOne, RebootAll, RebootBesideDeadVoter(self.draw_shard())]);
        schedule.extend(
            [false, true].map(|is_reboot| LoseStateOfOnlyWitness(RollBackImage { is_reboot })),
        );
        schedule.extend(copy_tools.choose(self.rng).map(|&tool| LoseState(Restore(tool))));
        schedule.extend(copy_tools.iter().map(|&tool| LoseStateOfOnlyWitness(Restore(tool))));
        schedule.shuffle(self.rng);
        schedule.push(RecoverIntactShard(self.draw_shard()));
        schedule.push(DamageWalOfAllReplicas(self.draw_shard()));
        for fault in schedule {
            self.inject_node_fault(fault)?;
            self.cluster.start_nodes(&self.cluster.list_nodes())?;
            self.wait_until_recovered()?;
        }
        Ok(())
    }

    fn inject_node_fault(&mut self, fault: Fault) -> Result<()> {
        let nodes = match fault {
            Fault::LoseStateOfOnlyWitness(_) | Fault::ChangePermissions => {
                let shard = self.draw_shard();
                self.draw_replicas(shard)?
            }
            Fault::RebootBesideDeadVoter(shard)
            | Fault::RecoverIntactShard(shard)
            | Fault::DamageWalOfAllReplicas(shard) => self.draw_replicas(shard)?,
            _ => self.draw_nodes(),
        };
        self.record_fault(fault, &nodes);
        match fault {
            Fault::KillOne => {
                self.cluster.kill_nodes(&nodes[..1])?;
                self.probe_readiness(&nodes[1..]);
                self.require_progress(nodes[1], Duration::ZERO)?;
            }
            Fault::KillTwo => {
                self.cluster.kill_nodes(&nodes[..2])?;
                thread::sleep(FAULT_DURATION);
            }
            Fault::KillAll => {
                self.cluster.kill_nodes(&nodes)?;
                // Any two replicas suffice, so one node stays down until the others have resumed.
                self.cluster.start_nodes(&nodes[1..])?;
                self.require_progress(nodes[1], Duration::ZERO)?;
            }
            Fault::RebootOne => {
                self.reboot_nodes(&nodes[..1])?;
                self.require_progress(nodes[1], Duration::ZERO)?;
                self.wait_until_healthy()?;
                self.cluster.kill_nodes(&nodes[1..2])?;
                self.require_progress(nodes[0], Duration::ZERO)?;
            }
            Fault::RebootAll => self.reboot_nodes(&nodes)?,
            Fault::RebootBesideDeadVoter(_) => {
                self.cluster.kill_nodes(&nodes[..1])?;
                self.require_progress(nodes[1], Duration::ZERO)?;
                self.reboot_nodes(&nodes[1..2])?;
                thread::sleep(2 * FAULT_DURATION);
            }
            Fault::Pause => {
                self.cluster.pause_node(nodes[0])?;
                self.require_progress(nodes[1], PAUSE_DURATION)?;
                self.cluster.resume_node(nodes[0])?;
            }
            Fault::KillLeaders => (0..LEADER_KILL_COUNT).try_for_each(|_| self.restart_leader())?,
            Fault::EraseInTurn => {
                for index in 0..ERASE_COUNT {
                    let node = nodes[index % nodes.len()];
                    self.cluster.kill_nodes(&[node])?;
                    self.cluster.get_state(node).wipe()?;
                    self.require_progress(nodes[(index + 1) % nodes.len()], Duration::ZERO)?;
                    self.cluster.start_nodes(&[node])?;
                    self.wait_until_healthy()?;
                }
            }
            Fault::ChangePermissions => {
                self.cluster.kill_nodes(&nodes[..2])?;
                self.cluster.get_state(nodes[0]).rewrite_permissions()?;
                self.cluster.start_nodes(&nodes[..1])?;
                self.require_progress(nodes[2], Duration::ZERO)?;
            }
            Fault::RecoverIntactShard(shard) => {
                self.cluster.kill_nodes(&nodes[..1])?;
                // Either request may arrive during an election or a leadership transfer.
                self.request_recovery(shard, &[])?;
                self.require_progress(nodes[1], Duration::ZERO)?;
                self.request_recovery(shard, &["--node", &nodes[1].to_string()])?;
            }
            Fault::DamageWalOfAllReplicas(shard) => {
                self.cluster.kill_nodes(&nodes)?;
                let states: Vec<_> = nodes.iter().map(|&n| self.cluster.get_state(n)).collect();
                let damage = damage_entries(&states, shard, self.rng)?;
                self.session.log_message(&format!("flipped bits at {damage:?}"));
            }
            Fault::LoseState(loss) => {
                self.prepare_state_loss(loss, nodes[0])?;
                self.cluster.kill_nodes(&nodes[..1])?;
                self.apply_state_loss(loss, nodes[0])?;
            }
            Fault::LoseStateOfOnlyWitness(loss) => {
                let (witness, lagging, other) = (nodes[0], nodes[1], nodes[2]);
                self.prepare_state_loss(loss, witness)?;
                self.cluster.kill_nodes(&[lagging])?;
                self.require_progress(witness, FAULT_DURATION)?;
                self.cluster.kill_nodes(&[witness, other])?;
                self.apply_state_loss(loss, witness)?;
                let log_length = self.cluster.read_log(witness)?.len();
                // If these two elect a leader, the commits of the previous step are lost.
                self.cluster.start_nodes(&[witness, lagging])?;
                thread::sleep(2 * FAULT_DURATION);
                if let StateLoss::RollBackImage { is_reboot } = loss {
                    let continuity = if is_reboot { "Unproven" } else { "Stale" };
                    self.require_continuity(witness, log_length, continuity)?;
                }
            }
        }
        Ok(())
    }

    fn request_recovery(&mut self, shard: ShardIndex, options: &[&str]) -> Result<()> {
        let (start, index) = (self.session.get_time(), shard.to_string());
        let flags = self.cluster.format_lost_node_flags();
        let flags = Vec::from_iter(flags.iter().map(String::as_str));
        let arguments =
            [&["cluster", "recover-shard", &index, "--accept-data-loss"], options, &flags];
        let exit_code = self.cluster.cli.run_command(&arguments.concat())?.status.code();
        self.session.record_calls(start, [Call::RecoverIntactShard { shard, exit_code }]);
        Ok(())
    }

    /// A rebooted image would no longer test the verification if the node noticed it by itself.
    fn require_continuity(&mut self, node: usize, log_offset: usize, expected: &str) -> Result<()> {
        let cluster = &self.cluster;
        let line = self.session.retry_until(&format!("node {node} has started"), |_| {
            let log = cluster.read_log(node).ok()?.split_off(log_offset);
            log.lines().find(|line| line.contains("node started")).map(str::to_owned)
        })?;
        ensure!(line.contains(expected), "expected node {node} to be {expected}: {line}");
        Ok(())
    }

    /// `live_nodes` must stay ready through the elections that a fault of another node causes.
    fn probe_readiness(&mut self, live_nodes: &[usize]) {
        let start = Instant::now();
        while start.elapsed() < FAULT_DURATION {
            for &node in live_nodes {
                self.session.node_index = node;
                self.session.probe_readiness();
            }
            thread::sleep(PROBE_INTERVAL);
        }
    }

    fn restart_leader(&mut self) -> Result<()> {
        let leader = self.read_leader(CONGESTED_SHARD)?;
        self.cluster.kill_nodes(&[leader])?;
        self.cluster.start_nodes(&[leader])?;
        self.wait_until_ready(leader)
    }

    fn prepare_state_loss(&mut self, loss: StateLoss, node: usize) -> Result<()> {
        match loss {
            StateLoss::Restore(_) => self.save_copies(&[node]),
            StateLoss::RollBackImage { .. } => {
                self.cluster.kill_nodes(&[node])?;
                self.cluster.get_state(node).save_image()?;
                self.cluster.start_nodes(&[node])?;
                self.wait_until_recovered()
            }
            StateLoss::Wipe | StateLoss::DamageFiles => Ok(()),
        }
    }

    fn apply_state_loss(&mut self, loss: StateLoss, node: usize) -> Result<()> {
        let state = self.cluster.get_state(node);
        match loss {
            StateLoss::Wipe => state.wipe(),
            StateLoss::Restore(tool) => state.restore_copy(tool, self.rng),
            StateLoss::RollBackImage { is_reboot } => {
                if is_reboot {
                    self.cluster.erase_runtime_directories(&[node])?;
                }
                state.restore_image()
            }
            StateLoss::DamageFiles => {
                let damage = state.damage_files(self.rng)?;
                self.session.log_message(&format!("flipped bits at {damage:?}"));
                Ok(())
            }
        }
    }
}
