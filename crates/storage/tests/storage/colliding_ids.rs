//! Ids that a client has chosen for their stored hash, which is public.

use std::time::Duration;

use bursa_protocol::{AccountId, Details, Record, RecordBatch, RecordKind, Transfer, TransferId};

use crate::history_model::HistoryModel;

const PAYER: AccountId = 1;
const ID_COUNT: u64 = 2048;
const MULTIPLIER: u64 = 0x9E37_79B9_7F4A_7C15;

/// A lookup needs a few events and keys per id. A candidate per pair of ids takes over 30 times this.
const BYTES_PER_ID_MAX: u64 = 1024;

type Id = (AccountId, TransferId);

fn mix_bits(value: u64) -> u64 {
    (value ^ value >> 32).wrapping_mul(MULTIPLIER)
}

/// Returns an id with the upper half `high` and the stored 42-bit `hash`. `variant` is below 2^22.
fn create_id(high: u64, hash: u64, variant: u64) -> Id {
    let step = |inverse: u64, _| {
        inverse.wrapping_mul(2_u64.wrapping_sub(MULTIPLIER.wrapping_mul(inverse)))
    };
    let folded = (hash << 22 | variant).wrapping_mul((0..5).fold(MULTIPLIER, step));
    let low = folded ^ folded >> 32 ^ mix_bits(mix_bits(PAYER) ^ high);
    (PAYER, TransferId::from_u64_pair(high, low))
}

fn append_ids(model: &mut HistoryModel, ids: impl Iterator<Item = Id>) {
    ids.for_each(|(from, id)| model.append_record(from, id));
    model.write_segments().unwrap();
    model.run_index_jobs(usize::MAX).unwrap();
}

/// Checks that `find_indexes` finds every other one of `ids`, and how much memory it takes.
fn check_lookup(
    model: &HistoryModel,
    ids: &[Id],
    find_indexes: impl FnOnce(&HistoryModel) -> Vec<usize>,
) {
    let mut indexes = Vec::new();
    let bytes = allocation_counter::measure(|| indexes = find_indexes(model)).bytes_max;
    assert_eq!(indexes, Vec::from_iter((0..ids.len()).step_by(2)));
    assert!(bytes < BYTES_PER_ID_MAX * ids.len() as u64, "{bytes} bytes for {} ids", ids.len());
}

/// Returns version 4 ids and fresh version 7 ids. Each list has one hash.
fn create_colliding_ids(model: &HistoryModel) -> [Vec<Id>; 2] {
    [0x4000, model.stamp.unix_ms << 16 | 0x7000]
        .map(|high| (0..2 * ID_COUNT).map(|variant| create_id(high, 5, variant)).collect())
}

#[test]
fn ids_with_one_hash_take_linear_memory_in_the_memory_index() {
    for ids in create_colliding_ids(&HistoryModel::new(0, 1, 0)) {
        let mut model = HistoryModel::new(0, 1 << 14, 1 << 30);
        append_ids(&mut model, ids.iter().copied().step_by(2));
        let create_transfer =
            |&(from, id): &Id| Transfer { id, from, to: 0, amount: 1, max_fee: 0 };
        let transfers = Vec::from_iter(ids.iter().map(create_transfer));
        check_lookup(&model, &ids, |model| {
            let mut found = Vec::new();
            model.history.find_settled(&transfers, 0, &mut found);
            found.iter().map(|&(index, _)| index).collect()
        });
    }
}

#[test]
fn ids_with_one_hash_take_linear_memory_in_any_number_of_segments() {
    for (version_index, segment_length) in [(0, 16), (0, 1024), (1, 1024)] {
        let mut model = HistoryModel::new(0, segment_length, 1 << 30);
        let ids = &create_colliding_ids(&model)[version_index];
        append_ids(&mut model, ids.iter().copied().step_by(2));
        model.restore(&model.encode_snapshot()).unwrap();
        model.run_index_jobs(usize::MAX).unwrap();
        check_lookup(&model, ids, |model| {
            let matches = model.history.plan_search(ids).find_ids();
            assert!(matches.failures.is_empty());
            matches.events.iter().map(|&(index, _)| index).collect()
        });
    }
}

#[test]
fn ids_that_overflow_one_page_of_a_run_cost_another_id_few_reads() {
    const OVERFLOW_COUNT: u64 = 1 << 18;
    let mut model = HistoryModel::new(0, 1 << 14, 0);
    let create_clustered_id = |index: u64| create_id(0x4000, index << 12, 0);
    append_ids(&mut model, (0..OVERFLOW_COUNT).map(create_clustered_id));
    model.advance_time(Duration::from_secs(2));
    model.advance_time(Duration::from_secs(2));

    let indexes = (0..OVERFLOW_COUNT).step_by(997).chain([OVERFLOW_COUNT - 1, OVERFLOW_COUNT]);
    for index in indexes {
        let read_count = model.cache.get_status().page_reads;
        let matches = model.history.plan_search(&[create_clustered_id(index)]).find_ids();
        let found = matches.events.first().map(|(_, event)| event.index);
        assert_eq!(found, (index < OVERFLOW_COUNT).then_some(index));
        let read_count = model.cache.get_status().page_reads - read_count;
        assert!(read_count <= 40, "{read_count} page reads for id {index}");
    }
}

#[test]
fn resends_of_a_much_refunded_id_take_linear_memory() {
    let (mut model, id) = (HistoryModel::new(0, 1 << 14, 1 << 30), TransferId::from_u128(1));
    model.append_record(PAYER, id);
    for refund_id in (2..600).map(TransferId::from_u128) {
        let record = Record { id: refund_id, ..Record::new(RecordKind::Local, 0, PAYER) };
        let mut records = RecordBatch::default();
        records.push_with_details(record, &Details { refund_of: Some(id), ..Details::NONE });
        model.history.append(model.stamp, &records);
    }
    let resend = Transfer { id, from: PAYER, to: 0, amount: 1, max_fee: 0 };
    let (transfers, mut found) = (vec![resend; ID_COUNT as usize], Vec::new());
    let find_settled = || model.history.find_settled(&transfers, 0, &mut found);
    let bytes = allocation_counter::measure(find_settled).bytes_max;
    assert_eq!(found.len(), transfers.len());
    assert!(bytes < 2 * BYTES_PER_ID_MAX * ID_COUNT, "{bytes} bytes for {ID_COUNT} resends");
}
