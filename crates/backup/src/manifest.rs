//! The object that describes one backup.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use bursa_protocol::{
    ArchiveConfig, Asset, AssetList, Audit, AuditCapture, ClusterMap, ClusterVersion, LedgerConfig,
    Settings, ShardBackup, TokenInfo, VersionRange,
};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::LostSegments;

/// Format 1 lacks `archive_url` and `recovery_count`.
const FORMAT: u32 = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    format: u32,
    /// Starts with the time of the cut, so ids sort by it.
    pub id: String,
    /// The backup holds every transfer that was saved before this time. It is the earlier of the
    /// command's clock and the shards' latest, so one clock that is ahead cannot reorder the ids.
    pub cut_unix_ms: u64,
    pub cluster_id: Uuid,
    /// Only a binary that has this version reads the backup.
    #[serde(default)]
    pub cluster_version: ClusterVersion,
    pub ledger: LedgerConfig,
    /// Absent while they are those of `ledger`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settings: Option<Settings>,
    pub currency_decimals: u8,
    #[serde(default)]
    pub assets: AssetList,
    /// The valid tokens. Only their digests are stored.
    pub tokens: Vec<TokenInfo>,
    /// Where the cluster went on to archive its history. A restore does not depend on it.
    #[serde(default)]
    pub archive_url: Option<String>,
    /// Identifies that archive, also after a move. Absent in the backups of 0.3.0 and earlier.
    #[serde(default)]
    pub archive: Option<ArchiveConfig>,
    /// The sum over the shards. A copy of a cluster's files has the same id, but runs only after a
    /// recovery.
    #[serde(default)]
    pub(crate) recovery_count: u64,
    /// What the backup may lack, because the cluster had lost it.
    #[serde(default, skip_serializing_if = "LostSegments::is_empty")]
    pub lost_segments: LostSegments,
    /// Indexed by shard.
    pub shards: Vec<ShardBackup>,
}

impl Manifest {
    pub(crate) fn new(map: &ClusterMap, cut_time: SystemTime, shards: Vec<ShardBackup>) -> Self {
        let cut_unix_ms =
            cut_time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        Self {
            format: FORMAT,
            id: create_id(cut_unix_ms),
            cut_unix_ms,
            cluster_id: map.cluster_id,
            cluster_version: map.cluster_version,
            ledger: map.ledger,
            settings: Some(map.get_settings())
                .filter(|&it| it != Settings::from_config(&map.ledger)),
            currency_decimals: map.currency_decimals,
            assets: map.get_asset_list(),
            tokens: map.tokens.iter().filter(|token| !token.is_revoked).cloned().collect(),
            archive_url: map.archive.as_ref().map(|archive| archive.url.clone()),
            archive: map.archive.clone(),
            recovery_count: 0,
            lost_segments: LostSegments::default(),
            shards,
        }
    }

    pub(crate) fn limit_cut_time(&mut self, unix_ms_max: u64) {
        self.cut_unix_ms = self.cut_unix_ms.min(unix_ms_max);
        self.id = create_id(self.cut_unix_ms);
    }

    pub(crate) fn decode(contents: &[u8]) -> anyhow::Result<Self> {
        let fields: serde_json::Value = serde_json::from_slice(contents)?;
        if let Ok(version) = ClusterVersion::deserialize(&fields["cluster_version"]) {
            VersionRange::SUPPORTED.check_floor(version)?;
        }
        let format = &fields["format"];
        ensure!(
            (1..=FORMAT).any(|known| *format == known),
            "it has format {format}, but this version reads formats 1 to {FORMAT}"
        );
        let manifest: Self = serde_json::from_slice(contents)?;
        manifest.ledger.validate()?;
        let (count, expected) = (manifest.shards.len(), manifest.ledger.shard_count as usize);
        ensure!(count == expected, "it lists {count} of {expected} shards");
        Ok(manifest)
    }

    /// Returns the field `cluster_id` of `contents`, which may be damaged elsewhere.
    pub(crate) fn find_cluster_id(contents: &[u8]) -> Option<Uuid> {
        let text = String::from_utf8_lossy(contents);
        text.split('"').skip_while(|&token| token != "cluster_id").nth(2)?.parse().ok()
    }

    /// Whether the cluster may have had an archive although `archive_url` is absent.
    pub fn may_omit_archive(&self) -> bool {
        self.format == 1
    }

    pub(crate) fn has_recovery_count(&self) -> bool {
        self.format > 1
    }

    /// Returns the assets, indexed by id.
    pub fn get_assets(&self) -> Vec<Asset> {
        let settings = self.settings.unwrap_or(Settings::from_config(&self.ledger));
        self.assets.clone().into_assets(self.currency_decimals, settings.fee_ceiling)
    }

    pub fn get_event_count(&self) -> u64 {
        self.shards.iter().map(|shard| shard.event_count).sum()
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.written_bytes).sum()
    }

    /// Whether any shard has fewer events than in `other`.
    pub(crate) fn is_behind(&self, other: &Self) -> bool {
        self.shards
            .iter()
            .zip(&other.shards)
            .any(|(own, other)| own.event_count < other.event_count)
    }

    /// Sums the checkpoints' `captures`, which are indexed by shard, and fails unless they balance.
    pub(crate) fn check_audit(&self, captures: Vec<Option<AuditCapture>>) -> anyhow::Result<Audit> {
        let captures: Option<Vec<_>> = captures.into_iter().collect();
        let audit =
            captures.map(|captures| Audit::from_captures(&captures)).filter(Audit::is_balanced);
        audit.with_context(|| {
            format!("the checkpoints of backup {} do not sum to the supply", self.id)
        })
    }
}

fn create_id(cut_unix_ms: u64) -> String {
    let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(cut_unix_ms));
    format!(
        "{}-{:04x}",
        time.to_string().replace(['-', ':', '.'], ""),
        Uuid::new_v4().as_u128() as u16
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_is_ahead_of_the_shards_orders_no_backup() {
        let create_manifest = |clock_unix_ms: u64, stamp_unix_ms| {
            let manifest = serde_json::json!({
                "format": FORMAT, "id": create_id(clock_unix_ms), "cut_unix_ms": clock_unix_ms,
                "cluster_id": Uuid::nil(), "ledger": LedgerConfig::new(1, 500),
                "currency_decimals": 2, "tokens": [], "shards": [],
            });
            let mut manifest: Manifest = serde_json::from_value(manifest).unwrap();
            manifest.limit_cut_time(stamp_unix_ms);
            manifest
        };
        let [first, second] = [create_manifest(86_401_000, 1000), create_manifest(2000, 2005)];
        assert_eq!([first.cut_unix_ms, second.cut_unix_ms], [1000, 2000]);
        assert!(first.id < second.id, "{} {}", first.id, second.id);
    }
}
