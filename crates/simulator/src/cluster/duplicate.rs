//! Two machines that run as one node. The network reaches one at a time, and the other is paused.

use std::mem;
use std::time::Duration;

use bursa_memory_storage::{DiskImage, MemoryRuntimeStore};
use bursa_protocol::NodeId;
use bursa_replica::Input;
use rand::Rng;

use super::machine::Process;
use super::{Cluster, Event};

/// A paused machine, with its disk and its memory.
pub struct SuspendedMachine {
    node: NodeId,
    image: DiskImage,
    runtime_store: MemoryRuntimeStore,
    process: Option<Process>,
    boot_count: u64,
    monotonic_offset: Duration,
    /// The jobs that its process has started, and their completions.
    job_events: Vec<Event>,
}

impl Cluster {
    /// Suspends the machine of `node`, and gives its address to a stopped one with `image`.
    pub fn duplicate_machine(&mut self, node: NodeId, image: DiskImage) -> SuspendedMachine {
        let mut machine = SuspendedMachine {
            node,
            image,
            runtime_store: MemoryRuntimeStore::default(),
            process: None,
            // The boot count identifies a process, so those of the two machines must never meet.
            boot_count: self.rng.random::<u64>() >> 1,
            monotonic_offset: Duration::ZERO,
            job_events: Vec::new(),
        };
        self.swap_duplicate(&mut machine);
        machine
    }

    /// Resumes `other`, and suspends the machine that has had its address.
    pub fn swap_duplicate(&mut self, other: &mut SuspendedMachine) {
        tracing::info!(time = ?self.now, node = other.node, "swapping the duplicates");
        let job_events = self.events.extract_if(|event| match *event {
            Event::Job { node, .. } | Event::Input { node, input: Input::Completion(_), .. } => {
                node == other.node
            }
            _ => false,
        });
        for event in mem::replace(&mut other.job_events, job_events) {
            self.events.push(self.now, event);
        }
        let machine = &mut self.machines[other.node as usize];
        let image = mem::replace(&mut other.image, machine.disk.get_image());
        machine.disk.restore_image(image);
        mem::swap(&mut machine.runtime_store, &mut other.runtime_store);
        mem::swap(&mut machine.process, &mut other.process);
        mem::swap(&mut machine.boot_count, &mut other.boot_count);
        mem::swap(&mut machine.monotonic_offset, &mut other.monotonic_offset);
        machine.process.iter_mut().for_each(|process| process.next_poll = None);
        machine.is_powered = true;
        self.schedule_poll(other.node, Duration::ZERO);
    }
}
