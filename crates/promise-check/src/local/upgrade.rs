//! A rolling upgrade, its rollback, and its finalization, each with faults.

use std::path::Path;

use anyhow::Result;

use super::injector::{FAULT_DURATION, Injector};

#[derive(Clone, Copy, Debug)]
enum Step {
    Upgrade,
    RollBackUpgrade,
    /// The next two occur while the nodes run both binaries.
    WipeDuringUpgrade,
    RebootDuringUpgrade,
    FinalizeUpgrade,
}

impl Injector<'_, '_> {
    /// Every node must run `base_binary`.
    pub fn upgrade_nodes(&mut self, base_binary: &Path, binary: &Path) -> Result<()> {
        self.replace_binaries(Step::Upgrade, binary)?;
        self.replace_binaries(Step::RollBackUpgrade, base_binary)?;
        self.replace_binaries(Step::Upgrade, binary)?;
        let leader = self.read_leader(0)?;
        self.record_fault(Step::FinalizeUpgrade, &[leader]);
        self.cluster.cli.executable = binary.into();
        self.cluster.cli.require_success(&["cluster", "finalize-upgrade"])?;
        self.cluster.kill_nodes(&[leader])?;
        self.cluster.start_nodes(&[leader])?;
        self.wait_until_recovered()
    }

    fn replace_binaries(&mut self, step: Step, binary: &Path) -> Result<()> {
        let nodes = self.draw_nodes();
        for (index, &node) in nodes.iter().enumerate() {
            self.record_fault(step, &[node]);
            self.cluster.kill_nodes(&[node])?;
            self.cluster.set_binary(node, binary);
            self.cluster.start_nodes(&[node])?;
            self.wait_until_recovered()?;
            if index + 1 == nodes.len() / 2 {
                self.inject_mixed_version_faults()?;
            }
        }
        Ok(())
    }

    fn inject_mixed_version_faults(&mut self) -> Result<()> {
        let nodes = self.draw_nodes();
        self.record_fault(Step::WipeDuringUpgrade, &nodes[..1]);
        self.cluster.kill_nodes(&nodes[..1])?;
        self.cluster.get_state(nodes[0]).wipe()?;
        self.require_progress(nodes[1], FAULT_DURATION)?;
        self.cluster.start_nodes(&nodes[..1])?;
        self.wait_until_recovered()?;
        self.record_fault(Step::RebootDuringUpgrade, &nodes[1..2]);
        self.reboot_nodes(&nodes[1..2])?;
        self.wait_until_recovered()
    }
}
