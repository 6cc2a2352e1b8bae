//! Draws accounts from the source or destination set of a stream.

use bursa_protocol::{AccountId, ShardId};

use crate::random::Random;
use crate::zipf::Zipf;
use crate::{AccountSelection, Shards, Workload};

#[derive(Debug)]
pub struct AccountSet {
    shard_count: u64,
    /// Ascending.
    shards: Vec<ShardId>,
    /// Indexed by shard: the distribution of `id / shard_count`, given that shard.
    rows: Vec<Option<Zipf>>,
    /// The distribution over the whole set in id order. Absent with `zipf_per_shard`.
    ranks: Option<Zipf>,
}

impl AccountSet {
    pub fn new(workload: &Workload, selection: &AccountSelection, exponent: f64) -> Self {
        let shard_count = u64::from(workload.shard_count);
        let mut shards = match &selection.shards {
            Shards::All => (0..workload.shard_count).collect(),
            Shards::List(shards) => shards.clone(),
        };
        shards.sort_unstable();

        let mut rows = vec![None; shard_count as usize];
        for (rank, &shard) in (1_u32..).zip(&shards) {
            let row_count = (workload.account_count - u64::from(shard))
                .div_ceil(shard_count)
                .min(selection.accounts_per_shard.unwrap_or(u64::MAX));
            let offset =
                if selection.zipf_per_shard { 1.0 } else { f64::from(rank) / shards.len() as f64 };
            rows[shard as usize] = Some(Zipf::new(row_count, exponent, offset));
        }
        let account_count = rows.iter().flatten().map(Zipf::get_count).sum();
        let ranks = (!selection.zipf_per_shard).then(|| Zipf::new(account_count, exponent, 1.0));
        Self { shard_count, shards, rows, ranks }
    }

    pub fn get_shards(&self) -> &[ShardId] {
        &self.shards
    }

    pub fn get_account_count(&self, shard: ShardId) -> u64 {
        self.rows[shard as usize].as_ref().map_or(0, Zipf::get_count)
    }

    /// Returns a number proportional to the probability that a draw belongs to `shard`.
    pub fn get_weight(&self, shard: ShardId) -> f64 {
        match (&self.rows[shard as usize], &self.ranks) {
            (None, _) => 0.0,
            (Some(_), None) => 1.0,
            (Some(rows), Some(_)) => rows.get_total_weight(),
        }
    }

    pub fn draw_account(&self, random: &mut Random) -> (ShardId, AccountId) {
        let width = self.shards.len() as u64;
        let Some(ranks) = &self.ranks else {
            let shard = self.shards[random.draw_below(width) as usize];
            return (shard, self.draw_account_in(shard, random));
        };
        let rank = ranks.draw_index(random);
        let shard = self.shards[(rank % width) as usize];
        (shard, rank / width * self.shard_count + u64::from(shard))
    }

    pub fn draw_account_in(&self, shard: ShardId, random: &mut Random) -> AccountId {
        let rows = self.rows[shard as usize].as_ref().expect("shard belongs to the set");
        rows.draw_index(random) * self.shard_count + u64::from(shard)
    }
}
