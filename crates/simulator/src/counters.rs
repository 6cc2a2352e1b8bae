//! Named counts of faults, results and rare paths.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

/// A name is a group and a label, separated by a slash.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counters(BTreeMap<&'static str, u64>);

impl Counters {
    pub fn add(&mut self, name: &'static str, count: u64) {
        *self.0.entry(name).or_default() += count;
    }

    pub fn get(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }

    pub fn get_group_total(&self, group: &str) -> u64 {
        let is_in_group = |name: &str| name.split('/').next() == Some(group);
        self.0.iter().filter(|(name, _)| is_in_group(name)).map(|(_, count)| count).sum()
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, &count)| self.add(name, count));
    }
}

impl fmt::Display for Counters {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut previous_group = "";
        for (name, count) in &self.0 {
            let (group, label) = name.split_once('/').unwrap_or(("", name));
            if group != previous_group {
                writeln!(formatter, "{group}")?;
                previous_group = group;
            }
            writeln!(formatter, "  {label:<44}{count:>16}")?;
        }
        Ok(())
    }
}
