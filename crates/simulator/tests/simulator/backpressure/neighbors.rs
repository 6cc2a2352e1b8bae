//! The other accounts of a shard whose hot payee is flooded.

use bursa_workload::{Row, Workload};
use rayon::prelude::*;

use super::{Run, create_options, get_mean, is_credited, load_workload};

const MERCHANT_SHARD: u32 = 5;

/// `hot-payee.toml` with each of `replacements` made once, and `suffix` appended.
fn edit_workload(replacements: &[(&str, &str)], suffix: &str) -> Workload {
    let mut text = include_str!("../../../../../workloads/hot-payee.toml").to_owned();
    for (old, new) in replacements {
        assert_eq!(text.matches(old).count(), 1, "occurrences of {old:?}");
        text = text.replace(old, new);
    }
    Workload::parse(&(text + suffix)).unwrap()
}

fn is_free(row: &Row) -> bool {
    is_credited(row) && row.outcome.get_fee() == 0
}

impl Run {
    /// Checks the neighbors' transfers from `first_block` on.
    fn check_neighbors(&self, first_block: u64) {
        let is_on_time = |row: &Row| {
            let deadline = row.scheduled + self.workload.get_block_time(4);
            is_free(row) && row.outcome.get_credited_time().is_some_and(|time| time <= deadline)
        };
        let rows = self.get_rows("neighbors").map(|(_, row)| row);
        let rows = rows.filter(|row| row.scheduled >= self.workload.get_block_time(first_block));
        let fraction = get_mean(rows.map(|row| f64::from(is_on_time(row))));
        self.check("neighbors on time and free", fraction, 0.99..);
    }

    /// Returns the mean fee of the flood's credited transfers.
    fn check_hot_merchant(&self) -> f64 {
        let utilization = self.get_utilization(MERCHANT_SHARD, self.get_blocks("hot_merchant"));
        self.check("utilization", utilization, 0.97..);
        self.check("Jain's index", self.get_fairness("hot_merchant"), 0.98..);
        let winners = self.get_rows("hot_merchant").filter(|(_, row)| is_credited(row));
        get_mean(winners.map(|(_, row)| row.outcome.get_fee() as f64))
    }
}

#[test]
fn neighbors_are_on_time_and_free_whatever_the_flood_bids() {
    // A fifth of the bids of 1 to 100 win. The first block of a flood is free.
    let cases = [
        ("min = 1, max = 100", 70.0),
        ("min = 10_000, max = 10_000", 9_000.0),
        ("min = 0, max = 0", 0.0),
    ];
    cases.par_iter().for_each(|&(bids, fee_min)| {
        let workload = edit_workload(&[("min = 1, max = 100", bids)], "");
        let run = Run::new(bids, workload, &create_options(1.0, 0));
        run.check_neighbors(0);
        run.check("the flood's mean fee", run.check_hot_merchant(), fee_min..);
        run.check_delay();
    });
}

/// A source needs about 8 offers for each hot payee. With 200 of them, that takes a few blocks.
#[test]
fn neighbors_are_on_time_and_free_beside_many_hot_payees() {
    [(10, 0), (200, 20)].par_iter().for_each(|&(payee_count, first_block)| {
        let selection = format!("accounts_per_shard = {payee_count}");
        let workload = edit_workload(&[("accounts_per_shard = 1", &selection)], "");
        let run = Run::new(&selection, workload, &create_options(1.0, 0));
        run.check_neighbors(first_block);
        run.check("the flood's mean fee", run.check_hot_merchant(), 70.0..);
    });
}

#[test]
fn neighbors_stay_free_through_leader_changes() {
    [MERCHANT_SHARD, 4].par_iter().for_each(|shard| {
        let fault = format!(
            "[[fault]]\nat_block = 30\naction = \"kill\"\n\
             target = {{ leader_of_shard = {shard} }}\nduration_blocks = 10\n"
        );
        let label = format!("the leader of shard {shard} is killed");
        let run = Run::new(&label, edit_workload(&[], &fault), &create_options(1.0, 0));
        run.check_neighbors(0);
        // A source's catch-up after its failover is free.
        run.check("the flood's mean fee", run.check_hot_merchant(), 60.0..);
    });
}

#[test]
fn neighbors_are_free_with_a_window_of_a_few_receipts() {
    let replacements = [
        ("receipt_quota = 2_500", "receipt_quota = 50"),
        (
            "end_block = 60\ntransfers_per_block = 10_000",
            "end_block = 300\ntransfers_per_block = 200",
        ),
        ("end_block = 60\ntransfers_per_block = 500", "end_block = 300\ntransfers_per_block = 10"),
    ];
    let run = Run::new("quota 50", edit_workload(&replacements, ""), &create_options(1.0, 0));
    let fraction = get_mean(run.get_rows("neighbors").map(|(_, row)| f64::from(is_free(row))));
    run.check("neighbors credited free", fraction, 0.99..);
    run.check("the flood's mean fee", run.check_hot_merchant(), 65.0..);
}

#[test]
fn light_payers_on_a_flooding_source_are_free() {
    const FLOODING_SHARD: u32 = 4;
    let run = Run::new("one-flooder", load_workload("one-flooder"), &create_options(1.0, 0));
    for stream in ["small_bids", "no_bids"] {
        let rows = run.get_rows(stream).filter(|&(source, _)| source == FLOODING_SHARD);
        let fraction = get_mean(rows.map(|(_, row)| f64::from(is_free(row))));
        run.check(&format!("{stream} of the flooding shard credited free"), fraction, 0.95..);
    }
}
