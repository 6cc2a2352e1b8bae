//! The history that a cluster archived after a backup's cut.

use anyhow::Context;
use bursa_client::format_time;
use bursa_protocol::{Event, ShardId};
use bursa_storage::{HistoryView, StoreUnion};
use rayon::prelude::*;
use serde::Serialize;

use crate::archive_stores::ArchiveStores;
use crate::manifest::Manifest;
use crate::store::BackupStore;

/// Every call blocks, and none writes to the archive.
pub struct LaterHistory {
    archive: StoreUnion,
    /// Where the archive has moved to since.
    pub next_url: Option<String>,
    /// Why archived events may be missing from it, or may not be the cluster's.
    pub problems: Vec<String>,
    /// Indexed by shard.
    shards: Vec<LaterShard>,
}

struct LaterShard {
    /// The backup's.
    history: HistoryView,
    segments: Vec<String>,
    read_errors: Vec<String>,
    summary: LaterSummary,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct LaterSummary {
    pub shard: ShardId,
    pub event_count: u64,
    /// The time of the last of those events.
    pub last_unix_ms: Option<u64>,
    /// The time of the first recovery among them.
    pub recovery_unix_ms: Option<u64>,
    /// Missing or damaged segments, whose events are left out.
    pub unreadable_segment_count: usize,
    /// Further segments that follow a gap, or that another cluster may have written.
    pub unattributed_segment_count: usize,
}

impl LaterHistory {
    pub fn find(
        store: &BackupStore,
        manifest: &Manifest,
        archive_url: &str,
    ) -> anyhow::Result<Self> {
        let found = ArchiveStores::find(store, manifest, archive_url)?;
        let (next_url, mut problems) = (found.get_next_url(), found.problems);
        let archive = StoreUnion(found.stores);
        let find_shard = |shard| -> anyhow::Result<LaterShard> {
            let history = store.inspect_checkpoint(manifest, shard)?.history;
            let continuation =
                history.find_continuation(&archive, manifest.cluster_id.as_u128())?;
            let summary = LaterSummary {
                shard,
                event_count: continuation.event_count,
                last_unix_ms: continuation.last_unix_ms,
                recovery_unix_ms: continuation.recovery_unix_ms,
                unreadable_segment_count: continuation.read_errors.len(),
                unattributed_segment_count: continuation.unattributed_count,
            };
            let (segments, read_errors) = (continuation.segments, continuation.read_errors);
            Ok(LaterShard { history, segments, read_errors, summary })
        };
        let shards = (0..manifest.ledger.shard_count).into_par_iter().map(find_shard);
        let shards: Vec<LaterShard> =
            crate::create_reader_pool()?.install(|| shards.collect::<anyhow::Result<_>>())?;
        problems.extend(list_segment_problems(&shards));
        Ok(Self { archive, next_url, problems, shards })
    }

    /// Leaves out the shards of which the archive has nothing later.
    pub fn list_summaries(&self) -> Vec<LaterSummary> {
        let summaries = self.shards.iter().map(|shard| shard.summary);
        summaries
            .filter(|it| {
                it.event_count > 0
                    || it.unreadable_segment_count + it.unattributed_segment_count > 0
            })
            .collect()
    }

    /// Visits the events after the cut, shard by shard, in the order in which they were applied.
    pub fn visit_events(
        &self,
        mut visit: impl FnMut(ShardId, &Event) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        for (shard, LaterShard { history, segments, .. }) in (0..).zip(&self.shards) {
            for name in segments {
                let events = (history.read_segment_events(&self.archive, name))
                    .with_context(|| format!("cannot read the later history of shard {shard}"))?;
                let mut events = events.iter().filter(|it| it.index >= history.get_event_count());
                events.try_for_each(|event| visit(shard, event))?;
            }
        }
        Ok(())
    }
}

fn list_segment_problems(shards: &[LaterShard]) -> Vec<String> {
    let mut problems = Vec::new();
    let read_errors = Vec::from_iter(shards.iter().flat_map(|it| &it.read_errors));
    if let Some(error) = read_errors.first() {
        let count = read_errors.len();
        problems.push(format!("{count} segments cannot be read, which leaves a gap: {error}"));
    }
    if let count @ 1.. =
        shards.iter().map(|it| it.summary.unattributed_segment_count).sum::<usize>()
    {
        problems.push(format!(
            "{count} further segments follow a gap, or another cluster may have written them"
        ));
    }
    let recovery_times = Vec::from_iter(shards.iter().filter_map(|it| it.summary.recovery_unix_ms));
    if let Some(&unix_ms) = recovery_times.iter().min() {
        problems.push(format!(
            "{} shards were recovered or resumed after the cut, the first at {}. The export includes \
             their later events, so if that was a drill on a copy of the nodes' files, delete the rows \
             of each shard that follow its `recovered` row",
            recovery_times.len(),
            format_time(unix_ms)
        ));
    }
    problems
}
