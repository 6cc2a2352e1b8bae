//! The memory limits of drafts and runs.

use super::*;

impl Cluster {
    /// Stores pages in a new draft until the payer's limit leaves no room for another.
    fn fill_draft(&mut self, name: &str) {
        let (revision, mut index) = (self.open_draft(name), 0);
        let mut page_bytes = DRAFT_PAGE_BYTES_MAX;
        while page_bytes > 0 {
            let total = RowTotal { row_count: 1, amount: 10 };
            let page = DraftPage { total, rows: vec![0; page_bytes].into() };
            let action = RunAction::StoreDraftPage { index, page, revision };
            match self.execute(0, create_run_operation(name, action)) {
                Response::Payroll(PayrollResponse::Status(_)) => index += 1,
                Response::Failed(RequestError::Invalid(message)) => {
                    assert!(message.contains("its limit is"), "{message}");
                    page_bytes /= 2;
                }
                response => panic!("{response:?}"),
            }
        }
    }
}

#[test]
fn a_committed_run_pays_every_row_while_another_draft_fills_the_memory_of_its_payer() {
    let mut cluster = activate_runs(Cluster::new(2, 40));
    // With this money, the payer has the highest limit.
    let funding = [2, 4].map(|from| create_transfer(from, from, PAYER, BALANCE));
    cluster.execute_transfers(&funding, Wait::Credited);
    cluster.store_run("jan", 1, &Vec::from_iter(5..200), 10);
    let execute_at_ms = Some(cluster.get_time().unix_ms + 60_000);
    cluster.start_run("jan", RunStart { execute_at_ms, ..create_start(1) }).unwrap();
    cluster.fill_draft("bonus");
    assert_eq!(cluster.get_run("jan").state, RunState::Scheduled);

    cluster.run_blocks(60_000 / u64::from(cluster.config.block_interval_ms) + 60);
    let run = cluster.get_run("jan");
    assert_eq!((run.state, run.paid.row_count), (RunState::Complete, 195), "{run:?}");
}

#[test]
fn a_snapshot_shares_the_rows_of_drafts_and_runs_and_is_decoded_from_its_parts() {
    let mut cluster = activate_runs(Cluster::new(2, 40));
    cluster.store_run("jan", 1, &[1; 10_000], 10);
    let revision = cluster.open_draft("bonus");
    let total = RowTotal { row_count: 1, amount: 10 };
    let page = DraftPage { total, rows: vec![7; 1 << 20].into() };
    cluster.send_action("bonus", RunAction::StoreDraftPage { index: 0, page, revision }).unwrap();

    let [rope, other_rope] = [(); 2].map(|()| {
        let mut builder = wire::RopeBuilder::default();
        cluster.get_ledger(0).build_snapshot(&mut builder);
        builder.build()
    });
    let parts = rope.iter_parts().zip(other_rope.iter_parts());
    let copies = parts.filter(|(part, other)| part.as_ptr() != other.as_ptr());
    let copied_bytes: usize = copies.map(|(part, _)| part.len()).sum();
    assert!(copied_bytes < 10_000, "{copied_bytes} bytes are copied");
    let length = rope.get_length();
    let ledger = wire::decode_stream(rope.into_parts(), length, |input| {
        bursa_ledger::Ledger::read_snapshot(cluster.config, 0, input)
    });
    assert!(ledger.unwrap() == *cluster.get_ledger(0));
}
