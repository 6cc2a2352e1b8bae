//! Payroll batches: their guards, and their claims under concurrency, failover and expiry.

mod runs;

use std::collections::BTreeSet;

use bursa_ledger::Ledger;
use bursa_protocol::*;
use rand::prelude::*;

use crate::harness::*;

const PAYER: AccountId = 0;
const RESTORED_ID: TransferId = TransferId::from_u64_pair(0x8000, 1 << 63);
const DONE: Response = Response::Payroll(PayrollResponse::Done);
const SLOW_BLOCK_INTERVAL_MS: u32 = 60_000;

/// The shard samples its elapsed time at this interval.
const EXPIRY_DELAY_MS: u64 = 11 * 60_000;

fn create_operation(name: &str, action: PayrollAction) -> LedgerOperation {
    LedgerOperation::Payroll(Box::new(PayrollRequest {
        payer: PAYER,
        batch_name: name.into(),
        action,
        expected_recovery: None,
    }))
}

fn create_check(name: &str, content: u8, is_retry: bool) -> LedgerOperation {
    create_operation(
        name,
        PayrollAction::Check { opening: create_opening(name, content), is_retry },
    )
}

fn set_expected_recovery(
    mut operation: LedgerOperation,
    recovery: Option<RecoveryId>,
) -> LedgerOperation {
    if let LedgerOperation::Payroll(request) = &mut operation {
        request.expected_recovery = recovery;
    }
    operation
}

fn create_opening(name: &str, content: u8) -> PayrollOpening {
    PayrollOpening {
        normalized_name: name.to_lowercase(),
        content: PayrollContent { row_count: 1, total: 1, digest: [content; 32] },
        paid: PayrollPayments::default(),
        has_pending_rows: true,
        allows_similar_name: false,
        allows_same_content: false,
    }
}

fn create_payment(
    name: &str,
    rows: &[(u64, AccountId)],
    allows_repeated_payee: bool,
    pays_pending: bool,
) -> LedgerOperation {
    let transfers = rows.iter().map(|&(id, to)| create_transfer(id, PAYER, to, 10)).collect();
    let wait = Wait::Saved;
    create_operation(
        name,
        PayrollAction::Pay { transfers, wait, allows_repeated_payee, pays_pending },
    )
}

fn create_resend(name: &str, id: u64, to: AccountId) -> LedgerOperation {
    let transfers = vec![create_transfer(id, PAYER, to, 10)];
    create_operation(name, PayrollAction::Resend { transfers, wait: Wait::Saved })
}

/// Opens a batch without rows, as version 0.2.0 did.
fn create_open(name: &str, opening: PayrollOpening) -> LedgerOperation {
    create_versioned_open(name, opening, 0)
}

fn create_versioned_open(
    name: &str,
    opening: PayrollOpening,
    batch_version: u64,
) -> LedgerOperation {
    let (chunk_count, compared_revision) = (0, 0);
    create_operation(
        name,
        PayrollAction::Open {
            opening,
            is_retry: false,
            chunk_count,
            compared_revision,
            batch_version,
        },
    )
}

/// Returns a cluster whose blocks are so long that a week has few of them.
fn create_slow_cluster(config: LedgerConfig) -> Cluster {
    let config = LedgerConfig { block_interval_ms: SLOW_BLOCK_INTERVAL_MS, ..config };
    let mut cluster = Cluster::with_options(config, Default::default());
    cluster.tick_ms = u64::from(SLOW_BLOCK_INTERVAL_MS) / TICKS_PER_BLOCK;
    cluster
}

#[derive(Debug, PartialEq)]
enum Conflict {
    SimilarName,
    SameContent,
}

fn get_conflicts(response: Response) -> Vec<(Conflict, String)> {
    let review = match response {
        Response::Payroll(PayrollResponse::Done) => return Vec::new(),
        Response::Payroll(PayrollResponse::Review(review)) => review,
        response => panic!("{response:?}"),
    };
    let similar = review.similar_batch.map(|batch| (Conflict::SimilarName, batch.name));
    let identical = review.identical_batch.map(|batch| (Conflict::SameContent, batch.name));
    let conflicts = Vec::from_iter(similar.into_iter().chain(identical));
    assert_ne!(conflicts, []);
    conflicts
}

impl Cluster {
    fn open_batch(&mut self, name: &str, opening: PayrollOpening) -> Vec<(Conflict, String)> {
        let version = self.get_page(name).batch_version;
        get_conflicts(self.execute_write(create_versioned_open(name, opening, version)))
    }

    /// Sends `operation` as a client that knows of the shard's latest recovery.
    fn execute_write(&mut self, operation: LedgerOperation) -> Response {
        let recovery = self.get_page("").last_recovery;
        self.execute(0, set_expected_recovery(operation, recovery))
    }

    fn send_rows(
        &mut self,
        operation: LedgerOperation,
        recovery: Option<RecoveryId>,
    ) -> Vec<&'static str> {
        let request = self.submit(0, set_expected_recovery(operation, recovery));
        get_outcomes(&self.wait_for_results(request))
    }

    fn review_file(&mut self, name: &str, content: u8, is_retry: bool) -> PayrollReview {
        match self.execute(0, create_check(name, content, is_retry)) {
            Response::Payroll(PayrollResponse::Review(review)) => *review,
            response => panic!("{response:?}"),
        }
    }

    fn run_for_ms(&mut self, duration_ms: u64) {
        self.run_blocks(duration_ms.div_ceil(self.config.block_interval_ms.into()));
    }

    /// Returns the operation that opens the batch with the stored chunks.
    fn store_rows(
        &mut self,
        name: &str,
        chunk_count: u32,
        compared_revision: u64,
    ) -> LedgerOperation {
        let opening = create_opening(name, 1);
        for index in 0..chunk_count {
            let (digest, rows) = (opening.content.digest, vec![1; PAYROLL_CHUNK_BYTES_MAX].into());
            self.execute(
                0,
                create_operation(name, PayrollAction::StoreChunk { digest, index, rows }),
            );
        }
        create_operation(
            name,
            PayrollAction::Open {
                opening,
                is_retry: false,
                chunk_count,
                compared_revision,
                batch_version: 0,
            },
        )
    }

    /// Returns the batch and the index of each chunk that a new batch is compared with.
    fn read_chunks(&mut self, compared_revision: u64) -> Vec<(String, u32)> {
        let (mut keys, mut cursor) = (Vec::new(), Some(ChunkKey::default()));
        while let Some(first_key) = cursor {
            let action = PayrollAction::ReadChunks { compared_revision, first_key };
            let response = self.execute(0, create_operation("new", action));
            let Response::Payroll(PayrollResponse::Chunks { chunks, next_key }) = response else {
                panic!("{response:?}")
            };
            keys.extend(chunks.into_iter().map(|chunk| (chunk.key.batch_name, chunk.key.index)));
            cursor = next_key;
        }
        keys
    }

    fn pay_rows(&mut self, name: &str, rows: &[(u64, AccountId)]) -> Vec<&'static str> {
        let recovery = self.get_page(name).last_recovery;
        self.send_rows(create_payment(name, rows, false, false), recovery)
    }

    fn list_batches(&mut self) -> Vec<PayrollBatch> {
        self.get_page("").batches
    }

    fn get_page(&mut self, name: &str) -> PayrollPage {
        match self.execute(0, create_operation(name, PayrollAction::List { limit: 100 })) {
            Response::Payroll(PayrollResponse::Page(page)) => page,
            response => panic!("{response:?}"),
        }
    }

    fn get_snapshot_length(&self) -> usize {
        let mut snapshot = Vec::new();
        self.get_ledger(0).encode_snapshot(&mut snapshot);
        snapshot.len()
    }
}

#[test]
fn a_payee_is_claimed_by_a_debit_and_only_within_its_batch() {
    let mut cluster = Cluster::new(2, 100);
    assert_eq!(cluster.pay_rows("a", &[(1, 1)]), ["batch_not_open"]);
    assert_eq!(cluster.open_batch("a", create_opening("a", 1)), []);
    assert_eq!(
        cluster.pay_rows("a", &[(1, 1), (2, 2), (3, 1), (4, 2), (1, 1)]),
        ["saved", "credited", "payee_already_paid", "payee_already_paid", "saved"]
    );
    cluster
        .execute(0, LedgerOperation::SetFrozen { account: PAYER, frozen: true, freeze_version: 0 });
    assert_eq!(cluster.pay_rows("a", &[(5, 4)]), ["account_frozen"]);
    cluster.execute(
        0,
        LedgerOperation::SetFrozen { account: PAYER, frozen: false, freeze_version: 1 },
    );
    cluster.start_leader(0);
    assert_eq!(cluster.pay_rows("a", &[(6, 4), (7, 1)]), ["credited", "payee_already_paid"]);

    // The refusal of id 4 left no record, so the override can pay it.
    let request = cluster.submit(0, create_payment("a", &[(4, 2)], true, false));
    assert_eq!(get_outcomes(&cluster.wait_for_results(request)), ["credited"]);
    assert_eq!(cluster.open_batch("b", create_opening("b", 2)), []);
    assert_eq!(cluster.pay_rows("b", &[(8, 2)]), ["credited"]);
    let payments =
        cluster.list_batches().into_iter().map(|batch| (batch.paid.count, batch.paid.total));
    assert_eq!(Vec::from_iter(payments), [(4, 40), (1, 10)]);
}

#[test]
fn a_similar_name_conflicts_for_ever_and_the_same_content_for_a_day() {
    use Conflict::*;
    let mut cluster = create_slow_cluster(create_config(2, 100));
    let requests =
        ["jan", "JAN"].map(|name| cluster.submit(0, create_open(name, create_opening(name, 1))));
    let conflicts = requests.map(|request| get_conflicts(cluster.wait_for_request(request)));
    assert_eq!(conflicts, [vec![], vec![(SimilarName, "jan".into()), (SameContent, "jan".into())]]);
    assert_eq!(cluster.open_batch("jan", create_opening("jan", 2)), []);
    assert_eq!(cluster.open_batch("feb", create_opening("feb", 1)), [(SameContent, "jan".into())]);
    let bonus = create_opening("bonus", 1);
    assert_eq!(
        cluster.open_batch("bonus", PayrollOpening { allows_same_content: true, ..bonus.clone() }),
        []
    );
    let mut renamed = bonus.clone();
    renamed.content.digest[PAYMENT_DIGEST_BYTES] ^= 1;
    assert_eq!(cluster.open_batch("bonus", bonus), [], "a resumed batch needs no override");
    assert_eq!(cluster.open_batch("bonus", renamed).len(), 1, "other ids are no resumption");

    cluster.run_for_ms(PAYROLL_REPEAT_INTERVAL_MS + EXPIRY_DELAY_MS);
    assert_eq!(cluster.open_batch("feb", create_opening("feb", 1)), []);
    assert_eq!(cluster.open_batch("Jan", create_opening("Jan", 3)), [(SimilarName, "jan".into())]);
    let opening = PayrollOpening { allows_similar_name: true, ..create_opening("Jan", 3) };
    assert_eq!(cluster.open_batch("Jan", opening), []);
    assert_eq!(cluster.list_batches().len(), 4);
}

#[test]
fn an_entry_takes_only_a_few_reviews_that_compare_many_long_names() {
    let mut cluster = Cluster::new(2, 100);
    // These names differ only in their zeros, so no fingerprint tells them apart.
    let create_name = |number: u32| format!("{}{number:b}", "x".repeat(1000));
    let mut names = (0_u32..).filter(|number| number.count_ones() == 4).map(create_name);
    let mut open_batches = |cluster: &mut Cluster, count| {
        for name in names.by_ref().take(count) {
            let opening = PayrollOpening { allows_same_content: true, ..create_opening(&name, 1) };
            assert_eq!(cluster.open_batch(&name, opening), []);
        }
    };
    open_batches(&mut cluster, 40);
    let name = create_name(0b1111 << 20);
    let requests = [(); 8].map(|()| cluster.submit(0, create_check(&name, 2, false)));
    cluster.wait_for_request(requests[0]);
    assert!(!cluster.is_finished(requests[1]), "the next review belongs in a later entry");
    for request in requests {
        let response = cluster.wait_for_request(request);
        let Response::Payroll(PayrollResponse::Review(review)) = response else {
            panic!("{response:?}")
        };
        assert_eq!(review.similar_batch, None);
    }

    // Other names are not compared in full, so their reviews share an entry.
    let name = create_name(0b111);
    let requests = [(); 8].map(|()| cluster.submit(0, create_check(&name, 2, false)));
    cluster.wait_for_request(requests[0]);
    assert!(cluster.is_finished(requests[7]));

    open_batches(&mut cluster, 217);
    assert_eq!(cluster.review_file(&name, 2, false).similar_batch, None);
    assert!(cluster.review_file(&create_name(0b1111 << 20), 2, false).similar_batch.is_some());
}

#[test]
fn a_batch_opens_only_at_the_compared_revision_and_its_rows_expire_after_a_day() {
    let mut cluster = create_slow_cluster(create_config(2, 100));
    let length = cluster.get_snapshot_length();
    let openings = [cluster.store_rows("a", 6, 0), cluster.store_rows("b", 1, 0)];
    assert_eq!(cluster.read_chunks(0), [], "a batch that is not open has no rows");
    let requests = openings.map(|operation| cluster.submit(0, operation));
    let review = PayrollReview { needs_comparison: true, revision: 1, ..Default::default() };
    let mut responses = requests.map(|request| cluster.wait_for_request(request));
    if let Response::Payroll(PayrollResponse::Review(review)) = &mut responses[1] {
        // The rows of a batch that the same entry opens are not readable yet.
        assert_eq!(review.identical_batch.take().unwrap().name, "a");
    }
    let expected = [PayrollResponse::Done, PayrollResponse::Review(review.into())];
    assert_eq!(responses, expected.map(Response::Payroll));
    assert_eq!(cluster.read_chunks(0), Vec::from_iter((0..6).map(|index| ("a".into(), index))));

    for (compared_revision, is_opened) in [(0, false), (1, true)] {
        let opening = cluster.store_rows("b", 1, compared_revision);
        assert_eq!(
            cluster.execute(0, opening) == Response::Payroll(PayrollResponse::Done),
            is_opened
        );
    }
    assert_eq!(cluster.read_chunks(1), [("b".into(), 0)]);

    cluster.run_for_ms(PAYROLL_REPEAT_INTERVAL_MS / 2);
    assert_eq!(cluster.pay_rows("b", &[(1, 2)]), ["credited"]);
    cluster.run_for_ms(PAYROLL_REPEAT_INTERVAL_MS / 2);
    cluster.run_blocks(65);
    assert_eq!(cluster.read_chunks(0), [("b".into(), 0)], "a payment keeps its batch active");
    cluster.run_for_ms(PAYROLL_REPEAT_INTERVAL_MS / 2);
    assert_eq!(cluster.read_chunks(0), []);
    cluster.run_blocks(65);
    assert!(cluster.get_snapshot_length() < length + PAYROLL_CHUNK_BYTES_MAX);
    let next_month = cluster.store_rows("c", 1, 2);
    assert_eq!(cluster.execute(0, next_month), Response::Payroll(PayrollResponse::Done));
}

#[test]
fn an_expired_file_is_compared_again_although_its_batch_is_recent() {
    let mut cluster = create_slow_cluster(create_config(2, 100));
    let opening = cluster.store_rows("a", 1, 0);
    cluster.execute(0, opening);
    for (content, needs_comparison) in [(2, false), (3, true)] {
        let opening = PayrollOpening { allows_same_content: true, ..create_opening("a", content) };
        assert_eq!(cluster.open_batch("a", opening), []);
        assert_eq!(cluster.review_file("a", 1, false).needs_comparison, needs_comparison);
        cluster.run_for_ms(PAYROLL_REPEAT_INTERVAL_MS + EXPIRY_DELAY_MS);
        cluster.run_blocks(65);
    }
}

#[test]
fn expired_claims_leave_the_snapshot_and_stop_payments_until_they_are_restored() {
    const PAYEE_COUNT: u64 = 10_000;
    let config = LedgerConfig { account_count: 64 * PAYEE_COUNT + 1, ..create_config(1, 100) };
    let mut cluster = create_slow_cluster(config);
    // A week fills the shard's other bounded state, so that only the claims change its size.
    cluster.run_for_ms(PAYROLL_CLAIM_RETENTION_MS);
    let rows = Vec::from_iter((1..=PAYEE_COUNT).map(|index| (index, 64 * index)));
    cluster.open_batch("a", create_opening("a", 1));
    assert_eq!(cluster.pay_rows("a", &rows), ["credited"; PAYEE_COUNT as usize]);
    let length = cluster.get_snapshot_length();
    cluster.run_for_ms(PAYROLL_CLAIM_RETENTION_MS + EXPIRY_DELAY_MS);
    cluster.run_blocks(65);
    assert!(cluster.get_snapshot_length() + PAYEE_COUNT as usize <= length);

    let new_rows = [(20_001, 64), (20_002, 1)];
    assert_eq!(cluster.pay_rows("a", &new_rows), ["batch_not_open"; 2]);
    cluster.open_batch("a", create_opening("a", 2));
    for (rows, payment_count) in rows.chunks(5000).zip([5000, PAYEE_COUNT]) {
        assert_eq!(cluster.pay_rows("a", &new_rows[1..]), ["batch_not_open"]);
        let (payees, payment_count) = (rows.iter().map(|row| row.1).collect(), Some(payment_count));
        cluster.execute(
            0,
            create_operation("a", PayrollAction::RestoreClaims { payees, payment_count }),
        );
    }
    assert_eq!(cluster.pay_rows("a", &new_rows), ["payee_already_paid", "credited"]);
}

/// Runs with different references pay one batch. The quota makes rows wait across entries.
#[test]
fn concurrent_runs_pay_each_payee_once_under_failover() {
    const PAYEE_COUNT: u64 = 60;
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut cluster = Cluster::new(3, *[1, 3, 100].choose(&mut random).unwrap());
        cluster.network.random = StdRng::from_rng(&mut random);
        cluster.network.loss_rate = random.random_range(0.0..0.3);
        cluster.open_batch("a", create_opening("a", 1));
        for _ in 0..20 * TICKS_PER_BLOCK {
            let (shard, run) = (random.random_range(0..3), random.random_range(0..4));
            let payees = [(); 3].map(|()| random.random_range(1..=PAYEE_COUNT));
            match random.random_range(0..100) {
                0..4 => cluster.stop_leader(shard, random.random()),
                4..16 => cluster.start_leader(shard),
                _ => {
                    let rows = payees.map(|to| (100 * run + to, to));
                    cluster.submit(0, create_payment("a", &rows, false, false));
                }
            }
            cluster.run_tick();
        }

        // A last run finds no claim without a debit.
        (0..3).for_each(|shard| cluster.start_leader(shard));
        cluster.network.loss_rate = 0.0;
        let rows = Vec::from_iter((1..=PAYEE_COUNT).map(|to| (1000 + to, to)));
        let final_outcomes = BTreeSet::from(["saved", "credited", "payee_already_paid"]);
        let is_settled = (0..100)
            .any(|_| cluster.pay_rows("a", &rows).iter().all(|name| final_outcomes.contains(name)));
        assert!(is_settled, "seed {seed}");
        cluster.run_blocks(30);
        cluster.assert_settled();
        for payee in 1..=PAYEE_COUNT {
            assert_eq!(cluster.get_balance(payee), BALANCE + 10, "seed {seed}, payee {payee}");
        }
        assert_eq!(cluster.list_batches()[0].paid.count, PAYEE_COUNT, "seed {seed}");
    }
}

/// Loses the payment to account 1, which shard 1 has credited, and optionally the batch's record.
fn recover_payment(loses_record: bool) -> Cluster {
    let mut cluster = create_slow_cluster(create_config(2, 100));
    cluster.run_blocks(2);
    let before_opening = cluster.shards[0].clone();
    cluster.open_batch("a", create_opening("a", 1));
    let backup = if loses_record { before_opening } else { cluster.shards[0].clone() };
    let transfers = vec![Transfer { id: RESTORED_ID, ..create_transfer(0, PAYER, 1, 10) }];
    let payment = PayrollAction::Pay {
        transfers,
        wait: Wait::Credited,
        allows_repeated_payee: false,
        pays_pending: false,
    };
    let request = cluster.submit(0, create_operation("a", payment));
    assert_eq!(get_outcomes(&cluster.wait_for_results(request)), ["credited"]);
    cluster.execute_transfers(&[create_transfer(9, PAYER, 3, 10)], Wait::Credited);
    cluster.shards[0] = backup;
    cluster.recover_shard(0);
    cluster.run_blocks(8);
    cluster.assert_reconciled();
    assert_eq!(cluster.execute_write(create_release(get_fee_account(0))), DONE);
    cluster
}

fn create_release(payer: AccountId) -> LedgerOperation {
    let (batch_name, action) = (String::new(), PayrollAction::Release);
    LedgerOperation::Payroll(
        PayrollRequest { payer, batch_name, action, expected_recovery: None }.into(),
    )
}

fn recover_in_place(cluster: &mut Cluster) -> Option<RecoveryId> {
    cluster.recover_shard(0);
    cluster.run_blocks(8);
    cluster.get_page("").last_recovery
}

#[test]
fn each_recovery_stops_pending_rows_until_a_release() {
    let mut cluster = create_slow_cluster(create_config(2, 100));
    assert_eq!(cluster.open_batch("a", create_opening("a", 1)), []);
    assert_eq!(cluster.pay_rows("a", &[(1, 1)]), ["saved"]);
    for (first_id, payees) in [(10, [2, 4]), (20, [6, 8])] {
        let recovery = recover_in_place(&mut cluster);
        // No clock ends it.
        cluster.clock_offset_ms += 2 * PAYROLL_CLAIM_RETENTION_MS;
        cluster.run_for_ms(2 * PAYROLL_REPEAT_INTERVAL_MS);
        let rows = [(first_id, payees[0]), (first_id + 1, payees[1])];
        assert_eq!(cluster.pay_rows("a", &[(1, 1), rows[0]]), ["credited", "batch_not_open"]);
        let payment = create_payment("a", &[rows[0], (first_id + 2, 1)], false, true);
        assert_eq!(cluster.send_rows(payment, recovery), ["credited", "payee_already_paid"]);
        assert_eq!(cluster.pay_rows("a", &rows[1..]), ["batch_not_open"]);

        assert!(matches!(cluster.execute_write(create_release(PAYER)), Response::Failed(_)));
        assert_eq!(cluster.execute_write(create_release(get_fee_account(0))), DONE);
        let mut snapshot = Vec::new();
        cluster.get_ledger(0).encode_snapshot(&mut snapshot);
        cluster.shards[0].ledger = Ledger::decode_snapshot(cluster.config, 0, &snapshot).unwrap();
        cluster.start_leader(0);
        assert_eq!(cluster.pay_rows("a", &rows[1..]), ["credited"]);
    }
}

#[test]
fn a_write_that_was_prepared_before_a_recovery_has_no_effect() {
    let mut cluster = Cluster::new(2, 100);
    assert_eq!(cluster.open_batch("a", create_opening("a", 1)), []);
    let mut earlier_recovery = None;
    for _ in 0..2 {
        let recovery = recover_in_place(&mut cluster);
        for rows in [create_payment("a", &[(1, 2)], true, true), create_resend("a", 1, 2)] {
            assert_eq!(cluster.send_rows(rows, earlier_recovery), ["batch_not_open"]);
        }
        let completion = create_operation("a", PayrollAction::Complete { digest: [1; 32] });
        for write in [completion, create_release(get_fee_account(0))] {
            let response = cluster.execute(0, set_expected_recovery(write, earlier_recovery));
            assert!(matches!(response, Response::Failed(RequestError::Invalid(_))), "{response:?}");
        }
        let page = cluster.get_page("a");
        assert!(page.needs_release && !page.batches[0].is_complete, "{page:?}");
        earlier_recovery = recovery;
    }
}

/// Opens the batch `name` with one earlier payment to account 1, and restores that claim.
fn adopt_payment(cluster: &mut Cluster, name: &str, content: u8, unix_ms: u64) {
    let mut opening = create_opening(name, content);
    opening.paid.add_payments(1, 10, unix_ms);
    assert_eq!(cluster.open_batch(name, opening), []);
    let action = PayrollAction::RestoreClaims { payees: vec![1], payment_count: Some(1) };
    cluster.execute_write(create_operation(name, action));
}

#[test]
fn a_restored_debit_counts_for_every_batch_until_its_own_claims_it() {
    for loses_record in [false, true] {
        let mut cluster = recover_payment(loses_record);
        assert_eq!(cluster.open_batch("a", create_opening("a", 1)), []);
        assert_eq!(cluster.pay_rows("a", &[(1, 1), (2, 3)]), ["payee_already_paid", "saved"]);

        adopt_payment(&mut cluster, "older", 2, 1);
        assert_eq!(cluster.open_batch("b", create_opening("b", 3)), []);
        assert_eq!(cluster.pay_rows("b", &[(3, 1)]), ["payee_already_paid"]);

        cluster.start_leader(0);
        assert_eq!(cluster.open_batch("owner", create_opening("owner", 4)), []);
        let debits = vec![DebitKey { payee: 1, id: RESTORED_ID }];
        cluster.execute_write(create_operation(
            "owner",
            PayrollAction::ClaimRestoredDebits { debits },
        ));
        assert_eq!(cluster.pay_rows("owner", &[(4, 1)]), ["payee_already_paid"]);
        assert_eq!(cluster.pay_rows("b", &[(3, 1)]), ["saved"]);
    }
}

#[test]
fn a_restored_debit_expires_like_a_claim() {
    let mut cluster = recover_payment(true);
    cluster.run_for_ms(PAYROLL_CLAIM_RETENTION_MS + EXPIRY_DELAY_MS);
    cluster.run_blocks(130);
    assert_eq!(cluster.open_batch("b", create_opening("b", 2)), []);
    assert_eq!(cluster.pay_rows("b", &[(1, 1)]), ["saved"]);
    assert!(cluster.get_page("a").may_have_batchless_debits);
}

#[test]
fn a_payer_without_its_key_stops_later_payers_until_it_has_one() {
    let mut cluster = create_slow_cluster(create_config(2, 100));
    for shard in &mut cluster.shards {
        shard.leader.as_mut().unwrap().set_cluster_version(ClusterVersion::LATEST);
    }
    cluster.run_blocks(2);
    let create_key = |external_id: &str| AccountKey {
        group: Some(AccountGroup::House(0)),
        external_id: external_id.into(),
    };
    let create_payer = |cluster: &mut Cluster, external_id| {
        let accounts = vec![NewAccount { key: create_key(external_id), asset: FIRST_ASSET }];
        match cluster.execute(0, LedgerOperation::CreateGroupAccounts { accounts }) {
            Response::AccountsCreated(accounts) => accounts[0].id,
            response => panic!("{response:?}"),
        }
    };
    let set_payer = |payer, operation| match operation {
        LedgerOperation::Payroll(request) => {
            LedgerOperation::Payroll(PayrollRequest { payer, ..*request }.into())
        }
        _ => unreachable!(),
    };
    let earlier_payer = create_payer(&mut cluster, "earlier");
    let backup = cluster.shards[0].clone();
    let lost_payer = create_payer(&mut cluster, "lost");
    cluster.execute_transfers(&[create_transfer(1, PAYER, lost_payer, 10)], Wait::Credited);
    let row = Transfer { id: RESTORED_ID, ..create_transfer(0, lost_payer, 1, 10) };
    let payment = PayrollAction::Resend { transfers: vec![row], wait: Wait::Credited };
    let request = cluster.submit(0, set_payer(lost_payer, create_operation("a", payment)));
    assert_eq!(get_outcomes(&cluster.wait_for_results(request)), ["credited"]);
    cluster.shards[0] = backup;
    recover_in_place(&mut cluster);
    let later_payer = create_payer(&mut cluster, "later");
    cluster.run_for_ms(PAYROLL_CLAIM_RETENTION_MS + EXPIRY_DELAY_MS);
    cluster.run_blocks(130);

    let is_refused = |cluster: &mut Cluster, payer| {
        let operation = set_payer(payer, create_check("a", 1, false));
        matches!(cluster.execute(0, operation), Response::Failed(RequestError::Invalid(_)))
    };
    let payers = [PAYER, earlier_payer, lost_payer, later_payer];
    assert_eq!(payers.map(|payer| is_refused(&mut cluster, payer)), [false, false, false, true]);
    let accounts = vec![(lost_payer, create_key("lost"))];
    cluster.execute(0, LedgerOperation::RestoreAccountKeys { accounts });
    assert!(!is_refused(&mut cluster, later_payer));
}

#[test]
fn a_clock_jump_expires_no_restored_debit() {
    let mut cluster = recover_payment(true);
    cluster.clock_offset_ms += 2 * PAYROLL_CLAIM_RETENTION_MS;
    cluster.run_for_ms(PAYROLL_CLAIM_RETENTION_MS - PAYROLL_REPEAT_INTERVAL_MS);
    assert_eq!(cluster.open_batch("b", create_opening("b", 2)), []);
    assert_eq!(cluster.pay_rows("b", &[(1, 1)]), ["payee_already_paid"]);
}

#[test]
fn a_clock_jump_expires_no_rows() {
    for uptime_ms in [0, 2 * PAYROLL_REPEAT_INTERVAL_MS] {
        let mut cluster = create_slow_cluster(create_config(2, 100));
        cluster.run_for_ms(uptime_ms);
        let opening = cluster.store_rows("a", 1, 0);
        cluster.execute(0, opening);
        let opening = PayrollOpening { allows_same_content: true, ..create_opening("b", 2) };
        assert_eq!(cluster.open_batch("b", opening), []);
        cluster.clock_offset_ms += 2 * PAYROLL_CLAIM_RETENTION_MS;
        cluster.run_for_ms(PAYROLL_REPEAT_INTERVAL_MS - EXPIRY_DELAY_MS);
        cluster.start_leader(0);
        assert_eq!(cluster.read_chunks(0), [("a".into(), 0)]);
        let conflicts = cluster.open_batch("c", create_opening("c", 2));
        assert_eq!(conflicts, [(Conflict::SameContent, "b".into())]);
        cluster.run_for_ms(3 * EXPIRY_DELAY_MS);
        assert_eq!(cluster.read_chunks(0), []);
    }
}

#[test]
fn only_a_payroll_id_that_no_batch_paid_marks_its_payer() {
    let mut cluster = Cluster::new(2, 100);
    let create_row = |index: u64| Transfer {
        id: TransferId::from_u64_pair(0x8000, (1 << 63) + index),
        ..create_transfer(0, PAYER, 1, 10)
    };
    let opening = cluster.store_rows("a", 1, 0);
    cluster.execute(0, opening);
    let (transfers, wait) = (vec![create_row(0)], Wait::Saved);
    let payment =
        PayrollAction::Pay { transfers, wait, allows_repeated_payee: false, pays_pending: false };
    cluster.execute(0, create_operation("a", payment));
    assert!(!cluster.get_page("a").may_have_batchless_debits);
    cluster.execute_transfers(&[create_row(1)], wait);
    cluster.start_leader(0);
    assert!(cluster.get_page("a").may_have_batchless_debits);
}

#[test]
fn a_plain_payroll_id_in_the_entry_of_a_batch_payment_marks_its_payer() {
    let mut cluster = create_seal_only_cluster(3);
    let create_row = |to: AccountId| Transfer {
        id: TransferId::from_u64_pair(0x8000, (1 << 63) + to),
        ..create_transfer(0, PAYER, to, 10)
    };
    cluster.open_batch("a", create_opening("a", 1));
    let payment = PayrollAction::Pay {
        transfers: vec![create_row(1)],
        wait: Wait::Saved,
        allows_repeated_payee: false,
        pays_pending: false,
    };
    cluster.submit(0, create_operation("a", payment));
    cluster.execute_transfers(&[create_row(2)], Wait::Saved);
    assert!(cluster.get_page("a").may_have_batchless_debits);
}

/// The run and the resend have different references for one payee. The delays put them in one entry,
/// in entries that are in flight together, and after each other.
#[test]
fn a_concurrent_run_and_resend_pay_a_payee_once() {
    for is_resend_first in [false, true] {
        for (payee, delay_ticks) in (0..2 * TICKS_PER_BLOCK).flat_map(|it| [(1, it), (2, it)]) {
            let mut cluster = Cluster::new(2, 100);
            cluster.open_batch("a", create_opening("a", 1));
            cluster.run_blocks(2);
            let payment = create_payment("a", &[(1, payee)], false, false);
            let mut operations = [payment, create_resend("a", 2, payee)];
            operations.rotate_left(is_resend_first.into());
            let requests = operations.map(|operation| {
                let request = cluster.submit(0, operation);
                (0..delay_ticks).for_each(|_| cluster.run_tick());
                request
            });
            let outcomes = requests.map(|it| get_outcomes(&cluster.wait_for_results(it))[0]);
            cluster.run_blocks(4);
            let case = (is_resend_first, payee, delay_ticks, outcomes);
            assert_eq!(cluster.get_balance(payee), BALANCE + 10, "{case:?}");
        }
    }
}

#[test]
fn two_claims_in_one_entry_release_one_restored_debit() {
    let mut cluster = create_seal_only_cluster(2);
    for id in [1, 2] {
        cluster.execute(0, create_resend("a", id, 1));
    }
    assert_eq!(cluster.open_batch("a", create_opening("a", 1)), []);
    let create_claim = |id| {
        let debits = vec![DebitKey { payee: 1, id: create_transfer(id, PAYER, 1, 10).id }];
        create_operation("a", PayrollAction::ClaimRestoredDebits { debits })
    };
    cluster.submit(0, create_claim(1));
    cluster.execute(0, create_claim(1));
    assert_eq!(cluster.get_page("a").batches[0].paid.count, 1);
    assert_eq!(cluster.open_batch("b", create_opening("b", 2)), []);
    assert_eq!(cluster.pay_rows("b", &[(3, 1)]), ["payee_already_paid"]);
    cluster.execute(0, create_claim(2));
    assert!(!cluster.get_page("a").has_restored_debits);
}

/// Sends the requests of `claim_restored_debits` for a second file with one paid row. Its rerun after
/// an interruption finds a record without all its claims, and so counts only that row.
#[test]
#[should_panic(expected = "the batch refuses a new row; is_interrupted is true")]
fn known_issue_an_interrupted_claim_of_a_second_file_blocks_new_rows() {
    for is_interrupted in [false, true] {
        let mut cluster = Cluster::new(2, 100);
        assert_eq!(cluster.open_batch("a", create_opening("a", 1)), []);
        assert_eq!(cluster.pay_rows("a", &[(1, 1)]), ["saved"]);
        let mut paid = cluster.get_page("a").batches[0].paid;
        paid.add_payments(1, 10, paid.last_unix_ms);
        let opening = PayrollOpening { paid, has_pending_rows: false, ..create_opening("a", 2) };
        assert_eq!(cluster.open_batch("a", opening), []);
        let payment_count = Some(if is_interrupted { 1 } else { paid.count });
        let action = PayrollAction::RestoreClaims { payees: vec![2], payment_count };
        cluster.execute(0, create_operation("a", action));

        assert_eq!(cluster.open_batch("a", create_opening("a", 3)), []);
        let outcomes = cluster.pay_rows("a", &[(3, 3)]);
        assert_eq!(
            outcomes,
            ["saved"],
            "the batch refuses a new row; is_interrupted is {is_interrupted}"
        );
    }
}

#[test]
fn each_opening_of_a_retry_is_compared_with_every_other_batch() {
    let mut cluster = Cluster::new(2, 100);
    let store_file = |cluster: &mut Cluster, name, content| {
        let (digest, index, rows) = ([content; 32], 0, vec![content].into());
        cluster
            .execute(0, create_operation(name, PayrollAction::StoreChunk { digest, index, rows }));
        cluster.run_blocks(1);
    };
    let open_file = |cluster: &mut Cluster, name, content, is_retry, compared_revision| {
        let (opening, batch_version) =
            (create_opening(name, content), cluster.get_page(name).batch_version);
        let action = PayrollAction::Open {
            opening,
            is_retry,
            chunk_count: 1,
            compared_revision,
            batch_version,
        };
        cluster.execute(0, create_operation(name, action)) == DONE
    };
    store_file(&mut cluster, "concurrent", 1);
    store_file(&mut cluster, "retry", 2);
    assert!(open_file(&mut cluster, "retry", 2, true, 0));
    assert!(open_file(&mut cluster, "concurrent", 1, false, 1));
    store_file(&mut cluster, "retry", 3);
    assert!(open_file(&mut cluster, "retry", 3, false, 2));

    assert!(!cluster.review_file("retry", 2, false).needs_comparison);
    let review = cluster.review_file("retry", 2, true);
    assert_eq!((review.needs_comparison, review.revision), (true, 3));
    assert!(!open_file(&mut cluster, "retry", 2, true, 2));
    assert!(open_file(&mut cluster, "retry", 2, true, 3));
}

#[test]
fn a_recovery_that_continues_an_unfinished_one_needs_one_release() {
    let mut cluster = Cluster::new(2, 100);
    cluster.shards[0].ledger.mark_recovered(None);
    recover_in_place(&mut cluster);
    assert!(cluster.get_page("").needs_release);
    assert_eq!(cluster.execute_write(create_release(get_fee_account(0))), DONE);
    assert!(!cluster.get_page("").needs_release);
}

#[test]
fn a_delayed_opening_does_not_replace_a_later_file_or_completion() {
    let complete_batch = || create_operation("a", PayrollAction::Complete { digest: [2; 32] });
    for is_same_entry in [false, true] {
        let mut cluster = Cluster::new(2, 100);
        let mut delayed_openings = vec![create_open("a", create_opening("a", 1))];
        assert_eq!(cluster.open_batch("a", create_opening("a", 2)), []);
        let version = cluster.get_page("a").batch_version;
        delayed_openings.push(create_versioned_open("a", create_opening("a", 1), version));
        let completion = cluster.submit(0, complete_batch());
        if !is_same_entry {
            cluster.wait_for_request(completion);
        }
        delayed_openings.into_iter().for_each(|opening| _ = cluster.submit(0, opening));
        cluster.run_blocks(1);
        let batch = cluster.list_batches().remove(0);
        assert_eq!((batch.is_complete, batch.content.digest), (true, [2; 32]));
        assert_eq!(cluster.open_batch("a", create_opening("a", 1)), []);
    }
}

/// Returns the batch after a file with one paid row is completed. Before that, a second file with
/// the same payee and amount under another id has opened the batch, which then paid `second_rows`.
fn complete_replaced_file(second_rows: &[(u64, AccountId)]) -> PayrollBatch {
    let mut cluster = Cluster::new(2, 100);
    assert_eq!(cluster.open_batch("a", create_opening("a", 1)), []);
    cluster.execute(0, create_payment("a", &[(1, 2)], true, false));
    let mut second_opening = create_opening("a", 1);
    second_opening.content.digest[PAYMENT_DIGEST_BYTES..].fill(2);
    assert_eq!(cluster.open_batch("a", second_opening), []);
    for &row in second_rows {
        cluster.execute(0, create_payment("a", &[row], true, false));
    }
    cluster.execute(0, create_operation("a", PayrollAction::Complete { digest: [1; 32] }));
    let batch = cluster.list_batches().remove(0);
    assert_eq!(batch.paid.count, 1 + second_rows.len() as u64);
    batch
}

#[test]
fn a_completion_does_not_apply_to_a_second_file_that_has_paid_rows_of_its_own() {
    assert!(!complete_replaced_file(&[(2, 2)]).is_complete, "the second file is complete");
}

#[test]
fn a_completion_does_not_apply_to_a_second_file_that_has_paid_nothing() {
    assert!(!complete_replaced_file(&[]).is_complete, "the unpaid second file is complete");
}

#[test]
fn a_name_without_its_separators_is_similar() {
    let mut cluster = Cluster::new(2, 100);
    assert_eq!(cluster.open_batch("2027-01", create_opening("2027-1", 1)), []);
    let conflicts = cluster.open_batch("202701", create_opening("202701", 2));
    assert_eq!(conflicts, [(Conflict::SimilarName, "2027-01".into())]);
}

/// Submits `operations` at once to a leader that builds one entry per block, and asserts that its
/// entries take at most half of a peer packet.
fn assert_entries_fit(cluster: &mut Cluster, operations: impl Iterator<Item = LedgerOperation>) {
    operations.for_each(|operation| _ = cluster.submit(0, operation));
    let mut size_max = 0;
    for _ in 0..2 * TICKS_PER_BLOCK {
        cluster.run_tick();
        let sizes = cluster.shards[0].entries_in_flight.iter().map(|(_, entry)| entry.len());
        size_max = sizes.fold(size_max, usize::max);
    }
    assert!((1 << 20..=64 << 20).contains(&size_max), "an entry has {size_max} bytes");
}

fn create_seal_only_cluster(account_count: u64) -> Cluster {
    let options = bursa_ledger::LeaderOptions { seal_only: true, ..Default::default() };
    Cluster::with_options(LedgerConfig { account_count, ..create_config(1, 100) }, options)
}

#[test]
fn long_batch_names_cannot_make_an_entry_too_large_to_send() {
    const BATCH_COUNT: u64 = 70_000;
    let mut cluster = create_seal_only_cluster(BATCH_COUNT + 1);
    let create_request = |payer, action| {
        let batch_name = "x".repeat(PAYROLL_NAME_BYTES_MAX);
        LedgerOperation::Payroll(Box::new(PayrollRequest {
            payer,
            batch_name,
            action,
            expected_recovery: None,
        }))
    };
    for payer in 1..=BATCH_COUNT {
        let (opening, batch_version) = (create_opening("x", 1), 0);
        let open = PayrollAction::Open {
            opening,
            is_retry: false,
            chunk_count: 0,
            compared_revision: 0,
            batch_version,
        };
        let request = cluster.submit(0, create_request(payer, open));
        if payer % 200 == 0 {
            assert_eq!(cluster.wait_for_request(request), Response::Payroll(PayrollResponse::Done));
        }
    }
    let payments = (1..=BATCH_COUNT).map(|payer| {
        let (transfers, wait) = (vec![create_transfer(1, payer, 0, 1)], Wait::Saved);
        create_request(
            payer,
            PayrollAction::Pay {
                transfers,
                wait,
                allows_repeated_payee: false,
                pays_pending: false,
            },
        )
    });
    assert_entries_fit(&mut cluster, payments);
    let completions = (1..=BATCH_COUNT)
        .map(|payer| create_request(payer, PayrollAction::Complete { digest: [1; 32] }));
    assert_entries_fit(&mut cluster, completions);
}

#[test]
fn long_references_cannot_make_an_entry_too_large_to_send() {
    let mut cluster = create_seal_only_cluster(2);
    let reference = "x".repeat(REFERENCE_BYTES_MAX).parse().ok();
    let details = TransferDetails { reference, ..Default::default() };
    let operations = (0..64).map(|request| {
        let ids = (request * BATCH_LENGTH_MAX as u64..).take(BATCH_LENGTH_MAX);
        LedgerOperation::DetailedTransfer {
            transfers: ids.map(|id| create_transfer(id, 0, 1, 1)).collect(),
            details: vec![details.clone(); BATCH_LENGTH_MAX],
            wait: Wait::Saved,
        }
    });
    assert_entries_fit(&mut cluster, operations);
}
