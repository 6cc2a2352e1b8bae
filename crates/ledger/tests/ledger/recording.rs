//! Writes the bytes that `src/ledger/apply/tests/version_7.rs` replays.

use std::path::Path;

use bursa_protocol::wire::encode_value;
use bursa_protocol::*;

use crate::harness::*;

/// Even accounts are on shard 0.
fn list_operations() -> Vec<(ShardId, LedgerOperation)> {
    let wait = Wait::Credited;
    let create_batch = |from: AccountId| {
        let transfers = Vec::from_iter((0..40).map(|id| create_transfer(id, from, id, id * id)));
        (from as ShardId, LedgerOperation::Transfer { transfers, wait })
    };
    let create_detailed = |batch: Vec<DetailedTransfer>| {
        let (transfers, details) = batch.into_iter().map(|it| (it.transfer, it.details)).unzip();
        LedgerOperation::DetailedTransfer { transfers, details, wait }
    };
    let create_referenced = |from, to| {
        DetailedTransfer::from(create_transfer(50, from, to, 10)).with_reference("a".parse().ok())
    };
    let legs = vec![Leg { to: 2, amount: 3 }, Leg { to: 5, amount: 4 }];
    let split = DetailedTransfer::from_legs(TransferId::from_u64_pair(7, 51), 0, legs, 0).unwrap();
    let refund = DetailedTransfer::from(create_transfer(52, 2, 1, 1))
        .with_refund_of(Some(create_transfer(2, 1, 2, 4).id));
    let create_hold = |action, id, to, max_fee| {
        let rows = vec![Transfer { max_fee, ..create_transfer(id, 0, to, 100) }];
        (0, LedgerOperation::Hold { action, rows, wait })
    };
    let create_payroll = |action| {
        let request =
            PayrollRequest { payer: 0, batch_name: "may".into(), action, expected_recovery: None };
        (0, LedgerOperation::Payroll(Box::new(request)))
    };
    let opening = PayrollOpening {
        normalized_name: "may".into(),
        content: PayrollContent { row_count: 1, total: 1, digest: [1; 32] },
        paid: PayrollPayments::default(),
        has_pending_rows: true,
        allows_similar_name: false,
        allows_same_content: false,
    };
    let transfers = vec![create_transfer(70, 0, 3, 1)];
    let request = CloseRequest { account: 6, sweep_to: 7, may_sweep_frozen: false };
    vec![
        create_batch(0),
        create_batch(1),
        (0, create_detailed(vec![create_referenced(0, 1), split, refund])),
        (1, create_detailed(vec![create_referenced(1, 0)])),
        create_hold(HoldAction::Create, 60, 1, 3_600_000),
        create_hold(HoldAction::Create, 61, 2, 3_600_000),
        create_hold(HoldAction::Capture, 60, 0, 0),
        create_payroll(PayrollAction::Open {
            opening,
            is_retry: false,
            chunk_count: 0,
            compared_revision: 0,
            batch_version: 0,
        }),
        create_payroll(PayrollAction::Pay {
            transfers,
            wait,
            allows_repeated_payee: false,
            pays_pending: true,
        }),
        (0, LedgerOperation::CreateAccounts { external_ids: vec!["alice".into(), "bob".into()] }),
        (0, LedgerOperation::SetFrozen { account: 4, frozen: true, freeze_version: 0 }),
        (0, LedgerOperation::CloseAccount { request, freeze_version: 0 }),
        (0, LedgerOperation::Audit { epoch: 1 }),
    ]
}

#[test]
#[ignore = "replaces tests/version-7.bin"]
fn record_version_7() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    assert!(!directory.join("../../.ci/rolling-base").exists(), "version 7 is final");
    let mut cluster = Cluster::new(2, 8);
    let mut entries: Vec<(Vec<u8>, Vec<u8>)> = Vec::new();
    for (shard, operation) in list_operations() {
        cluster.submit(shard, operation);
        for tick in 0..2 * TICKS_PER_BLOCK {
            // The next tick applies it, and no other.
            let entry = cluster.shards[0].entries_in_flight.front().map(|it| it.1.clone());
            cluster.run_tick();
            let mut snapshot = Vec::new();
            if tick < 2 {
                cluster.get_ledger(0).encode_snapshot(&mut snapshot);
            }
            entries.extend(entry.map(|entry| (entry, snapshot)));
        }
    }
    let messages = Vec::from_iter(cluster.network.sent.iter().map(|(_, _, bytes)| bytes));
    let mut bytes = Vec::new();
    encode_value(&(cluster.config, entries, messages), &mut bytes);
    std::fs::write(directory.join("tests/version-7.bin"), bytes).unwrap();
}
