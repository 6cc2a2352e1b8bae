//! The stores that hold the cluster's backups, which must learn of a move away from a lost archive.

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, ClusterVersion, Extension};

const BACKUP_URLS_VERSION: ClusterVersion = ClusterVersion(9);

/// Bounds the map of a cluster that writes each backup to a new store.
const BACKUP_URL_COUNT_MAX: usize = 32;

/// In the order of their first use.
#[derive(Default, Serialize, Deserialize)]
struct BackupUrls(Vec<String>);

impl Extension for BackupUrls {
    const TAG: u32 = 319;
}

impl ClusterMap {
    pub fn get_backup_urls(&self) -> Vec<String> {
        self.extensions.get::<BackupUrls>().ok().flatten().unwrap_or_default().0
    }

    /// Whether [`Self::add_backup_url`] would change the map.
    pub fn needs_backup_url(&self, url: &str) -> bool {
        self.cluster_version >= BACKUP_URLS_VERSION
            && !self.get_backup_urls().iter().any(|it| it == url)
    }

    /// Drops the oldest URL if the list is full.
    pub fn add_backup_url(&mut self, url: &str) {
        if self.needs_backup_url(url) {
            let mut urls = self.get_backup_urls();
            urls.push(url.into());
            urls.drain(..urls.len().saturating_sub(BACKUP_URL_COUNT_MAX));
            self.insert_setting(&BackupUrls(urls));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LedgerConfig;

    #[test]
    fn the_map_keeps_the_newest_urls_once_its_version_allows_them() {
        let mut map = ClusterMap::new(Default::default(), LedgerConfig::new(1, 500));
        let mut old_map = ClusterMap { cluster_version: ClusterVersion(8), ..map.clone() };
        old_map.add_backup_url("0");
        assert!(old_map.extensions.is_empty());

        let urls = Vec::from_iter((0..=BACKUP_URL_COUNT_MAX).map(|index| index.to_string()));
        urls.iter().chain(&urls[1..]).for_each(|url| map.add_backup_url(url));
        assert_eq!(map.get_backup_urls(), urls[1..]);
    }
}
