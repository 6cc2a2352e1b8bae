//! What a node's histories share: the archive, the rate of scrubbing and the disk's space.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bursa_ledger::RequestId;
use bursa_protocol::{
    ArchiveConfig, ArchiveStep, BackupProgress, HistoryStatus, RequestError, Response, ShardId,
    StoreRole,
};
use bursa_storage::{Archive, MoveRecords, StorageError, list_objects};
use uuid::Uuid;

use super::Node;
use super::archive_probe::ArchiveProbe;
use crate::JobClass;
use crate::executor::ExecutorSummary;
use crate::history_maintainer::{ArchiveCopy, ScrubTarget, open_archive};
use crate::io::Outcome;
use crate::scrub_pacer::ScrubPacer;
use crate::shard_input::ShardInput;

/// Most replicas decline their turn, since their next pass is not due.
const SCRUB_TURNS_PER_TICK: usize = 64;

/// In a segment with its indexes, for random ids. Version 7 ids take 26.
const BYTES_PER_EVENT: f64 = 32.0;

const GROWTH_WINDOW: Duration = Duration::from_secs(3600);

/// Below this many times the disk's reserve, archived files go even within the local limit.
const EVICTION_RESERVE_FACTOR: u64 = 4;

/// A recovery of the map's shard can lose the archive's setting.
const MISSING_ARCHIVE_ERROR: &str = "it has archived segments, but the cluster map has no archive. \
    Run `bursa cluster set-archive` with the former URL";

#[derive(Default)]
pub struct HistoryState {
    /// The copies of retained histories to another store whose result no client has fetched yet.
    pub retained_copies: BTreeMap<Uuid, BackupProgress>,
    /// What `NodeContext::archive` was opened from, and why that failed.
    archive_config: Option<ArchiveConfig>,
    open_error: Option<String>,
    pub probe: ArchiveProbe,
    /// Indexed by [`ScrubTarget`].
    scrub_pacers: [ScrubPacer; 2],
    growth: GrowthMeter,
}

/// The rate of events, averaged exponentially over [`GROWTH_WINDOW`].
#[derive(Default)]
struct GrowthMeter {
    event_counts: BTreeMap<ShardId, u64>,
    last_sample: Option<Duration>,
    event_sum: f64,
    second_sum: f64,
}

impl GrowthMeter {
    /// Counts only the shards that the last sample had too.
    fn record_sample(&mut self, event_counts: BTreeMap<ShardId, u64>, now: Duration) {
        let get_growth = |(shard, count): (&ShardId, &u64)| {
            Some(count.saturating_sub(*self.event_counts.get(shard)?))
        };
        let growth: u64 = event_counts.iter().filter_map(get_growth).sum();
        let elapsed = self.last_sample.replace(now).map_or(Duration::ZERO, |last| now - last);
        let weight = (-elapsed.div_duration_f64(GROWTH_WINDOW)).exp();
        self.event_sum = self.event_sum * weight + growth as f64;
        self.second_sum = self.second_sum * weight + elapsed.as_secs_f64();
        self.event_counts = event_counts;
    }

    fn estimate_seconds_left(&self, free_bytes: u64) -> Option<u64> {
        let seconds = free_bytes as f64 * self.second_sum / (self.event_sum * BYTES_PER_EVENT);
        (self.event_sum >= 1.0).then_some(seconds as u64)
    }
}

impl Node {
    /// Follows the cluster map. Opening a store does not contact it.
    pub(super) fn update_archive(&mut self) {
        let context = &mut self.services.context;
        if self.history.archive_config != context.map.archive {
            let [old_url, url] = [&self.history.archive_config, &context.map.archive]
                .map(|config| config.as_ref().map(|config| &config.url));
            if old_url != url {
                self.history.probe.restart(context);
            }
            self.history.archive_config = context.map.archive.clone();
            let open = |config| {
                let archive = open_archive(&context.options.open_store, config);
                archive.map(|it| it.with_move_check(context.map.cluster_id.as_u128(), config))
            };
            let result = context.map.archive.as_ref().map(open).transpose();
            let result =
                result.inspect_err(|error| tracing::error!(%error, "opening the archive failed"));
            self.history.open_error = result.as_ref().err().map(ToString::to_string);
            context.archive = result.ok().flatten().map(Arc::new);
        }
    }

    pub(super) fn tick_history(&mut self, summaries: &[ExecutorSummary]) {
        self.start_scrub(ScrubTarget::Disk);
        if self.services.context.map.archive.is_some() {
            let is_failing =
                self.services.context.archive.is_none() || self.history.probe.is_failing();
            self.history.probe.peers.tick(summaries, is_failing, &mut self.services);
        }
        if self.services.context.archive.is_some() {
            self.history.probe.start_if_due(&mut self.services);
            self.start_scrub(ScrubTarget::Archive);
            self.start_eviction(summaries);
        }
    }

    /// Leaves out the replicas that are catching up, whose growth says nothing about the load.
    pub(super) fn measure_growth(&mut self, summaries: &[ExecutorSummary]) {
        let ready = summaries.iter().filter(|summary| summary.is_ready);
        let event_counts = ready.map(|summary| (summary.status.shard, summary.status.event_count));
        self.history.growth.record_sample(event_counts.collect(), self.services.get_time());
    }

    /// Offers the turn to one replica after another, until one takes the permit.
    fn start_scrub(&mut self, target: ScrubTarget) {
        let (context, counters) = (&self.services.context, &self.services.counters);
        let (options, limits) = (context.options.scrub, &context.limits);
        let (total_bytes, rate, permits) = match target {
            ScrubTarget::Disk => {
                (counters.scrubbed_bytes, options.disk_bytes_per_second, &limits.disk_scrubs)
            }
            ScrubTarget::Archive => (
                counters.archive_scrubbed_bytes,
                options.archive_bytes_per_second,
                &limits.archive_scrubs,
            ),
        };
        let (pacer, permits) = (&mut self.history.scrub_pacers[target as usize], permits.clone());
        if !pacer.is_due(total_bytes, rate, context.get_time()) {
            return;
        }
        let turns =
            self.replicas.range(pacer.next_shard..).chain(self.replicas.range(..pacer.next_shard));
        let turns = turns.filter(|(_, slot)| slot.get_executor().is_some());
        for shard in turns.map(|(&shard, _)| shard).take(SCRUB_TURNS_PER_TICK).collect::<Vec<_>>() {
            if permits.try_acquire().is_none() {
                break;
            }
            self.dispatch(shard, ShardInput::Scrub(target));
            self.history.scrub_pacers[target as usize].next_shard = shard + 1;
        }
    }

    /// Has the replica with the most local history delete what exceeds the limit.
    fn start_eviction(&mut self, summaries: &[ExecutorSummary]) {
        let context = &self.services.context;
        let over_limit = get_local_history_bytes(summaries).saturating_sub(self.get_local_limit());
        let free_bytes_min = EVICTION_RESERVE_FACTOR * context.options.disk_reserve_bytes;
        let shortage =
            context.disk_free_bytes.map_or(0, |free| free_bytes_min.saturating_sub(free));
        let size_bytes = over_limit.max(shortage) as usize;
        let candidates = summaries
            .iter()
            .filter_map(|summary| Some((summary.eviction_priority?, summary.status.shard)));
        if let Some(((has_orphans, _), shard)) = candidates.max()
            && (has_orphans || size_bytes > 0)
        {
            self.dispatch(shard, ShardInput::Evict { size_bytes });
        }
    }

    fn get_local_limit(&self) -> u64 {
        let archive = self.services.context.map.archive.as_ref();
        archive.map_or(u64::MAX, |archive| archive.local_history_mib.saturating_mul(1 << 20))
    }

    pub(super) fn get_history_status(&self, summaries: &[ExecutorSummary]) -> HistoryStatus {
        let context = &self.services.context;
        let task_error = summaries.iter().find_map(|summary| summary.archive_error.as_ref());
        let archive_error = (self.history.open_error.clone())
            .or_else(|| self.history.probe.get_error())
            .or(task_error.cloned());
        let is_bounded = context.archive.is_some() && archive_error.is_none();
        let usable_bytes = (context.disk_free_bytes.filter(|_| !is_bounded))
            .map(|free_bytes| free_bytes.saturating_sub(context.options.disk_reserve_bytes));
        let statement_totals = context.store.cache.get_statement_totals();
        let mut status = HistoryStatus {
            statement_index_bytes: statement_totals.disk_bytes,
            unindexed_segment_count: statement_totals.unindexed_segment_count,
            local_bytes: get_local_history_bytes(summaries),
            disk_seconds_left: usable_bytes
                .and_then(|bytes| self.history.growth.estimate_seconds_left(bytes)),
            archive_error,
            retained_histories: self.services.retained_ids.iter().copied().collect(),
            ..HistoryStatus::default()
        };
        for ExecutorSummary { history, .. } in summaries {
            status.archived_segment_count += history.archived_segment_count;
            status.unarchived_segment_count +=
                history.segment_count - history.archived_segment_count;
        }
        if context.map.archive.is_none() && status.archived_segment_count > 0 {
            status.archive_error = Some(MISSING_ARCHIVE_ERROR.into());
        }
        status
    }

    pub(super) fn run_archive_step(
        &mut self,
        request: RequestId,
        config: ArchiveConfig,
        nonce: Uuid,
        step: ArchiveStep,
    ) -> Result<(), RequestError> {
        match step {
            ArchiveStep::Probe { role, is_first } => {
                self.probe_archive(request, config, nonce.as_u128(), role, is_first)
            }
            ArchiveStep::CopyRetained { copy, source, check } => {
                let open_store = self.services.context.options.open_store.clone();
                let open_copy = move || ArchiveCopy::open(&open_store, &source, &config.url, nonce);
                let progress = self.poll_retained_copy(copy, check, open_copy);
                self.services.respond(request, Response::Backup(progress));
                Ok(())
            }
            ArchiveStep::ReadMoves => self.read_moves(request, config),
            ArchiveStep::WriteMoves { is_complete } => {
                self.write_moves(request, config, is_complete)
            }
        }
    }

    fn read_moves(
        &mut self,
        request: RequestId,
        config: ArchiveConfig,
    ) -> Result<(), RequestError> {
        let context = &self.services.context;
        let (open_store, cluster_id) = (context.options.open_store.clone(), context.map.cluster_id);
        self.respond_from_archive_job(request, move || {
            let archive =
                open_archive(&open_store, &config).map_err(StorageError::StoreUnavailable);
            let archive = archive.map(|it| it.with_move_check(cluster_id.as_u128(), &config));
            Response::Backup(match archive.and_then(|it| it.read_later_moves()) {
                Ok(moves) => BackupProgress::MovesRead(moves),
                Err(error) => BackupProgress::Failed(error.to_string()),
            })
        })
    }

    fn write_moves(
        &mut self,
        request: RequestId,
        config: ArchiveConfig,
        is_complete: bool,
    ) -> Result<(), RequestError> {
        let context = &self.services.context;
        let (open_store, cluster_id) = (context.options.open_store.clone(), context.map.cluster_id);
        self.run_archive_job(request, move || {
            let store = open_store.0(&config.url).map_err(StorageError::StoreUnavailable)?;
            // A record in an unmounted directory would be found by no one.
            Archive::new(store.clone(), config.id.as_u128()).check_marker()?;
            let records = MoveRecords::new(store, cluster_id.as_u128());
            records.write_moves(&config.moves).map_err(StorageError::StoreUnavailable)?;
            match is_complete {
                true => records.write_completion(config.get_sequence()),
                false => Ok(()),
            }
            .map_err(StorageError::StoreUnavailable)
        })
    }

    /// Checks that the store of `config` suits `role`, and that this node can upload to it.
    fn probe_archive(
        &mut self,
        request: RequestId,
        config: ArchiveConfig,
        nonce: u128,
        role: StoreRole,
        is_first: bool,
    ) -> Result<(), RequestError> {
        let context = &self.services.context;
        // A delayed request would leave a marker in a store that never becomes the archive.
        if role == StoreRole::First
            && let Some(current) = context.map.archive.as_ref().filter(|it| it.url != config.url)
        {
            let message = format!("another command has set the archive to {}", current.url);
            return Err(RequestError::Invalid(message));
        }
        let open_store = context.options.open_store.clone();
        let (node, cluster_id) = (context.node, context.map.cluster_id.as_u128());
        self.run_archive_job(request, move || {
            let archive = open_archive(&open_store, &config)?;
            if matches!(role, StoreRole::Current | StoreRole::Next) {
                archive.check_marker()?;
            }
            // The marker alone may have been copied from an archive to which version 0.2.0 wrote backups.
            if role != StoreRole::Current
                && Archive::new(open_store.0(&config.url)?, cluster_id).has_marker()?
                && !list_objects(archive.get_store(), "backups")?.is_empty()
            {
                let message = format!(
                    "it holds the cluster's backups, which would then be no second copy. If they \
                     were only copied with the archive, delete its object markers/{cluster_id:032x}"
                );
                return Err(StorageError::StoreUnavailable(io::Error::other(message)));
            }
            if is_first {
                archive.write_shared_probe(nonce)?;
            }
            archive.check_shared_probe(nonce)?;
            archive.check_upload(nonce, node)?;
            match role {
                StoreRole::First if is_first => archive.write_marker(),
                _ => archive.write_probe(node),
            }
        })
    }

    /// Answers `request` with the error of `work`, if any.
    fn run_archive_job(
        &mut self,
        request: RequestId,
        work: impl FnOnce() -> Result<(), StorageError> + Send + 'static,
    ) -> Result<(), RequestError> {
        self.respond_from_archive_job(request, move || Response::ArchiveProbed {
            error: work().err().map(|error| error.to_string()),
        })
    }

    fn respond_from_archive_job(
        &mut self,
        request: RequestId,
        work: impl FnOnce() -> Response + Send + 'static,
    ) -> Result<(), RequestError> {
        let permits = &self.services.context.limits.archive_reads;
        let permit = permits.try_acquire().ok_or(RequestError::Overloaded)?;
        self.services.run_job(JobClass::Archive, move || {
            let _permit = permit;
            Outcome::Answer { request, response: work() }
        });
        Ok(())
    }
}

fn get_local_history_bytes(summaries: &[ExecutorSummary]) -> u64 {
    summaries.iter().map(|summary| summary.history.local_bytes).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_left_follows_the_load_and_ignores_a_new_replica() {
        let mut meter = GrowthMeter::default();
        meter.record_sample([(0, 500)].into(), Duration::from_secs(7));
        assert_eq!(meter.estimate_seconds_left(1 << 30), None);
        meter.record_sample([(0, 600), (1, 9_000_000)].into(), Duration::from_secs(8));
        assert_eq!(meter.estimate_seconds_left(320_000), Some(100));
    }
}
