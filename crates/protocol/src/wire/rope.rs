//! An encoding that shares the large buffers of its value instead of copying them.

use std::collections::HashMap;
use std::ops::Range;

use bytes::Bytes;
use postcard::ser_flavors::Flavor;
use serde::Serialize;

use super::Appender;

/// A copy of a shorter buffer takes less memory than a reference to it.
const SHARED_BYTES_MIN: usize = 128;

/// A builder starts another buffer at this length, since one that grows is held twice while it moves.
const PART_BYTES: usize = 1 << 20;

/// A byte string in parts.
#[derive(Clone, Debug, Default)]
pub struct Rope {
    /// Each with the offset of its end.
    parts: Vec<(usize, Bytes)>,
}

#[derive(Default)]
pub struct RopeBuilder {
    /// What precedes `buffer`.
    parts: Vec<Bytes>,
    /// Omits the shared buffers. Callers may only append to it.
    pub buffer: Vec<u8>,
    /// Each with the offset in `buffer` at which it belongs.
    shared: Vec<(usize, Bytes)>,
}

impl Rope {
    pub fn get_length(&self) -> usize {
        self.parts.last().map_or(0, |&(end, _)| end)
    }

    pub fn iter_parts(&self) -> impl Iterator<Item = &[u8]> {
        self.parts.iter().map(|(_, part)| &part[..])
    }

    /// A part that has no other owner is freed as soon as the caller drops it.
    pub fn into_parts(self) -> impl Iterator<Item = Bytes> {
        self.parts.into_iter().map(|(_, part)| part)
    }

    /// Appends the bytes of `range` that exist to `output`.
    pub fn copy_range(&self, range: Range<usize>, output: &mut Vec<u8>) {
        output.reserve(range.end.min(self.get_length()).saturating_sub(range.start));
        let first_index = self.parts.partition_point(|&(end, _)| end <= range.start);
        for (end, part) in &self.parts[first_index..] {
            let start = end - part.len();
            if start >= range.end {
                break;
            }
            let offsets = range.start.saturating_sub(start)..part.len().min(range.end - start);
            output.extend_from_slice(&part[offsets]);
        }
    }

    pub fn append_to(&self, output: &mut Vec<u8>) {
        self.copy_range(0..self.get_length(), output);
    }
}

impl FromIterator<Bytes> for Rope {
    fn from_iter<I: IntoIterator<Item = Bytes>>(parts: I) -> Self {
        let parts = parts.into_iter().scan(0, |end, part| {
            *end += part.len();
            Some((*end, part))
        });
        Self { parts: parts.collect() }
    }
}

impl RopeBuilder {
    /// Appends what [`super::encode_value`] would. `buffers` are fields of `value`, which the rope
    /// then shares.
    pub fn encode_value<'a>(
        &mut self,
        value: &impl Serialize,
        buffers: impl Iterator<Item = &'a Bytes>,
    ) {
        let buffers = buffers.filter(|buffer| buffer.len() >= SHARED_BYTES_MIN);
        let buffers = buffers.map(|buffer| (buffer.as_ptr_range(), buffer)).collect();
        postcard::serialize_with_flavor(value, SharingAppender { builder: self, buffers })
            .expect("writing to a Vec cannot fail");
    }

    pub fn build(mut self) -> Rope {
        self.finish_buffer();
        self.parts.into_iter().collect()
    }

    #[cold]
    fn finish_buffer(&mut self) {
        let buffer = Bytes::from(std::mem::take(&mut self.buffer).into_boxed_slice());
        let (shared, mut start) = (self.shared.drain(..).chain([(buffer.len(), Bytes::new())]), 0);
        self.parts.extend(shared.flat_map(|(offset, shared)| {
            [buffer.slice(std::mem::replace(&mut start, offset)..offset), shared]
        }));
    }
}

struct SharingAppender<'a> {
    builder: &'a mut RopeBuilder,
    /// By address, since serde passes a serializer only the slice of a buffer.
    buffers: HashMap<Range<*const u8>, &'a Bytes>,
}

impl Flavor for SharingAppender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        Appender(&mut self.builder.buffer).try_push(byte)
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if self.builder.buffer.len() >= PART_BYTES {
            self.builder.finish_buffer();
        }
        if bytes.len() >= SHARED_BYTES_MIN
            && let Some(&buffer) = self.buffers.get(&bytes.as_ptr_range())
        {
            self.builder.shared.push((self.builder.buffer.len(), buffer.clone()));
            return Ok(());
        }
        Appender(&mut self.builder.buffer).try_extend(bytes)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::encode_value;

    #[test]
    fn a_large_value_is_encoded_in_short_parts() {
        let value = Vec::from_iter((0..500_000_u64).map(|index| (index << 40, index as u8)));
        let (mut expected, mut actual) = (Vec::new(), Vec::new());
        encode_value(&value, &mut expected);
        let mut builder = RopeBuilder::default();
        builder.encode_value(&value, std::iter::empty());
        let rope = builder.build();
        rope.append_to(&mut actual);
        assert!(actual == expected);
        assert!(rope.iter_parts().all(|part| part.len() < PART_BYTES + 16));
    }

    #[test]
    fn a_rope_has_the_bytes_of_a_plain_encoding_and_shares_the_large_buffers() {
        let buffers = [200, 0, 5, 300].map(|length| Bytes::from(vec![length as u8; length]));
        let value = (7_u64, &buffers, "x".repeat(150));
        let (mut expected, mut builder) = (Vec::new(), RopeBuilder::default());
        encode_value(&value, &mut expected);
        builder.encode_value(&value, buffers.iter());
        let rope = builder.build();

        let is_shared = |buffer: Bytes| rope.iter_parts().any(|it| it.as_ptr() == buffer.as_ptr());
        assert_eq!([0, 2, 3].map(|index| is_shared(buffers[index].clone())), [true, false, true]);
        for start in 0..=expected.len() {
            for length in [0, 1, 100, 1000] {
                let mut actual = Vec::new();
                rope.copy_range(start..start + length, &mut actual);
                assert_eq!(actual, expected[start..expected.len().min(start + length)]);
            }
        }
    }
}
