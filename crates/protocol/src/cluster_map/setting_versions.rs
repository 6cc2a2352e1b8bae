//! Orders the changes of each setting, so that a merge of two maps keeps the later one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ClusterMap, Extension};

/// By the tag of each changed setting, the version of the map that was changed. A recovery raises the
/// map's version, so a change after it is later than any that it lost.
#[derive(Default, Serialize, Deserialize)]
struct SettingVersions(BTreeMap<u32, u64>);

impl Extension for SettingVersions {
    const TAG: u32 = 117;
}

impl ClusterMap {
    /// Stores `value` as a permanent change.
    pub(crate) fn insert_setting<T: Extension>(&mut self, value: &T) {
        let mut versions = self.get_setting_versions();
        let version = versions.entry(T::TAG).or_default();
        *version = self.version.max(version.saturating_add(1));
        self.extensions.insert(value);
        self.extensions.insert(&SettingVersions(versions));
    }

    pub(crate) fn merge_settings(&mut self, other: &Self) {
        let mut versions = self.get_setting_versions();
        for (tag, version) in other.get_setting_versions() {
            if versions.get(&tag) < Some(&version) {
                versions.insert(tag, version);
                self.extensions.copy_value(&other.extensions, tag);
                self.extensions.insert(&SettingVersions(versions.clone()));
            }
        }
    }

    /// Every merge that changes a setting raises it.
    pub(crate) fn sum_setting_versions(&self) -> u64 {
        self.get_setting_versions().into_values().fold(0, u64::saturating_add)
    }

    fn get_setting_versions(&self) -> BTreeMap<u32, u64> {
        self.extensions.get::<SettingVersions>().ok().flatten().unwrap_or_default().0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LedgerConfig, Settings};

    #[test]
    fn a_merge_keeps_the_later_change_of_each_setting() {
        let first = ClusterMap::new(Default::default(), LedgerConfig::new(1, 500));
        let create_settings = |receipt_quota| Settings { receipt_quota, ..first.get_settings() };
        let mut lost = ClusterMap { version: 7, ..first.clone() };
        lost.set_copysets(true);
        lost.set_settings(create_settings(10));
        lost.set_settings(create_settings(20));
        let mut recovered = ClusterMap { version: 900, ..first.clone() };
        recovered.set_settings(create_settings(30));

        let merged = recovered.merge_permanent_changes(&lost).unwrap();
        assert_eq!((merged.has_copysets(), merged.get_settings()), (true, create_settings(30)));
        assert!(merged.get_revision() > recovered.get_revision());
        assert_eq!(merged.merge_permanent_changes(&lost), None);
        assert_eq!(lost.merge_permanent_changes(&recovered).unwrap().extensions, merged.extensions);

        let mut successor = merged.clone();
        successor.set_copysets(false);
        assert_eq!(successor.merge_permanent_changes(&merged), None);
    }
}
