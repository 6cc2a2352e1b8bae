//! One entry per invariant that breaks it, and no other. Shard 0 of two holds the even accounts.

mod version_7;

use super::*;
use crate::entry::{CreditRun, encode_entry};
use crate::ledger::{ENTRY_COPIES_MAX, RecoveryStep};
use crate::pair::Halt;
use crate::payroll::BatchUpdate;
use crate::receipt::{CopiedReceipt, Receipt};
use crate::stream::Side;

const BALANCE: Amount = 100;
const QUOTA: u32 = 4;
const PEER: ShardId = 1;
const UNKNOWN_ACCOUNT: AccountId = 1000;

const HALT_INCOMING: PairUpdate = PairUpdate::HaltIncoming { resume_count: 0 };

#[derive(Default)]
struct Entry {
    header: Header,
    transfers: Vec<Record>,
    receipts: Vec<Receipt>,
}

fn create_ledger() -> Ledger {
    let config = LedgerConfig {
        account_count: 4,
        initial_balance: BALANCE,
        receipt_quota: QUOTA.into(),
        ..LedgerConfig::new(2, 100)
    };
    Ledger::new(config, 0)
}

fn create_receipt(from: AccountId, to: AccountId, amount: Amount) -> Receipt {
    Receipt { id: (1, 1), from, to, amount }
}

fn create_transfer(kind: RecordKind, from: AccountId, to: AccountId, amount: Amount) -> Entry {
    let transfers = vec![create_receipt(from, to, amount).to_record(kind, 0)];
    Entry { transfers, ..Entry::default() }
}

fn create_pair_update(peer: ShardId, update: PairUpdate) -> Entry {
    let header = Header { pair_updates: vec![(peer, update)], ..Header::default() };
    Entry { header, ..Entry::default() }
}

fn create_account_update(update: AccountUpdate) -> Entry {
    let header = Header { account_updates: vec![update], ..Header::default() };
    Entry { header, ..Entry::default() }
}

fn create_step(step: RecoveryStep) -> Entry {
    create_account_update(AccountUpdate::Recovery(step))
}

/// Returns an entry with `receipt_count` receipts, and one run of `length` credits.
fn create_credits(
    source: ShardId,
    first_sequence: u64,
    length: usize,
    receipt_count: usize,
) -> Entry {
    let credit_runs = vec![CreditRun { source, first_sequence, length }];
    let receipts = vec![create_receipt(1, 0, 1); receipt_count];
    Entry { header: Header { credit_runs, ..Header::default() }, receipts, ..Entry::default() }
}

fn apply_entry(ledger: &mut Ledger, mut entry: Entry) -> Result {
    entry.header.previous_digest ^= ledger.get_digest();
    let transfers = RecordBatch::from_iter(entry.transfers);
    ledger.apply(
        &encode_entry(&entry.header, &transfers, &entry.receipts, &Vec::new()),
        &mut |_, _| {},
    )
}

/// Requires that all entries but the last apply, and that the last one fails with `expected`.
#[track_caller]
fn assert_violation<const N: usize>(entries: [Entry; N], expected: &str) {
    let mut ledger = create_ledger();
    let mut results: Vec<_> = entries.map(|entry| apply_entry(&mut ledger, entry)).into();
    let InvariantViolation(message) = results.pop().unwrap().expect_err(expected);
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    assert!(message.contains(expected), "{message:?} lacks {expected:?}");
}

#[test]
fn an_entry_must_be_intact_and_built_on_this_state() {
    let header = Header { previous_digest: 1, ..Header::default() };
    assert_violation([Entry { header, ..Entry::default() }], "but the leader's is");
    let mut bytes = encode_entry(&Header::default(), &RecordBatch::default(), &[], &Vec::new());
    // A section with two empty lists of details, and the tag of an unknown section.
    bytes.extend([0, 0, 0, 127]);
    let apply = |bytes: &[u8]| create_ledger().apply(bytes, &mut |_, _| {});
    assert_eq!(apply(&bytes[..bytes.len() - 1]), Ok(()));
    assert!(apply(&bytes).unwrap_err().0.contains("malformed data"));
    // In format 4, the lists have no tag.
    bytes[0] = 4;
    assert!(apply(&bytes).unwrap_err().0.contains("2 trailing bytes"));
}

#[test]
fn a_pair_update_must_fit_its_pair() {
    let window = Window::default();
    let resume_incoming = |account_count| PairUpdate::ResumeIncoming {
        resume_count: 1,
        credited: Position::default(),
        window,
        account_count,
    };
    for (peer, update, expected) in [
        (0, PairUpdate::Incoming(window), "which is not a peer"),
        (2, PairUpdate::Incoming(window), "which is not a peer"),
        (PEER, PairUpdate::Outgoing { acknowledged: 1, window }, "outbox 0..=0"),
        (PEER, PairUpdate::ResumeOutgoing { acknowledged: 0 }, "the pair to shard 1 is not halted"),
        (PEER, resume_incoming(2), "the pair from shard 1 is not halted"),
    ] {
        assert_violation([create_pair_update(peer, update)], expected);
    }
    let account_count = ACCOUNTS_PER_SHARD_MAX + 1;
    let updates = [HALT_INCOMING, resume_incoming(account_count)];
    let entries = updates.map(|update| create_pair_update(PEER, update));
    assert_violation(entries, &format!("{account_count} accounts"));
}

#[test]
fn a_transfer_must_be_funded_and_between_known_accounts() {
    use RecordKind::{Credit, Debit, Local};
    for (kind, from, to, amount, expected) in [
        (Credit, 0, 2, 1, "is not a transfer"),
        (Local, UNKNOWN_ACCOUNT, 2, 1, "debits an unknown account"),
        (Local, 0, UNKNOWN_ACCOUNT, 1, "credits an unknown account"),
        (Local, 0, 2, BALANCE + 1, "overdraws a balance of 100"),
        (Debit, 0, 2, 1, "has no open pair to shard 0"),
    ] {
        assert_violation([create_transfer(kind, from, to, amount)], expected);
    }
    let mut with_fee = create_transfer(Debit, 0, 1, BALANCE);
    with_fee.transfers[0].fee = 1;
    assert_violation([with_fee], "overdraws a balance of 100");
    let freeze = create_account_update(AccountUpdate::SetFrozen { account: 0, is_frozen: true });
    assert_violation([freeze, create_transfer(Local, 0, 2, 1)], "debits a frozen account");
}

#[test]
fn a_debit_needs_an_open_pair_and_room_in_its_window() {
    let create_debit = || create_transfer(RecordKind::Debit, 0, 1, 1);
    let halt = PairUpdate::HaltOutgoing { resume_count: 0, halt: Halt::default() };
    assert_violation([create_pair_update(PEER, halt), create_debit()], "no open pair to shard 1");

    let mut full_window = create_debit();
    full_window.transfers =
        full_window.transfers.repeat(create_ledger().limits.base_window as usize);
    assert_violation([full_window, create_debit()], "exceeds Window");
}

#[test]
fn credits_must_continue_their_pair_within_the_quota() {
    let quota = QUOTA as usize;
    assert_violation([create_credits(PEER, 0, 1, 2)], "the runs cover 1 of 2 credits");
    assert_violation([create_credits(0, 0, 1, 1)], "malformed CreditRun");
    assert_violation([create_credits(PEER, 1, 1, 1)], "does not continue");
    assert_violation(
        [0, 0].map(|sequence| create_credits(PEER, sequence, 1, 1)),
        "does not continue",
    );
    let halt = create_pair_update(PEER, HALT_INCOMING);
    assert_violation([halt, create_credits(PEER, 0, 1, 1)], "does not continue");
    let credits = [create_credits(PEER, 0, quota, quota), create_credits(PEER, QUOTA.into(), 1, 1)];
    assert_violation(credits, "5 credits in one block exceed the quota of 4");

    let mut overflow = create_credits(PEER, 0, 1, 1);
    overflow.receipts[0].amount = Amount::MAX - BALANCE + 1;
    assert_violation([overflow], "overflows 100");
}

#[test]
fn only_the_receipts_of_an_open_pair_are_queued() {
    let enqueue = |length| Entry {
        receipts: vec![create_receipt(1, 0, 1)],
        ..create_pair_update(PEER, PairUpdate::Enqueue { length })
    };
    for length in [0, 2] {
        assert_violation([enqueue(length)], "with 1 receipts left in the entry");
    }
    assert_violation([create_pair_update(PEER, HALT_INCOMING), enqueue(1)], "for the halted pair");
}

#[test]
fn an_account_update_must_fit_the_accounts() {
    let create = || create_account_update(AccountUpdate::Create { external_id: "ann".into() });
    assert_violation([create(), create()], "duplicates account");
    let freeze = AccountUpdate::SetFrozen { account: UNKNOWN_ACCOUNT, is_frozen: true };
    assert_violation([create_account_update(freeze)], "has no account");
}

#[test]
fn a_recovery_step_must_fit_the_phase_and_its_pair() {
    use RecoveryStep::*;
    assert_violation([create_step(Reopen)], "in phase Open");
    let replay = |source, receipt| ReplayCredits { source, receipts: vec![receipt] };
    let entry = create_step(replay(PEER, create_receipt(1, 0, 1)));
    assert_violation([entry], "is not a halted Destination of shard 1");

    for (step, expected) in [
        (RecreateAccounts { indexes: 0..ENTRY_COPIES_MAX as u64 + 1 }, "has 32769 accounts"),
        (FinishCopying { first_account_index: ACCOUNT_ID_END / 2 }, "is not below"),
        (replay(PEER, create_receipt(0, 1, 1)), "is not between shards [1, 0]"),
    ] {
        assert_violation([Stop { witness: PEER }, Begin, step].map(create_step), expected);
    }
    let steps = [Stop { witness: PEER }, Begin, FinishCopying { first_account_index: 2 }, Reopen];
    assert_violation(steps.map(create_step), "reopens with a halted pair");
}

#[test]
fn only_an_entry_of_format_4_restores_a_payroll_debit_with_its_id() {
    let receipt = Receipt { id: (0x8000, 1 << 63), ..create_receipt(0, 1, 1) };
    let key = DebitKey { payee: 1, id: TransferId::from_u64_pair(receipt.id.0, receipt.id.1) };
    let create_recovery = || {
        let receipts = vec![CopiedReceipt::new(receipt, &Details::NONE)];
        create_step(RecoveryStep::CopyReceipts { side: Side::Source, peer: PEER, receipts })
    };
    let resend = BatchUpdate::AddRestoredDebits { payees: vec![1] };
    let resend = create_account_update(AccountUpdate::PayrollBatch((0, "".into()), resend.into()));
    for (entry, version) in [(resend, 3), (create_recovery(), 3), (create_recovery(), 4)] {
        let mut ledger = create_ledger();
        ledger.mark_recovered(None);
        let mut bytes = encode_entry(&entry.header, &RecordBatch::default(), &[], &Vec::new());
        bytes[0] = version;
        ledger.apply(&bytes, &mut |_, _| {}).unwrap();
        assert!(ledger.payroll.has_restored_debit(0, 1), "{:?}", entry.header);
        assert_eq!(ledger.payroll.is_restored_debit(0, &key), version == 4);
    }
}
