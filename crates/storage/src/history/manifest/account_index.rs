//! A node's exact index from each account to the children that changed its balance. With it, a
//! statement reads only the segments that hold its lines.

use std::collections::HashMap;
use std::ops::Range;

use bursa_protocol::columns::{Column, ColumnWriter};
use bursa_protocol::wire::DecodeError;
use bursa_protocol::{AccountId, ShardId};
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use crate::checksum::compute_checksum;

const PAGE_LENGTH_MIN: usize = 512;

/// Bounds the size of a node's header.
const PAGE_COUNT_MAX: usize = 1024;

/// Bounds the array of an [`AccountCollector`] at 128 MiB.
const DENSE_LENGTH_MAX: u64 = 1 << 26;

/// An account, and a bit for each child that has it.
pub type AccountEntry = (AccountId, u16);

const _: () = assert!(super::FAN_OUT == u16::BITS as usize);

/// The directory of the pages, which are sorted by account.
#[derive(Debug, Serialize, Deserialize)]
pub struct AccountIndex {
    pub pages: Vec<AccountPage>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AccountPage {
    first_account: AccountId,
    entry_count: u32,
    pub extent: Range<u64>,
    checksum: u32,
}

impl AccountIndex {
    /// Appends the pages of `entries`, which are sorted, to `output`.
    pub fn encode(entries: &[AccountEntry], output: &mut Vec<u8>) -> Self {
        let page_length = entries.len().div_ceil(PAGE_COUNT_MAX).max(PAGE_LENGTH_MIN);
        let encode_page = |entries: &[AccountEntry]| {
            let start = output.len();
            let mut writer = ColumnWriter::new(output);
            writer.write_column(entries.iter().map(|&(account, _)| account));
            writer.write_column(entries.iter().map(|&(_, children)| children.into()));
            AccountPage {
                first_account: entries[0].0,
                entry_count: entries.len() as u32,
                extent: start as u64..output.len() as u64,
                checksum: compute_checksum(&[&output[start..]]),
            }
        };
        Self { pages: entries.chunks(page_length).map(encode_page).collect() }
    }

    /// Returns the only page that can hold `account`.
    pub fn find_page(&self, account: AccountId) -> Option<&AccountPage> {
        self.pages[..self.pages.partition_point(|page| page.first_account <= account)].last()
    }
}

impl AccountPage {
    pub fn decode(
        &self,
        mut bytes: &[u8],
    ) -> Result<impl Iterator<Item = AccountEntry>, DecodeError> {
        if compute_checksum(&[bytes]) != self.checksum {
            return Err(DecodeError(format!("the page at {:?} fails its checksum", self.extent)));
        }
        let length = self.entry_count as usize;
        let accounts = Column::take(&mut bytes, length)?;
        let children = Column::take(&mut bytes, length)?;
        Ok((0..length).map(move |index| (accounts.get(index), children.get(index) as u16)))
    }
}

/// Collects the entries of a node. A shard's accounts are mostly consecutive multiples of the shard
/// count, and an array of them stays in the CPU's cache where a hash table does not.
pub struct AccountCollector {
    shard: u64,
    shard_count: u64,
    dense: Vec<u16>,
    sparse: HashMap<AccountId, u16, FixedState>,
}

impl AccountCollector {
    pub fn new(shard: ShardId, shard_count: u32) -> Self {
        let (dense, sparse) = Default::default();
        Self { shard: shard.into(), shard_count: shard_count.into(), dense, sparse }
    }

    #[inline]
    pub fn add_account(&mut self, account: AccountId, child: usize) {
        let index = account / self.shard_count;
        if account % self.shard_count != self.shard || index >= DENSE_LENGTH_MAX {
            *self.sparse.entry(account).or_default() |= 1 << child;
            return;
        }
        self.dense.resize(self.dense.len().max(index as usize + 1), 0);
        self.dense[index as usize] |= 1 << child;
    }

    /// Returns the entries, sorted.
    pub fn into_entries(self) -> Vec<AccountEntry> {
        let accounts = (self.shard..).step_by(self.shard_count as usize);
        let dense = accounts.zip(self.dense).filter(|&(_, children)| children != 0);
        let mut entries: Vec<_> = dense.chain(self.sparse).collect();
        entries.sort_by_key(|&(account, _)| account);
        entries
    }
}
