//! The payees and amounts of a file, and their form on the payer's shard.

use bursa_client::ClientError;
use bursa_protocol::wire::{encode_value, take_value};
use bursa_protocol::{
    AccountId, Amount, ContentDigest, EncodedRows, PAYROLL_CHUNK_BYTES_MAX, RowChunk,
};
use rayon::prelude::*;

const CHUNK_ROW_COUNT: usize = 16_384;

/// A varint of 64 bits takes up to 10 bytes.
const _: () = assert!(CHUNK_ROW_COUNT * 20 <= PAYROLL_CHUNK_BYTES_MAX);

/// What identifies a row across batches. A second export may change its reference and position.
pub type Payment = (AccountId, Amount);

/// Encodes ascending `payments` as varints, each payee as its distance from the previous one.
pub fn encode_chunks(payments: &[Payment]) -> Vec<EncodedRows> {
    let encode_chunk = |payments: &[Payment]| {
        let (mut output, mut previous_payee) = (Vec::new(), 0);
        for &(payee, amount) in payments {
            encode_value(&(payee - previous_payee, amount), &mut output);
            previous_payee = payee;
        }
        EncodedRows::from(output.into_boxed_slice())
    };
    payments.par_chunks(CHUNK_ROW_COUNT).map(encode_chunk).collect()
}

/// Compares ascending payments with one batch, a chunk at a time. Its memory follows the number of
/// those payments, however large the batch is.
pub struct BatchComparison<'a> {
    payments: &'a [Payment],
    /// Over the earlier files. A payment that several list counts as often as one file lists it.
    batch: ComparedRows,
    file: ComparedRows,
    file_digest: Option<ContentDigest>,
    /// Those of `payments` that follow the file's last row.
    remaining: &'a [Payment],
}

/// Both lists ascend, and are no longer than the compared payments.
#[derive(Default)]
struct ComparedRows {
    listed: Vec<Payment>,
    matched: Vec<Payment>,
}

impl<'a> BatchComparison<'a> {
    pub fn new(payments: &'a [Payment]) -> Self {
        let (batch, file) = Default::default();
        Self { payments, batch, file, file_digest: None, remaining: payments }
    }

    /// The chunks must come in key order.
    pub fn add_chunk(&mut self, chunk: &RowChunk) -> Result<(), ClientError> {
        if self.file_digest.replace(chunk.key.digest) != Some(chunk.key.digest) {
            self.finish_file();
        }
        visit_chunk(chunk, |payment| {
            if self.file.listed.len() < self.payments.len() {
                self.file.listed.push(payment);
            }
            if take_match(&mut self.remaining, &payment) {
                self.file.matched.push(payment);
            }
        })
    }

    /// Returns the number of matches, and the length of the shorter of the two lists.
    pub fn into_counts(mut self) -> (usize, usize) {
        self.finish_file();
        (self.batch.matched.len(), self.batch.listed.len())
    }

    fn finish_file(&mut self) {
        let ComparedRows { listed, matched } = std::mem::take(&mut self.file);
        for (union, mut added) in
            [(&mut self.batch.listed, listed), (&mut self.batch.matched, matched)]
        {
            let mut remaining = &union[..];
            added.retain(|payment| !take_match(&mut remaining, payment));
            added.truncate(self.payments.len() - union.len());
            if union.is_empty() {
                *union = added;
            } else if !added.is_empty() {
                union.extend(added);
                union.par_sort_unstable();
            }
        }
        self.remaining = self.payments;
    }
}

/// Returns the size of the intersection of two ascending multisets.
pub fn count_matches(left: &[Payment], right: &[Payment]) -> usize {
    let (shorter, mut longer) =
        if left.len() <= right.len() { (left, right) } else { (right, left) };
    shorter.iter().filter(|payment| take_match(&mut longer, payment)).count()
}

/// Returns whether the ascending `payments` have `payment`, and advances them past that one.
fn take_match(payments: &mut &[Payment], payment: &Payment) -> bool {
    // A galloping search suits lists of both equal and very different lengths.
    let mut end = 1;
    while end < payments.len() && payments[end - 1] < *payment {
        end *= 2;
    }
    let index = payments[..end.min(payments.len())].partition_point(|other| other < payment);
    let is_match = payments.get(index) == Some(payment);
    *payments = &payments[index + usize::from(is_match)..];
    is_match
}

fn visit_chunk(chunk: &RowChunk, mut visit: impl FnMut(Payment)) -> Result<(), ClientError> {
    let (mut input, mut payee) = (&chunk.rows[..], 0_u64);
    while !input.is_empty() {
        let (distance, amount): (u64, Amount) = take_value(&mut input).map_err(|error| {
            ClientError::Protocol(format!("the rows of batch {:?}: {error}", chunk.key.batch_name))
        })?;
        payee = payee.wrapping_add(distance);
        visit((payee, amount));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use bursa_protocol::ChunkKey;
    use proptest::prelude::*;

    use super::*;

    fn create_chunks(files: &[&[Payment]]) -> Vec<RowChunk> {
        let create_file = |(digest, payments): (u8, &&[Payment])| {
            (0..).zip(encode_chunks(payments)).map(move |(index, rows)| RowChunk {
                key: ChunkKey { batch_name: "a".into(), digest: [digest; 32], index },
                rows,
            })
        };
        (0..).zip(files).flat_map(create_file).collect()
    }

    fn compare_files(payments: &[Payment], files: &[&[Payment]]) -> (usize, usize) {
        let mut comparison = BatchComparison::new(payments);
        for chunk in create_chunks(files) {
            comparison.add_chunk(&chunk).unwrap();
            assert!(comparison.file.listed.len() <= payments.len());
        }
        comparison.into_counts()
    }

    fn generate_payments() -> impl Strategy<Value = Vec<Payment>> {
        prop::collection::vec((0..8_u64, 0..3_u64), 0..40).prop_map(|mut payments| {
            payments.sort_unstable();
            payments
        })
    }

    proptest! {
        #[test]
        fn files_form_a_multiset_union_and_matches_an_intersection(
            left in generate_payments(),
            right in generate_payments(),
            pending in generate_payments(),
        ) {
            let count = |list: &[Payment], payment| list.iter().filter(|it| *it == payment).count();
            let (mut union, mut match_count) = (Vec::new(), 0);
            for payment in BTreeSet::from_iter(left.iter().chain(&right)) {
                let counts = (count(&left, payment), count(&right, payment));
                union.extend(std::iter::repeat_n(*payment, counts.0.max(counts.1)));
                match_count += counts.0.min(counts.1);
            }
            // The second count is at most `superset.len()`, so a longer list reveals a surplus row.
            let superset = [&union[..], &[(u64::MAX, 0)]].concat();
            prop_assert_eq!(compare_files(&superset, &[&left, &right]), (union.len(), union.len()));
            prop_assert_eq!(compare_files(&union, &[&left, &right]), (union.len(), union.len()));
            let expected = (count_matches(&pending, &union), pending.len().min(union.len()));
            prop_assert_eq!(compare_files(&pending, &[&left, &right]), expected);
            prop_assert_eq!(count_matches(&left, &right), match_count);
        }
    }

    #[test]
    fn a_file_of_several_chunks_round_trips() {
        let payments = Vec::from_iter((0..40_000).map(|index| (index << 48, u64::MAX - index)));
        let superset = [&payments[..], &[(u64::MAX, 0)]].concat();
        assert_eq!(compare_files(&superset, &[&payments]), (40_000, 40_000));
        assert_eq!(compare_files(&payments, &[&payments]), (40_000, 40_000));
        assert_eq!(compare_files(&payments[39_999..], &[&payments]), (1, 1));
    }
}
