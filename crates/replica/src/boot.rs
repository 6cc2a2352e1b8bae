//! Detects a rolled-back disk before the node votes or answers.
//!
//! Every node reports its durable [`DiskWatermark`] to its Raft peers, which persist it. At start a
//! node asks for those watermarks, and one above its own proves that it has lost writes. It then
//! raises its boot epoch and has the peers persist that, so that any earlier image is behind from
//! then on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bursa_protocol::NodeId;
use rand::Rng;

use crate::JobClass;
use crate::host::Host;
use crate::io::Outcome;
use crate::message::{DiskWatermark, Message};
use crate::node_file::NodeFile;
use crate::raft_types::get_recovery_epoch;
use crate::wal_queue::AppendSequence;

/// How long each phase waits for peers, so that a restart succeeds with any majority.
const PHASE_TIMEOUT: Duration = Duration::from_millis(1000);

const WATERMARK_WRITE_INTERVAL: Duration = Duration::from_millis(500);
const DISK_INCARNATIONS_PER_PEER_MAX: usize = 4;

pub struct Boot {
    phase: Phase,
    file: NodeFile,
    is_restored: bool,
    /// The disk's watermark at start, which the peers' watermarks are compared with.
    start_watermark: DiskWatermark,
    /// The disk incarnation and epoch that are on disk.
    durable: (u64, u64),
    nonce: u64,
    answered_peers: BTreeSet<NodeId>,
    /// The file may be written once this is durable, since it erases the evidence against
    /// replicas whose loss of trust is still on its way to the WAL.
    required_sequence: AppendSequence,
    /// Set while the file has unwritten changes.
    write_at: Option<Duration>,
    writing: Option<NodeFile>,
    has_write_failed: bool,
    /// What the last write holds.
    written_watermarks: BTreeMap<NodeId, Vec<DiskWatermark>>,
}

enum Phase {
    Checking { deadline: Duration },
    RaisingEpoch,
    Announcing { deadline: Duration, waiting_peers: BTreeSet<NodeId> },
    Running,
}

/// What the files say about where they come from.
pub struct DiskOrigin {
    /// Absent if it is missing or damaged.
    pub file: Option<NodeFile>,
    pub is_restored: bool,
}

impl Boot {
    pub fn new(
        DiskOrigin { file, is_restored }: DiskOrigin,
        is_new_wal: bool,
        host: &mut Host,
    ) -> Self {
        let is_new_disk_incarnation = is_new_wal || file.is_none();
        let mut file = file.unwrap_or_default();
        if is_new_disk_incarnation {
            file.disk_incarnation = host.rng.random();
        }
        for (&shard, &term) in &file.recovery_terms {
            host.context.router.record_term(shard, term);
        }
        Self {
            phase: Phase::Checking { deadline: host.get_time() + PHASE_TIMEOUT },
            start_watermark: DiskWatermark {
                disk_incarnation: file.disk_incarnation,
                boot_epoch: file.boot_epoch,
                wal_position: host.context.wal.position,
            },
            durable: (file.disk_incarnation, file.boot_epoch),
            nonce: host.rng.random(),
            answered_peers: BTreeSet::new(),
            required_sequence: 0,
            write_at: None,
            writing: None,
            has_write_failed: false,
            written_watermarks: file.watermarks.clone(),
            file,
            is_restored,
        }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.phase, Phase::Running)
    }

    pub fn get_epoch(&self) -> u64 {
        self.durable.1
    }

    /// Returns the watermark to report to `peer`. A peer gets none before it has answered, so that
    /// its answer, however late, is about earlier boots.
    pub fn get_watermark_for(&self, peer: NodeId, host: &Host) -> Option<DiskWatermark> {
        let is_raised = matches!(self.phase, Phase::Announcing { .. } | Phase::Running);
        let (disk_incarnation, boot_epoch) = self.durable;
        (is_raised && self.answered_peers.contains(&peer)).then_some(DiskWatermark {
            disk_incarnation,
            boot_epoch,
            wal_position: host.context.wal.position,
        })
    }

    pub fn send_query(&self, peer: NodeId, host: &mut Host) {
        if !self.answered_peers.contains(&peer) {
            host.send(
                peer,
                Message::WatermarkQuery {
                    nonce: self.nonce,
                    disk_incarnation: self.start_watermark.disk_incarnation,
                },
            );
        }
    }

    pub fn answer_query(&self, peer: NodeId, nonce: u64, disk_incarnation: u64, host: &mut Host) {
        let watermark = find_watermark(&self.file.watermarks, peer, disk_incarnation);
        host.send(peer, Message::WatermarkReply { nonce, watermark });
    }

    /// Returns whether the reply proves that the disk was rolled back. The caller must then
    /// mark the replicas that it loaded as lost, and call [`Self::start_new_disk_incarnation`].
    pub fn receive_reply(
        &mut self,
        peer: NodeId,
        nonce: u64,
        watermark: Option<DiskWatermark>,
    ) -> bool {
        nonce == self.nonce
            && self.answered_peers.insert(peer)
            && watermark > Some(self.start_watermark)
    }

    pub fn start_new_disk_incarnation(&mut self, host: &mut Host) {
        self.file.disk_incarnation = host.rng.random();
        self.required_sequence = host.wal.get_last_sequence();
        self.write_at = Some(host.get_time());
    }

    pub fn record_peer_watermark(&mut self, peer: NodeId, watermark: DiskWatermark, host: &Host) {
        let watermarks = self.file.watermarks.entry(peer).or_default();
        let is_new_epoch = match watermarks
            .iter_mut()
            .find(|known| known.disk_incarnation == watermark.disk_incarnation)
        {
            Some(known) if *known >= watermark => return,
            Some(known) => std::mem::replace(known, watermark).boot_epoch < watermark.boot_epoch,
            None => {
                watermarks
                    .drain(..watermarks.len().saturating_sub(DISK_INCARNATIONS_PER_PEER_MAX - 1));
                watermarks.push(watermark);
                true
            }
        };
        let time =
            host.get_time() + if is_new_epoch { Duration::ZERO } else { WATERMARK_WRITE_INTERVAL };
        self.write_at = Some(self.write_at.map_or(time, |earlier| earlier.min(time)));
    }

    /// Persists each recovery epoch that the router has newly heard of. A recovery from a replica
    /// that missed it must know of it, whichever nodes have restarted by then.
    pub fn record_recovery_terms(&mut self, host: &Host) {
        for shard in 0..host.context.map.ledger.shard_count {
            let term = host.context.router.get_highest_term(shard);
            let stored_term = self.file.recovery_terms.get(&shard).copied().unwrap_or(0);
            if get_recovery_epoch(term) > get_recovery_epoch(stored_term) {
                self.file.recovery_terms.insert(shard, term);
                self.write_at = Some(host.get_time());
            }
        }
    }

    pub fn receive_persisted(&mut self, peer: NodeId, disk_incarnation: u64, boot_epoch: u64) {
        if let Phase::Announcing { waiting_peers, .. } = &mut self.phase
            && (disk_incarnation, boot_epoch) == self.durable
        {
            waiting_peers.remove(&peer);
        }
    }

    /// Advances the phases and writes the node file. Returns whether the phase changed.
    pub fn poll(&mut self, raft_peers: &BTreeSet<NodeId>, host: &mut Host) -> bool {
        let now = host.get_time();
        let is_down = |peer: &NodeId| host.context.peers.get(*peer).is_down;
        let next_phase = match &self.phase {
            Phase::Checking { deadline }
                if now >= *deadline || raft_peers.difference(&self.answered_peers).all(is_down) =>
            {
                if self.is_restored {
                    // Its epochs would otherwise repeat those of the history that the restore
                    // abandoned, and a peer that remembers them would report a rollback.
                    self.file.disk_incarnation = host.rng.random();
                }
                self.file.boot_epoch += 1;
                self.required_sequence = host.wal.get_last_sequence();
                self.write_at = Some(now);
                Some(Phase::RaisingEpoch)
            }
            Phase::RaisingEpoch
                if self.durable == (self.file.disk_incarnation, self.file.boot_epoch) =>
            {
                Some(Phase::Announcing {
                    deadline: now + PHASE_TIMEOUT,
                    waiting_peers: self.answered_peers.clone(),
                })
            }
            // A node with a full disk must still serve. Its WAL position keeps rising meanwhile.
            Phase::RaisingEpoch if self.has_write_failed => Some(Phase::Running),
            Phase::Announcing { deadline, waiting_peers }
                if now >= *deadline || waiting_peers.iter().all(is_down) =>
            {
                Some(Phase::Running)
            }
            _ => None,
        };
        let has_changed = next_phase.is_some();
        if let Some(phase) = next_phase {
            self.phase = phase;
        }
        if self.file.wal_position != Some(host.context.wal.position) {
            self.write_at.get_or_insert(now + WATERMARK_WRITE_INTERVAL);
        }
        self.start_write(host);
        has_changed
    }

    fn start_write(&mut self, host: &mut Host) {
        let is_due = self.write_at.is_some_and(|time| host.get_time() >= time);
        let is_checked = !matches!(self.phase, Phase::Checking { .. });
        if is_due
            && is_checked
            && self.writing.is_none()
            && host.context.wal.is_durable(self.required_sequence)
        {
            let (disk, file) = (host.context.store.disk.clone(), self.file.clone());
            let wal_position = host.context.wal.position;
            self.file.wal_position = Some(wal_position);
            (self.writing, self.write_at) = (Some(file.clone()), None);
            host.run_job(JobClass::Background, move || {
                Outcome::NodeFileWritten(file.write(&*disk, wal_position))
            });
        }
    }

    pub fn complete_write(&mut self, is_written: bool, host: &mut Host) {
        let file = self.writing.take().expect("a write was started");
        if !is_written {
            self.has_write_failed = true;
            self.file.wal_position = file.wal_position;
            self.write_at = Some(host.get_time() + WATERMARK_WRITE_INTERVAL);
            return;
        }
        self.durable = (file.disk_incarnation, file.boot_epoch);
        for (&peer, watermarks) in &file.watermarks {
            for &DiskWatermark { disk_incarnation, boot_epoch, .. } in watermarks {
                if find_watermark(&self.written_watermarks, peer, disk_incarnation)
                    .is_none_or(|old| old.boot_epoch < boot_epoch)
                {
                    host.send(peer, Message::WatermarkPersisted { disk_incarnation, boot_epoch });
                }
            }
        }
        self.written_watermarks = file.watermarks;
    }
}

fn find_watermark(
    watermarks: &BTreeMap<NodeId, Vec<DiskWatermark>>,
    peer: NodeId,
    disk_incarnation: u64,
) -> Option<DiskWatermark> {
    watermarks
        .get(&peer)?
        .iter()
        .find(|watermark| watermark.disk_incarnation == disk_incarnation)
        .copied()
}
