//! The payees and amounts of a file, and their form on the payer's shard.

use bursa_client::ClientError;
use bursa_protocol::wire::{encode_value, take_value};
use bursa_protocol::{AccountId, Amount, EncodedRows, PAYROLL_CHUNK_BYTES_MAX, RowChunk};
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

/// Returns the ascending payments of a batch whose chunks are in key order. A payment that several
/// of its files list counts as often as one file lists it.
pub fn decode_batch(chunks: &[RowChunk]) -> Result<Vec<Payment>, ClientError> {
    let mut payments = Vec::new();
    for chunks in chunks.chunk_by(|left, right| left.key.digest == right.key.digest) {
        let mut file = Vec::new();
        chunks.iter().try_for_each(|chunk| decode_chunk(chunk, &mut file))?;
        let mut is_listed = create_matcher(&payments);
        file.retain(|payment| !is_listed(payment));
        drop(is_listed);
        if payments.is_empty() {
            payments = file;
        } else {
            payments.extend(file);
            payments.par_sort_unstable();
        }
    }
    Ok(payments)
}

/// Returns the size of the intersection of two ascending multisets.
pub fn count_matches(left: &[Payment], right: &[Payment]) -> usize {
    let (shorter, longer) = if left.len() <= right.len() { (left, right) } else { (right, left) };
    let mut is_listed = create_matcher(longer);
    shorter.iter().filter(|payment| is_listed(payment)).count()
}

/// Returns a predicate for ascending arguments, which matches each of `payments` at most once.
fn create_matcher(mut payments: &[Payment]) -> impl FnMut(&Payment) -> bool {
    move |payment| {
        // A galloping search suits lists of both equal and very different lengths.
        let mut end = 1;
        while end < payments.len() && payments[end - 1] < *payment {
            end *= 2;
        }
        let index = payments[..end.min(payments.len())].partition_point(|other| other < payment);
        let is_match = payments.get(index) == Some(payment);
        payments = &payments[index + usize::from(is_match)..];
        is_match
    }
}

fn decode_chunk(chunk: &RowChunk, payments: &mut Vec<Payment>) -> Result<(), ClientError> {
    let (mut input, mut payee) = (&chunk.rows[..], 0_u64);
    while !input.is_empty() {
        let (distance, amount): (u64, Amount) = take_value(&mut input).map_err(|error| {
            ClientError::Protocol(format!("the rows of batch {:?}: {error}", chunk.key.batch_name))
        })?;
        payee = payee.wrapping_add(distance);
        payments.push((payee, amount));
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
        ) {
            let count = |list: &[Payment], payment| list.iter().filter(|it| *it == payment).count();
            let (mut union, mut match_count) = (Vec::new(), 0);
            for payment in BTreeSet::from_iter(left.iter().chain(&right)) {
                let counts = (count(&left, payment), count(&right, payment));
                union.extend(std::iter::repeat_n(*payment, counts.0.max(counts.1)));
                match_count += counts.0.min(counts.1);
            }
            prop_assert_eq!(decode_batch(&create_chunks(&[&left, &right])), Ok(union));
            prop_assert_eq!(count_matches(&left, &right), match_count);
        }
    }

    #[test]
    fn a_file_of_several_chunks_round_trips() {
        let payments = Vec::from_iter((0..40_000).map(|index| (index << 48, u64::MAX - index)));
        assert_eq!(decode_batch(&create_chunks(&[&payments])), Ok(payments));
    }
}
