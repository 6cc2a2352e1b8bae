//! Runs that are split over machines: each part prints its tally as one line of text, and the
//! lines are merged into one report.

use std::io::BufRead;
use std::str::FromStr;

use anyhow::{Context, anyhow, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bursa_protocol::{NodeId, ShardId};
use bursa_workload::{Report, Tally};

const LINE_PREFIX: &str = "bursa-part:";
const FORMAT_VERSION: &str = "5";

/// One of `count` load generators. It owns the nodes whose index is `index` modulo `count`, and
/// the shards whose preferred leader is one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    index: u32,
    count: u32,
}

/// Adds up the tallies of all parts of a run.
#[derive(Default)]
pub struct Merger {
    total: Option<Tally>,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub(crate) fn owns(self, node: NodeId) -> bool {
        node % self.count == self.index
    }

    /// Returns this part's share of `total`, rounded up.
    pub(crate) fn get_share(self, total: u32) -> u32 {
        total.div_ceil(self.count)
    }

    /// Parts with different maps would skip or repeat a shard, which the merge detects.
    pub(crate) fn get_shards(self, placement: &[Vec<NodeId>]) -> Vec<ShardId> {
        (0..placement.len() as ShardId).filter(|&it| self.owns(placement[it as usize][0])).collect()
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (index, count) = text.split_once('/')?;
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        parse().filter(|part| part.index < part.count).ok_or("expected I/N, with I from 0 to N - 1")
    }
}

/// Returns the line that [`Merger::add_lines`] reads.
pub fn encode_tally(tally: &Tally) -> anyhow::Result<String> {
    let mut bytes = postcard::to_stdvec(tally)?;
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    Ok(format!("{LINE_PREFIX}{FORMAT_VERSION}:{}", BASE64_STANDARD.encode(bytes)))
}

fn decode_tally(text: &str) -> anyhow::Result<Tally> {
    let (version, encoded) = text.split_once(':').unwrap_or_default();
    ensure!(version == FORMAT_VERSION, "the format is {version:?}, but must be {FORMAT_VERSION}");
    let bytes = BASE64_STANDARD.decode(encoded.trim_end()).unwrap_or_default();
    let (payload, _) = bytes
        .split_last_chunk()
        .filter(|(payload, checksum)| crc32fast::hash(payload).to_le_bytes() == **checksum)
        .context("the result is truncated or damaged")?;
    Ok(postcard::from_bytes(payload)?)
}

impl Merger {
    /// Adds every result in `input` and skips its other lines, so that logs can be passed as is.
    pub fn add_lines(&mut self, input: impl BufRead) -> anyhow::Result<()> {
        for (number, line) in (1..).zip(input.lines()) {
            if let Some(text) = line?.strip_prefix(LINE_PREFIX) {
                self.add_result(text).with_context(|| format!("line {number}"))?;
            }
        }
        Ok(())
    }

    pub fn into_report(self) -> anyhow::Result<Report> {
        let total = self.total.context("the input has no result of `bench --part`")?;
        let missing = total.get_missing_shards();
        ensure!(
            missing.is_empty(),
            "the results of {} shards are missing, starting with {:?}",
            missing.len(),
            &missing[..missing.len().min(20)]
        );
        Ok(total.into_report())
    }

    fn add_result(&mut self, text: &str) -> anyhow::Result<()> {
        let tally = decode_tally(text)?;
        match &mut self.total {
            Some(total) => total.merge(&tally).map_err(|error| anyhow!(error))?,
            None => self.total = Some(tally),
        }
        Ok(())
    }
}
