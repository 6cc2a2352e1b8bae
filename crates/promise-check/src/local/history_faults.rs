//! Damage to history on several nodes at once, and outages of the archive.

use std::path::PathBuf;
use std::{fs, thread};

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::injector::{FAULT_DURATION, Injector};
use super::state::{find_last_offset, flip_bit};
use crate::run::wait_for_progress;
use crate::workload::{HISTORY_SHARD, generate_ordered_id, generate_random_id};

/// Less than one segment, so that nodes keep no archived history.
pub const LOCAL_HISTORY_MIB: &str = "1";
const FLIPS_PER_FILE: usize = 3;
/// The id index is derived from the segments, so every replica may lose the same page of it.
const ID_INDEX_PREFIX: &str = "ids-";

#[derive(Clone, Copy, Debug)]
enum Fault {
    DamageAllReplicas,
    DamageTwoReplicasAndWipeThird,
    ArchiveOutage,
    RestartDuringArchiveOutage,
    WipeDuringArchiveOutage,
}

impl Injector<'_, '_> {
    pub fn damage_history(&mut self) -> Result<()> {
        self.damage_segment(Fault::DamageAllReplicas, 3)?;
        self.damage_segment(Fault::DamageTwoReplicasAndWipeThird, 2)
    }

    /// Damages different pages of one segment on each replica, and waits until all are repaired.
    fn damage_segment(&mut self, fault: Fault, damaged_count: usize) -> Result<()> {
        let nodes = self.draw_replicas(HISTORY_SHARD)?;
        self.record_fault(fault, &nodes);
        let name = format_segment_name(self.rng.random_range(0..2));
        let paths: Vec<_> =
            nodes.iter().map(|&node| self.cluster.get_state(node).path.join(&name)).collect();
        self.wait_for_files(&format!("{name} is written"), &paths, |bytes| bytes.is_some())?;
        self.cluster.kill_nodes(&nodes)?;
        let intact_bytes = fs::read(&paths[0])?;
        // Each replica has its own part of the file. The gaps between parts are longer than a page.
        let part_length = find_last_offset(&intact_bytes) / (2 * nodes.len() - 1);
        for (index, (&node, path)) in nodes.iter().zip(&paths).enumerate() {
            let state = self.cluster.get_state(node);
            if index >= damaged_count {
                state.wipe()?;
                continue;
            }
            for _ in 0..FLIPS_PER_FILE {
                let offset = 2 * index * part_length + self.rng.random_range(0..part_length);
                flip_bit(path, offset, self.rng)?;
            }
            // The kill can have left a new file empty.
            let mut names = state.list_files(ID_INDEX_PREFIX)?;
            names.retain(|name| fs::metadata(state.path.join(name)).is_ok_and(|it| it.len() > 0));
            if let Some(name) = names.choose(self.rng) {
                let path = state.path.join(name);
                let offset = self.rng.random_range(0..=find_last_offset(&fs::read(&path)?));
                self.session.log_message(&format!("flipped a bit of {name} on node {node}"));
                flip_bit(&path, offset, self.rng)?;
            }
        }
        self.cluster.start_nodes(&nodes)?;
        self.require_progress(nodes[0], FAULT_DURATION)?;
        let is_intact = |bytes: Option<&[u8]>| bytes == Some(&intact_bytes);
        self.wait_for_files(&format!("{name} is repaired"), &paths, is_intact)?;
        self.wait_until_recovered()
    }

    /// Returns once only the archive holds the first segment.
    pub fn enable_archive(&mut self) -> Result<()> {
        let url = self.cluster.create_store("archive")?;
        let arguments = ["cluster", "set-archive", &url, "--local-history-mib", LOCAL_HISTORY_MIB];
        self.cluster.cli.require_success(&arguments)?;
        let paths: Vec<_> = (self.cluster.list_nodes().into_iter())
            .map(|node| self.cluster.get_state(node).path.join(format_segment_name(0)))
            .collect();
        self.wait_for_files("the first segment is only archived", &paths, |bytes| bytes.is_none())
    }

    pub fn interrupt_archive(&mut self) -> Result<()> {
        use Fault::*;
        let archive = self.cluster.directory.join("archive");
        let hidden_archive = archive.with_extension("hidden");
        for fault in [ArchiveOutage, RestartDuringArchiveOutage, WipeDuringArchiveOutage] {
            let nodes = self.draw_replicas(HISTORY_SHARD)?;
            self.record_fault(fault, &nodes);
            // As with a lost mount, objects are missing and no I/O error says why.
            fs::rename(&archive, &hidden_archive)?;
            match fault {
                RestartDuringArchiveOutage => self.cluster.kill_nodes(&nodes)?,
                WipeDuringArchiveOutage => {
                    self.cluster.kill_nodes(&nodes[..1])?;
                    self.cluster.get_state(nodes[0]).wipe()?;
                }
                _ => {}
            }
            self.cluster.start_nodes(&nodes)?;
            thread::sleep(FAULT_DURATION);
            self.session.node_index = nodes[1];
            for generate_id in [generate_random_id, || generate_ordered_id(0)] {
                wait_for_progress(self.session, self.workload, generate_id)?;
            }
            thread::sleep(FAULT_DURATION);
            // As a mount does, this hides whatever nodes wrote to the path in the meantime.
            if archive.exists() {
                self.session.log_message("a node has created the archive's directory again");
                fs::rename(&archive, archive.with_extension(self.session.get_time().to_string()))?;
            }
            fs::rename(&hidden_archive, &archive).context("cannot put the archive back")?;
            self.wait_until_recovered()?;
        }
        Ok(())
    }

    /// Waits until `condition` holds for each file's contents, or `None` if it is missing.
    fn wait_for_files(
        &mut self,
        goal: &str,
        paths: &[PathBuf],
        condition: impl Fn(Option<&[u8]>) -> bool,
    ) -> Result<()> {
        let result = self.session.retry_until(goal, |_| {
            paths.iter().all(|path| condition(fs::read(path).ok().as_deref())).then_some(())
        });
        self.cluster.check_processes()?;
        self.session.log_message(goal);
        result
    }
}

fn format_segment_name(index: usize) -> String {
    format!("segment-{HISTORY_SHARD:04}-{index:08}")
}
