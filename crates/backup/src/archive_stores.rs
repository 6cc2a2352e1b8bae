//! Finds the stores that hold what a cluster archived after a backup, by following its moves.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::ensure;
use bursa_protocol::ArchiveMove;
use bursa_storage::{MoveRecords, ObjectStore, parse_retired_marker};

use crate::manifest::Manifest;
use crate::store::BackupStore;

#[derive(Default)]
pub struct ArchiveStores {
    /// Those that could be read, the last one found first.
    pub stores: Vec<Arc<dyn ObjectStore>>,
    /// Why they may lack segments.
    pub problems: Vec<String>,
    tried_urls: Vec<String>,
    moves: BTreeSet<ArchiveMove>,
    /// The moves whose destination is among `stores`, and needs no former store.
    completions: BTreeSet<u64>,
    /// Where version 0.3.0 has moved the archive from one of `stores`.
    retirement_urls: Vec<String>,
}

impl ArchiveStores {
    /// Fails only if `first_url` cannot be read as the archive of `manifest`.
    pub fn find(
        backup_store: &BackupStore,
        manifest: &Manifest,
        first_url: &str,
    ) -> anyhow::Result<Self> {
        let mut found = Self::default();
        found.moves.extend(manifest.archive.iter().flat_map(|archive| archive.moves.clone()));
        // A former store has no record of a move with `--old-store-lost`.
        found.read_records(manifest, &backup_store.url, backup_store.store.clone());
        found.add_store(manifest, first_url)?;
        if manifest.archive.is_none() && manifest.archive_url.as_deref() != Some(first_url) {
            found.check_backup_store(manifest, first_url)?;
        }
        while let Some(url) = found.find_untried_url() {
            if let Err(error) = found.add_store(manifest, &url) {
                found.problems.push(format!(
                    "a move of the archive names {url}, which cannot be read: {error:#}. If the \
                     archive has moved on from there, pass its latest URL as --old-archive"
                ));
            }
        }
        Ok(found)
    }

    /// Returns the last destination, if the archive has left the first store.
    pub fn get_next_url(&self) -> Option<String> {
        let last_url = self.moves.last().map(|it| &it.to).or(self.retirement_urls.last());
        last_url.filter(|url| self.tried_urls[1..].contains(url)).cloned()
    }

    /// A move that was not completed may have left segments in its former store.
    fn find_untried_url(&self) -> Option<String> {
        let moves =
            self.moves.iter().rev().take_while(|it| !self.completions.contains(&it.sequence));
        let mut urls = self.retirement_urls.iter().chain(moves.flat_map(|it| [&it.to, &it.from]));
        urls.find(|url| !self.tried_urls.contains(url)).cloned()
    }

    fn add_store(&mut self, manifest: &Manifest, url: &str) -> anyhow::Result<()> {
        self.tried_urls.push(url.into());
        let store = bursa_archive::open_store(url)?;
        // An unmounted directory must not pass for an archive that has nothing later.
        let mut markers = store.list("markers")?;
        if let Some(archive) = &manifest.archive {
            markers.retain(|name| *name == format!("markers/{}", archive.id.simple()));
        }
        ensure!(
            !markers.is_empty(),
            "it lacks the marker, so it is not an archive of that cluster"
        );
        let has_moves = self.read_records(manifest, url, store.clone());
        for marker in markers.iter().filter(|_| !has_moves) {
            self.retirement_urls.extend(parse_retired_marker(&store.get(marker)?, url));
        }
        let records = MoveRecords::new(store.clone(), manifest.cluster_id.as_u128());
        self.completions.extend(records.list_completions()?);
        self.stores.insert(0, store);
        Ok(())
    }

    /// Returns whether `store` records a move. An unreadable record does not hide its segments.
    fn read_records(
        &mut self,
        manifest: &Manifest,
        url: &str,
        store: Arc<dyn ObjectStore>,
    ) -> bool {
        match MoveRecords::new(store, manifest.cluster_id.as_u128()).read_moves(0) {
            Ok(moves) if moves.is_empty() => return false,
            Ok(moves) => self.moves.extend(moves),
            Err(error) => self.problems.push(format!(
                "the archive's moves cannot be read from {url}: {error}. If the archive has moved, \
                 pass its latest URL as --old-archive"
            )),
        }
        true
    }

    /// An older backup does not name its archive's marker, so a store of backups may pass for it.
    fn check_backup_store(&mut self, manifest: &Manifest, url: &str) -> anyhow::Result<()> {
        let cluster_ids = BackupStore::open(url)?.list_cluster_ids()?;
        let is_backup_marker = |name: &String| {
            let mut ids = cluster_ids.iter().chain([&manifest.cluster_id]);
            ids.any(|id| *name == format!("markers/{}", id.simple()))
        };
        let markers = self.stores[0].list("markers")?;
        ensure!(
            !markers.iter().all(is_backup_marker),
            "it has only the markers of backups, so it is not an archive"
        );
        if markers.iter().any(is_backup_marker) {
            self.problems.push(format!(
                "{url} is a store of backups, and backup {} cannot show that it was the archive too",
                manifest.id
            ));
        }
        Ok(())
    }
}
