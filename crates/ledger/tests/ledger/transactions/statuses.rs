//! A lookup agrees with the response to a transaction.

use bursa_ledger::{LeaderOptions, ResultReader};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;

/// Returns what the leader and a follower of shard 0 answer to a lookup, unless they would wait.
fn look_up_results(cluster: &Cluster, id: TransferId) -> Vec<TransferResult> {
    let Shard { ledger, history, leader, .. } = &cluster.shards[0];
    let events = history.iter_events(0..history.records.len() as u64);
    let events = Vec::from_iter(events.filter(|event| event.record.id == id));
    let readers = [leader.as_ref(), None].map(|leader| ResultReader::new(ledger, leader));
    let statuses = readers.iter().filter_map(|reader| reader.get_transfer_status(&events).ok());
    statuses.map(|status| status.expect("the id is settled").result).collect()
}

#[test]
fn a_split_never_reads_as_saved_after_its_response_said_credited() {
    for seed in 0..10 {
        let config = LedgerConfig { block_interval_ms: 2000, ..create_config(3, 1000) };
        let options = LeaderOptions { pipelined_records_min: 0, ..LeaderOptions::default() };
        let mut cluster = Cluster::with_options(config, options);
        activate_version(&mut cluster, ClusterVersion::LATEST);
        (cluster.commit_ticks, cluster.network.delay_ticks_max) = (3, 4);
        cluster.network.random = StdRng::seed_from_u64(seed);
        let mut plain_ids = 1000..;
        for number in 0..100 {
            let payer = [(0, NO_MAX)];
            let split = create_transaction(number, &[(&payer, 1, 1), (&payer, 2, 1)]);
            let request = submit_rows(&mut cluster, None, &[split]);
            // The outbox to shard 1 often spans a seal, so only shard 2's credits are reported early.
            while !cluster.is_finished(request) {
                let transfer = create_transfer(plain_ids.next().unwrap(), 3, 1, 1);
                cluster.submit_transfers(&[transfer], Wait::Saved);
                cluster.run_tick();
            }
            assert_eq!(get_outcomes(&cluster.wait_for_results(request)), ["credited"]);
            let outcomes = get_outcomes(&look_up_results(&cluster, get_id(number)));
            assert!(
                !outcomes.is_empty() && outcomes.iter().all(|&outcome| outcome == "credited"),
                "seed {seed}, split {number}: {outcomes:?}"
            );
        }
    }
}
