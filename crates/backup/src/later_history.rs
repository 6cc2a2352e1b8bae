//! The history that a cluster archived after a backup's cut.

use std::sync::Arc;

use anyhow::{Context, ensure};
use bursa_protocol::{Event, ShardId};
use bursa_storage::{HistoryView, ObjectStore, find_next_url};
use rayon::prelude::*;
use serde::Serialize;

use crate::manifest::Manifest;
use crate::store::BackupStore;

/// Every call blocks, and none writes to the archive.
pub struct LaterHistory {
    archive: Arc<dyn ObjectStore>,
    /// Where the archive has moved to, if the store is retired. It then lacks the events since.
    pub next_url: Option<String>,
    /// Indexed by shard.
    shards: Vec<LaterShard>,
}

struct LaterShard {
    /// The backup's.
    history: HistoryView,
    segments: Vec<String>,
    summary: LaterSummary,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct LaterSummary {
    pub shard: ShardId,
    pub event_count: u64,
    /// The time of the last of those events.
    pub last_unix_ms: Option<u64>,
    /// Further segments that follow a gap, or that another cluster may have written.
    pub unattributed_segment_count: usize,
}

impl LaterHistory {
    pub fn find(
        store: &BackupStore,
        manifest: &Manifest,
        archive_url: &str,
    ) -> anyhow::Result<Self> {
        let archive = bursa_archive::open_store(archive_url)?;
        // An unmounted directory must not pass for an archive that has nothing later.
        let markers = archive.list("markers")?;
        ensure!(!markers.is_empty(), "it has no marker, so it is not an archive");
        let mut cluster_ids = BackupStore::open(archive_url)?.list_cluster_ids()?;
        cluster_ids.push(manifest.cluster_id);
        let is_backup_marker = |name: &String| {
            cluster_ids.iter().any(|id| *name == format!("markers/{}", id.simple()))
        };
        ensure!(
            !markers.iter().all(is_backup_marker),
            "it has only the markers of backups, so it is not an archive"
        );
        let next_url = find_next_url(&*archive, &markers, archive_url)?;
        let find_shard = |shard| -> anyhow::Result<LaterShard> {
            let history = store.inspect_checkpoint(manifest, shard)?.history;
            let continuation = history.find_continuation(&*archive)?;
            let last_segment = continuation.segments.last();
            let last_events = last_segment.map(|name| history.read_segment_events(&*archive, name));
            let summary = LaterSummary {
                shard,
                event_count: continuation.event_count,
                last_unix_ms: last_events
                    .transpose()?
                    .and_then(|it| Some(it.last()?.stamp.unix_ms)),
                unattributed_segment_count: continuation.unattributed_count,
            };
            Ok(LaterShard { history, segments: continuation.segments, summary })
        };
        let shards = (0..manifest.ledger.shard_count).into_par_iter().map(find_shard);
        let shards =
            crate::create_reader_pool()?.install(|| shards.collect::<anyhow::Result<_>>())?;
        Ok(Self { archive, next_url, shards })
    }

    /// Leaves out the shards of which the archive has nothing later.
    pub fn list_summaries(&self) -> Vec<LaterSummary> {
        let summaries = self.shards.iter().map(|shard| shard.summary);
        summaries.filter(|it| it.event_count > 0 || it.unattributed_segment_count > 0).collect()
    }

    /// Visits the events after the cut, shard by shard, in the order in which they were applied.
    pub fn visit_events(
        &self,
        mut visit: impl FnMut(ShardId, &Event) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        for (shard, LaterShard { history, segments, .. }) in (0..).zip(&self.shards) {
            for name in segments {
                let events = (history.read_segment_events(&*self.archive, name))
                    .with_context(|| format!("cannot read the later history of shard {shard}"))?;
                let mut events = events.iter().filter(|it| it.index >= history.get_event_count());
                events.try_for_each(|event| visit(shard, event))?;
            }
        }
        Ok(())
    }
}
