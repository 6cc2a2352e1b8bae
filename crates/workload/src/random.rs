//! Counter-based random numbers. Seeding costs one hash, so each transfer has its own generator.

const GOLDEN_RATIO: u64 = 0x9E37_79B9_7F4A_7C15;

/// SplitMix64.
pub struct Random(u64);

impl Random {
    pub fn new(key: u64, counter: u64) -> Self {
        Self(hash(key, counter))
    }

    pub fn draw_bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_RATIO);
        mix_bits(self.0)
    }

    /// Uniform in `[0, 1)`.
    pub fn draw_fraction(&mut self) -> f64 {
        (self.draw_bits() >> 11) as f64 / (1_u64 << 53) as f64
    }

    /// Uniform in `0..bound`.
    pub fn draw_below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.draw_bits()) * u128::from(bound)) >> 64) as u64
    }
}

/// Folds `value` into `state`. A bijection in either argument.
pub fn hash(state: u64, value: u64) -> u64 {
    mix_bits(state.wrapping_add(value.wrapping_add(1).wrapping_mul(GOLDEN_RATIO)))
}

fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ (value >> 31)
}
