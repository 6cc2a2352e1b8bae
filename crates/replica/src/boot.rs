//! Detects a rolled-back disk before the node votes or answers.
//!
//! Every node reports its durable [`DiskWatermark`] to its witnesses, which persist it. At start a
//! node asks for those watermarks, and one above its own proves that it has lost writes. It keeps
//! asking a witness that is down, also after further restarts. It raises its boot epoch and has the
//! witnesses persist that, so that any earlier image is behind from then on. A node that continues
//! on a copy of its files has them record that the original is behind as well. [`replacement`]
//! handles an original that is still running.

mod replacement;
mod start_checks;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bursa_ledger::{PlantedBug, is_planted};
use bursa_protocol::{NodeId, ShardId};
use bursa_storage::StorageError;
use rand::Rng;

use self::replacement::{CloneEpochs, Confirmation};
pub use self::start_checks::StartChecks;
use self::witnesses::choose_witnesses;
use crate::JobClass;
use crate::executor::ExecutorSummary;
use crate::host::Host;
use crate::io::Outcome;
use crate::message::{DiskWatermark, Message};
use crate::node_file::{FIRST_DISK_INCARNATION, NodeFile, REPLACED_INCARNATIONS_MAX};
use crate::raft_types::get_recovery_epoch;
use crate::wal_queue::AppendSequence;
use crate::write_failures::WriteFailures;

/// How long each phase waits for peers, so that a restart succeeds with any majority.
const PHASE_TIMEOUT: Duration = Duration::from_millis(1000);

/// Above what `init` and `restore` write, and below any disk that has started from that.
const FIRST_START_WATERMARK: DiskWatermark =
    DiskWatermark { disk_incarnation: FIRST_DISK_INCARNATION, boot_epoch: 1, wal_position: 0 };

const WATERMARK_WRITE_INTERVAL: Duration = Duration::from_millis(500);
const DISK_INCARNATIONS_PER_PEER_MAX: usize = 2 * REPLACED_INCARNATIONS_MAX;

pub struct Boot {
    phase: Phase,
    /// Its `start_checks` are those of this start and of the earlier ones that it found pending.
    file: NodeFile,
    needs_new_incarnation: bool,
    /// The node file was lost and the WAL was not, so only the witnesses know its earlier incarnations.
    is_origin_unknown: bool,
    /// The disk incarnation and epoch that are on disk.
    durable: (u64, u64),
    /// The checks that a restart now could find.
    stored_checks: StartChecks,
    nonce: u64,
    witnesses: BTreeSet<NodeId>,
    /// Witnesses that must answer another query, since the raised epoch was stored only after the
    /// node had reported the old one. They would otherwise take it for a [clone's](CloneEpochs).
    peers_to_requery: BTreeSet<NodeId>,
    has_active_replica: bool,
    /// A witness has proven a rollback, which a replica has yet to be told of.
    is_rolling_back: bool,
    /// Present once a witness has shown that a copy of the current disk incarnation has run.
    confirmation: Option<Confirmation>,
    clone_epochs: CloneEpochs,
    /// The file may be written once this is durable, since it erases the evidence against
    /// replicas whose loss of trust is still on its way to the WAL.
    required_sequence: AppendSequence,
    /// Set while the file has unwritten changes.
    write_at: Option<Duration>,
    writing: Option<NodeFile>,
    has_write_failed: bool,
    write_failures: WriteFailures,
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
    pub is_new_wal: bool,
    /// The operator has said that the files may be old.
    pub is_distrusted: bool,
}

impl Boot {
    pub fn new(origin: &DiskOrigin, host: &mut Host) -> Self {
        let mut file = origin.file.clone().unwrap_or_default();
        file.owner = Some((host.context.map.cluster_id, host.context.node));
        if origin.file.is_none() {
            file.disk_incarnation = host.rng.random();
        } else if origin.is_new_wal {
            file.replace_incarnation(host.rng.random());
        }
        for (&shard, &term) in &file.recovery_terms {
            host.context.router.record_term(shard, term);
        }
        Self {
            phase: Phase::Checking { deadline: host.get_time() + PHASE_TIMEOUT },
            needs_new_incarnation: origin.is_restored || origin.is_distrusted,
            is_origin_unknown: origin.file.is_none() && !origin.is_new_wal,
            durable: (file.disk_incarnation, file.boot_epoch),
            stored_checks: file.start_checks.clone(),
            nonce: host.rng.random(),
            witnesses: BTreeSet::new(),
            peers_to_requery: BTreeSet::new(),
            has_active_replica: false,
            is_rolling_back: false,
            confirmation: None,
            clone_epochs: CloneEpochs::default(),
            required_sequence: 0,
            write_at: None,
            writing: None,
            has_write_failed: false,
            write_failures: WriteFailures::default(),
            written_watermarks: file.watermarks.clone(),
            file,
        }
    }

    /// Persists the disk's watermark before the first append can raise it.
    pub fn record_start(
        &mut self,
        is_restored: bool,
        summaries: &[ExecutorSummary],
        host: &Host,
    ) -> Result<(), StorageError> {
        if is_planted(PlantedBug::EarlierStartsUnchecked) {
            self.file.start_checks = StartChecks::default();
        }
        self.file.start_checks.push(self.get_watermark(host), list_loaded_shards(summaries));
        let (file, wal_position) = (self.prepare_file(), host.context.wal.position);
        match file.write(&*host.context.store.disk, wal_position, is_restored) {
            Ok(()) => {
                (self.stored_checks, self.file.wal_position) =
                    (file.start_checks, Some(wal_position))
            }
            // A node with a full disk must still serve.
            Err(error) if error.is_disk_full() => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    pub fn is_running(&self) -> bool {
        matches!(self.phase, Phase::Running)
    }

    pub fn get_epoch(&self) -> u64 {
        self.durable.1
    }

    pub fn get_watermark(&self, host: &Host) -> DiskWatermark {
        let (disk_incarnation, boot_epoch) = self.durable;
        DiskWatermark { disk_incarnation, boot_epoch, wal_position: host.context.wal.position }
    }

    /// Whether `peer` could yet prove that the replica of `shard` was rolled back. The two must not
    /// form a majority until then.
    pub fn is_awaiting(&self, peer: NodeId, shard: ShardId) -> bool {
        self.witnesses.contains(&peer) && self.file.start_checks.is_awaiting(peer, shard)
    }

    /// A witness gets no watermark while this start or a later one could ask it about an earlier
    /// one, which would then seem to be behind.
    fn can_report_to(&self, peer: NodeId) -> bool {
        self.file.start_checks.has_answered(peer)
            && self.stored_checks.has_answered(peer)
            && self.writing.as_ref().is_none_or(|file| file.start_checks.has_answered(peer))
    }

    pub fn update_witnesses(&mut self, raft_peers: &BTreeSet<NodeId>, host: &Host) {
        self.witnesses = choose_witnesses(raft_peers, &host.context);
    }

    /// Sends each witness the query or the watermark.
    pub fn tick(&mut self, summaries: &[ExecutorSummary], host: &mut Host) {
        if self.file.start_checks.retain_shards(&list_loaded_shards(summaries)) {
            self.required_sequence = host.wal.get_last_sequence();
            self.write_at = Some(host.get_time());
        }
        self.has_active_replica = summaries.iter().any(|summary| summary.is_active);
        self.record_resumed_copy(host);
        self.renew_confirmed_incarnation(summaries, host);
        for &peer in &self.witnesses {
            self.send_query(peer, host);
            self.send_watermark(peer, host);
        }
    }

    fn send_watermark(&self, peer: NodeId, host: &mut Host) {
        let is_raised = matches!(self.phase, Phase::Announcing { .. } | Phase::Running);
        if !is_raised || !self.can_report_to(peer) {
            return;
        }
        // Until a replica acts on the copy, the operator may return to the original.
        let has_replaced = self.has_active_replica
            && self.durable.0 == self.file.disk_incarnation
            && !is_planted(PlantedBug::ReplacedDiskTrusted);
        let replaced_incarnations =
            if has_replaced { self.file.replaced_incarnations.clone() } else { Vec::new() };
        let watermark = self.get_watermark(host);
        // An erased disk or an inactive copy names no earlier incarnation, and the witness may have
        // lost its watermarks too. An original that has run is not behind this one.
        if (has_replaced || self.file.watermarks.contains_key(&host.context.node))
            && watermark.disk_incarnation != FIRST_DISK_INCARNATION
            && !replaced_incarnations.contains(&FIRST_DISK_INCARNATION)
        {
            let watermark = FIRST_START_WATERMARK;
            host.send(peer, Message::Watermark { watermark, replaced_incarnations: Vec::new() });
        }
        self.send_superseded_incarnations(peer, &replaced_incarnations, host);
        host.send(peer, Message::Watermark { watermark, replaced_incarnations });
    }

    fn send_query(&self, peer: NodeId, host: &mut Host) {
        if !self.file.start_checks.has_answered(peer) || self.peers_to_requery.contains(&peer) {
            host.send(peer, Message::WatermarkQuery { nonce: self.nonce });
        }
    }

    /// The peer has just started, so this node's own query need not wait for the next tick.
    pub fn answer_query(&mut self, peer: NodeId, nonce: u64, host: &mut Host) {
        self.clone_epochs.record_query(peer, host.get_time());
        let watermarks = self.file.watermarks.get(&peer).cloned().unwrap_or_default();
        host.send(peer, Message::WatermarkReply { nonce, watermarks });
        if self.witnesses.contains(&peer) {
            self.send_query(peer, host);
        }
    }

    /// If the reply proves that the disk was rolled back, returns the shards whose replicas the
    /// caller must mark as lost before it calls [`Self::finish_rollback`].
    pub fn receive_reply(
        &mut self,
        peer: NodeId,
        nonce: u64,
        watermarks: &[DiskWatermark],
        host: &Host,
    ) -> Option<BTreeSet<ShardId>> {
        if nonce != self.nonce {
            return None;
        }
        self.peers_to_requery.remove(&peer);
        if self.file.start_checks.has_answered(peer) {
            return None;
        }
        for watermark in watermarks.iter().filter(|_| self.is_origin_unknown) {
            self.file.record_replaced_incarnation(watermark.disk_incarnation);
        }
        if find_watermark(watermarks, FIRST_DISK_INCARNATION) >= Some(FIRST_START_WATERMARK) {
            // A redeployed disk has no other trace of this, and `peer` may be redeployed next.
            self.record_watermark(host.context.node, FIRST_START_WATERMARK, host);
        }
        self.write_at = Some(host.get_time());
        let lost_shards = self.file.start_checks.record_answer(peer, watermarks);
        self.is_rolling_back |= lost_shards.is_some();
        lost_shards
    }

    pub fn is_rolling_back(&self) -> bool {
        self.is_rolling_back
    }

    pub fn finish_rollback(&mut self, host: &mut Host) {
        self.is_rolling_back = false;
        self.draw_incarnation(host);
    }

    fn draw_incarnation(&mut self, host: &mut Host) {
        self.confirmation = None;
        // What the replicas have sent must leave under the old incarnation.
        host.outbox.mark_all_urgent();
        self.file.replace_incarnation(host.rng.random());
        self.required_sequence = host.wal.get_last_sequence();
        self.write_at = Some(host.get_time());
    }

    /// Records the watermark of `peer`, and that any disk of `replaced_incarnations` is behind.
    pub fn record_peer_report(
        &mut self,
        peer: NodeId,
        watermark: DiskWatermark,
        replaced_incarnations: &[u64],
        host: &mut Host,
    ) {
        for &disk_incarnation in replaced_incarnations {
            self.record_watermark(peer, DiskWatermark::for_replaced(disk_incarnation), host);
        }
        // The other reports are not about the sender's process.
        if watermark != FIRST_START_WATERMARK && !watermark.is_replaced() {
            self.check_report(peer, watermark, host);
        }
        self.record_watermark(peer, watermark, host);
    }

    fn record_watermark(&mut self, node: NodeId, watermark: DiskWatermark, host: &Host) {
        let watermarks = self.file.watermarks.entry(node).or_default();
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
        let is_urgent = is_new_epoch || watermark.is_superseded();
        let time =
            host.get_time() + if is_urgent { Duration::ZERO } else { WATERMARK_WRITE_INTERVAL };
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
    ///
    /// Only Raft peers are waited for. Before a shard serves it waits for the other shards, and
    /// their nodes have answered by then.
    pub fn poll(&mut self, raft_peers: &BTreeSet<NodeId>, host: &mut Host) -> bool {
        let now = host.get_time();
        let is_down = |peer: &NodeId| host.context.peers.get(*peer).is_down;
        let has_answered = |peer: &NodeId| self.file.start_checks.has_answered(*peer);
        let next_phase = match &self.phase {
            Phase::Checking { deadline }
                if now >= *deadline
                    || raft_peers.iter().all(|peer| has_answered(peer) || is_down(peer)) =>
            {
                if self.needs_new_incarnation {
                    // Its epochs would otherwise repeat those of the history that the restore
                    // abandoned, and a peer that remembers them would report a rollback.
                    self.file.replace_incarnation(host.rng.random());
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
                    waiting_peers: raft_peers.iter().copied().filter(has_answered).collect(),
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

    fn prepare_file(&self) -> NodeFile {
        let mut file = self.file.clone();
        file.start_checks = file.start_checks.select_pending(&self.witnesses);
        file
    }

    fn start_write(&mut self, host: &mut Host) {
        let is_due = self.write_at.is_some_and(|time| host.get_time() >= time);
        let is_checked = !matches!(self.phase, Phase::Checking { .. });
        if is_due
            && is_checked
            && !self.is_rolling_back
            && self.writing.is_none()
            && host.context.wal.is_durable(self.required_sequence)
        {
            let (disk, file) = (host.context.store.disk.clone(), self.prepare_file());
            let wal_position = host.context.wal.position;
            self.file.wal_position = Some(wal_position);
            (self.writing, self.write_at) = (Some(file.clone()), None);
            host.run_job(JobClass::Background, move || {
                Outcome::NodeFileWritten(file.write(&*disk, wal_position, false))
            });
        }
    }

    pub fn are_writes_failing(&self) -> bool {
        self.write_failures.is_persistent()
    }

    pub fn complete_write(&mut self, result: Result<(), StorageError>, host: &mut Host) {
        let file = self.writing.take().expect("a write was started");
        if let Err(error) = result {
            tracing::warn!(%error, "writing the node file failed");
            if !error.is_disk_full() {
                // The failure may have come after the rename.
                self.stored_checks.merge(file.start_checks);
            }
            self.has_write_failed = true;
            self.write_failures.record_failure(host.get_time());
            self.file.wal_position = file.wal_position;
            self.write_at = Some(host.get_time() + WATERMARK_WRITE_INTERVAL);
            return;
        }
        self.write_failures.clear();
        if self.is_running() && file.boot_epoch > self.durable.1 {
            self.peers_to_requery = self.witnesses.clone();
            // Each report of the raised epoch must follow a query.
            self.witnesses.iter().for_each(|&peer| self.send_query(peer, host));
        }
        self.durable = (file.disk_incarnation, file.boot_epoch);
        let old_checks = std::mem::replace(&mut self.stored_checks, file.start_checks);
        for &peer in self.witnesses.iter().filter(|&&peer| !old_checks.has_answered(peer)) {
            self.send_watermark(peer, host);
        }
        let node = host.context.node;
        for (&peer, watermarks) in file.watermarks.iter().filter(|&(&peer, _)| peer != node) {
            let written = self.written_watermarks.get(&peer).map_or(&[][..], Vec::as_slice);
            for &DiskWatermark { disk_incarnation, boot_epoch, .. } in watermarks {
                if find_watermark(written, disk_incarnation)
                    .is_none_or(|old| old.boot_epoch < boot_epoch)
                {
                    host.send(peer, Message::WatermarkPersisted { disk_incarnation, boot_epoch });
                }
            }
        }
        self.written_watermarks = file.watermarks;
    }
}

fn list_loaded_shards(summaries: &[ExecutorSummary]) -> BTreeSet<ShardId> {
    let loaded = summaries.iter().filter(|summary| summary.is_loaded);
    loaded.map(|summary| summary.status.shard).collect()
}

fn find_watermark(watermarks: &[DiskWatermark], disk_incarnation: u64) -> Option<DiskWatermark> {
    watermarks.iter().find(|watermark| watermark.disk_incarnation == disk_incarnation).copied()
}
