//! Unpacks a group of eight values with a few AVX-512 instructions, whatever the width.
//!
//! It takes half the time of the portable code (journal/cpu-per-transfer.md).

use std::arch::x86_64::*;
use std::array;

use zerocopy::transmute;

use super::frame::Frame;
use super::packing::Group;

const WORD_BITS: usize = u64::BITS as usize;

type VectorBytes = [u8; size_of::<Group>()];

/// Proves that the CPU has AVX-512F.
#[derive(Clone, Copy)]
pub struct Avx512(());

#[expect(unsafe_code, reason = "calling a function with a target feature has no safe form")]
impl Avx512 {
    #[inline]
    pub fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx512f").then_some(Self(()))
    }

    /// The width of `frame` must not be zero.
    pub fn unpack_groups(self, frame: Frame, bytes: &[u8], groups: &mut [Group]) {
        // SAFETY: The function is safe on a CPU with AVX-512F, which `self` proves.
        unsafe { unpack_groups(frame, bytes, groups) }
    }
}

/// Each offset spans at most two words. A shift by 64 yields zero.
#[target_feature(enable = "avx512f")]
fn unpack_groups(frame: Frame, bytes: &[u8], groups: &mut [Group]) {
    let width = frame.width;
    let low_words = create_vector(|index| index * width / WORD_BITS);
    let low_shifts = create_vector(|index| index * width % WORD_BITS);
    let high_words = _mm512_add_epi64(low_words, _mm512_set1_epi64(1));
    let high_shifts = _mm512_sub_epi64(_mm512_set1_epi64(WORD_BITS as i64), low_shifts);
    let mask = _mm512_set1_epi64((u64::MAX >> (WORD_BITS - width)).cast_signed());
    for (number, group) in groups.iter_mut().enumerate() {
        let rest = bytes.get(number * width..).unwrap_or_default();
        let words: __m512i = match rest.first_chunk::<{ size_of::<Group>() }>() {
            Some(chunk) => transmute!(*chunk),
            None => transmute!(pad_bytes(rest)),
        };
        let low = _mm512_srlv_epi64(_mm512_permutexvar_epi64(low_words, words), low_shifts);
        let high = _mm512_sllv_epi64(_mm512_permutexvar_epi64(high_words, words), high_shifts);
        let offsets: Group = transmute!(_mm512_and_si512(_mm512_or_si512(low, high), mask));
        *group = offsets.map(|offset| frame.get_value(offset));
    }
}

#[inline(always)]
fn create_vector(get_lane: impl Fn(usize) -> usize) -> __m512i {
    let lanes: Group = array::from_fn(|index| get_lane(index) as u64);
    transmute!(lanes)
}

#[cold]
fn pad_bytes(bytes: &[u8]) -> VectorBytes {
    let mut padded = [0; _];
    padded[..bytes.len()].copy_from_slice(bytes);
    padded
}
