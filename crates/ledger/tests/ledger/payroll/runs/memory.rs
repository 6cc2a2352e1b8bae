//! The memory limits of drafts and runs.

use bursa_ledger::{StateSize, TokenKey};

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
fn the_memory_of_a_payer_counts_for_the_token_that_last_added_to_it() {
    let mut cluster = activate_runs(Cluster::new(2, 40));
    let tokens = [2, 4].map(|byte| TokenKey::from_digest(&[byte; 32]));
    let assert_token = |cluster: &Cluster, token| {
        let ledger = cluster.get_ledger(0);
        assert_ne!(ledger.get_state_size(), StateSize::default());
        assert_eq!(ledger.list_token_sizes(), [(token, ledger.get_state_size())]);
    };
    for (token, name) in tokens.into_iter().zip(["a", "b"]) {
        cluster.token = Some(token);
        // The page shares an entry with another write of its batch, so it is planned a second time.
        let revision = cluster.open_draft(name);
        let cancel = RunAction::Cancel { run_id: Some(1) };
        cluster.submit(0, create_run_operation(name, cancel));
        cluster.send_action(name, create_page(1, revision)).unwrap();
        cluster.start_leader(0);
        assert_token(&cluster, token);
    }
    cluster.token = Some(tokens[0]);
    cluster.send_action("b", RunAction::Cancel { run_id: None }).unwrap();
    assert_token(&cluster, tokens[1]);
}

#[test]
fn searches_for_an_unpaid_row_share_one_copy_of_the_runs_until_they_change() {
    let mut cluster = activate_runs(Cluster::new(2, 40));
    let create_id = |index| TransferId::from_u64_pair(0x8000, (1 << 63) + index);
    cluster.open_batch("jan", create_opening("jan", 1));
    for index in 0..2 {
        let indexes = 100 * u64::from(index)..100 * u64::from(index + 1);
        let create_row = |it| Transfer { id: create_id(it), ..create_transfer(0, PAYER, 2, 1) };
        let transfers = indexes.map(create_row).collect();
        cluster
            .send_action("jan", RunAction::StorePayments { run_id: 1, index, transfers })
            .unwrap();
    }
    let execute_at_ms = Some(cluster.get_time().unix_ms + DAY_MS);
    cluster.start_run("jan", RunStart { execute_at_ms, page_count: 2, ..create_start(1) }).unwrap();
    let plan_search = |cluster: &Cluster, index| {
        cluster.get_ledger(0).plan_unpaid_row_search(PAYER, create_id(index)).unwrap()
    };
    let searches = [0, 199, 200].map(|index| plan_search(&cluster, index));
    assert_eq!(searches.each_ref().map(|it| it.find_row().is_some()), [true, true, false]);
    assert!(searches[0].shares_runs(&searches[2]));

    cluster.schedule_run("feb", 10, DAY_MS);
    cluster.send_action("jan", RunAction::Cancel { run_id: None }).unwrap();
    assert!(plan_search(&cluster, 0).find_row().is_none());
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
