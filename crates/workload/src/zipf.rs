//! A Zipf distribution with an offset.
//!
//! The accounts of one shard are every k-th rank of a Zipf distribution over k shards, which is a
//! Zipf distribution with a fractional offset. Library samplers have no such parameter.

use crate::random::Random;

/// Terms of the total weight that are summed; an integral approximates the rest.
const EXACT_TERM_COUNT: u64 = 32;

/// Draws `index` in `0..count` with weight `(index + offset)^-exponent`, by rejection-inversion
/// (Hörmann and Derflinger, 1996).
#[derive(Clone, Debug)]
pub struct Zipf {
    count: u64,
    exponent: f64,
    offset: f64,
    /// Areas from `area_min` to `tail_area_min` select index 0.
    area_min: f64,
    tail_area_min: f64,
    area_max: f64,
    /// A point at most this far below its index is accepted without the exact test.
    squeeze: f64,
}

impl Zipf {
    pub fn new(count: u64, exponent: f64, offset: f64) -> Self {
        let (area_min, tail_area_min, area_max, squeeze) = Default::default();
        let mut zipf = Self { count, exponent, offset, area_min, tail_area_min, area_max, squeeze };
        zipf.tail_area_min = zipf.get_area(0.5);
        zipf.area_min = zipf.tail_area_min - zipf.get_weight(0.0);
        zipf.area_max = zipf.get_area(count as f64 - 0.5);
        zipf.squeeze = 1.0 - zipf.invert_area(zipf.get_area(1.5) - zipf.get_weight(1.0));
        zipf
    }

    pub fn get_count(&self) -> u64 {
        self.count
    }

    pub fn get_total_weight(&self) -> f64 {
        let head_count = self.count.min(EXACT_TERM_COUNT);
        let head: f64 = (0..head_count).map(|index| self.get_weight(index as f64)).sum();
        head + self.area_max - self.get_area(head_count as f64 - 0.5)
    }

    pub fn draw_index(&self, random: &mut Random) -> u64 {
        if self.exponent == 0.0 {
            return random.draw_below(self.count);
        }
        loop {
            let area = self.area_min + random.draw_fraction() * (self.area_max - self.area_min);
            if area <= self.tail_area_min {
                return 0;
            }
            let point = self.invert_area(area);
            let index = ((point + 0.5) as u64).min(self.count - 1);
            let center = index as f64;
            if center - point <= self.squeeze
                || area >= self.get_area(center + 0.5) - self.get_weight(center)
            {
                return index;
            }
        }
    }

    fn get_weight(&self, point: f64) -> f64 {
        (point + self.offset).powf(-self.exponent)
    }

    /// An antiderivative of the weight.
    fn get_area(&self, point: f64) -> f64 {
        match self.get_area_exponent() {
            Some(power) => (point + self.offset).powf(power) / power,
            None => (point + self.offset).ln(),
        }
    }

    fn invert_area(&self, area: f64) -> f64 {
        match self.get_area_exponent() {
            Some(power) => (area * power).powf(power.recip()) - self.offset,
            None => area.exp() - self.offset,
        }
    }

    /// Absent where the antiderivative is a logarithm.
    fn get_area_exponent(&self) -> Option<f64> {
        Some(1.0 - self.exponent).filter(|power| power.abs() > 1e-6)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frequencies_match_the_weights() {
        const DRAW_COUNT: u32 = 400_000;
        for (exponent, offset) in [(0.0, 1.0), (0.9, 1.0), (0.9, 0.02), (1.0, 0.5), (2.5, 1.0)] {
            let zipf = Zipf::new(50, exponent, offset);
            let weights = (0..50).map(|index| (f64::from(index) + offset).powf(-exponent));
            let total_weight: f64 = weights.clone().sum();
            assert!((zipf.get_total_weight() / total_weight - 1.0).abs() < 1e-4);

            let mut counts = [0.0; 50];
            let mut random = Random::new(1, 2);
            (0..DRAW_COUNT).for_each(|_| counts[zipf.draw_index(&mut random) as usize] += 1.0);
            for (count, weight) in counts.into_iter().zip(weights) {
                let expected = f64::from(DRAW_COUNT) * weight / total_weight;
                assert!((count - expected).abs() < 5.0 * expected.sqrt(), "{count} vs {expected}");
            }
        }
    }
}
