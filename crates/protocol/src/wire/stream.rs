//! Decodes a sequence of chunks, without holding more than one of them.

use bumpalo::Bump;
use bytes::{Buf, Bytes};
use postcard::Error::DeserializeUnexpectedEnd;
use postcard::de_flavors::Flavor;
use serde::Deserialize;

use super::{DecodeError, Input};

/// An [`Input`] that drops each chunk once it is decoded.
#[derive(Default)]
pub struct StreamInput<'a> {
    /// Absent only while a deserializer owns it.
    source: Option<Source<'a>>,
}

struct Source<'a> {
    chunk: Bytes,
    later_chunks: &'a mut dyn Iterator<Item = Bytes>,
    /// Includes `chunk`.
    remaining_bytes: usize,
    /// Holds the last slice that a deserializer has copied from.
    scratch: Vec<u8>,
    /// Holds the slices that values may borrow. An owned string or buffer takes none of it.
    arena: &'a Bump,
}

/// Calls `decode` with the first `length` bytes of `chunks`.
pub fn decode_stream<T>(
    mut chunks: impl Iterator<Item = Bytes>,
    length: usize,
    decode: impl FnOnce(&mut StreamInput) -> T,
) -> T {
    let source = Source {
        chunk: Bytes::new(),
        later_chunks: &mut chunks,
        remaining_bytes: length,
        scratch: Vec::new(),
        arena: &Bump::new(),
    };
    decode(&mut StreamInput { source: Some(source) })
}

/// Like [`decode_stream`], for bytes that are in memory.
pub fn decode_slice<T>(bytes: &[u8], decode: impl FnOnce(&mut StreamInput) -> T) -> T {
    decode_stream(bytes.chunks(1 << 20).map(Bytes::copy_from_slice), bytes.len(), decode)
}

impl<'a> StreamInput<'a> {
    pub fn get_remaining_bytes(&self) -> usize {
        self.source.as_ref().map_or(0, |source| source.remaining_bytes)
    }

    pub fn peek_byte(&mut self) -> Option<u8> {
        let source = self.source.as_mut()?;
        source.fill_chunk().ok().map(|()| source.chunk[0])
    }

    pub fn take_slice(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        let source = self.source.as_mut().expect("no deserializer is running");
        source.try_take_n(length).map_err(|error| DecodeError(error.to_string()))
    }
}

impl<'a> Input<'a> for StreamInput<'a> {
    fn take_value<T: Deserialize<'a>>(&mut self) -> postcard::Result<T> {
        let source = self.source.take().expect("no deserializer is running");
        let mut deserializer = postcard::Deserializer::from_flavor(source);
        let result = T::deserialize(&mut deserializer);
        self.source = Some(deserializer.finalize()?);
        result
    }
}

impl Source<'_> {
    /// Fails unless a byte can be read.
    #[inline]
    fn fill_chunk(&mut self) -> postcard::Result<()> {
        self.check_length(1)?;
        while self.chunk.is_empty() {
            self.chunk = self.later_chunks.next().ok_or(DeserializeUnexpectedEnd)?;
        }
        Ok(())
    }

    #[inline]
    fn check_length(&self, length: usize) -> postcard::Result<()> {
        if length <= self.remaining_bytes { Ok(()) } else { Err(DeserializeUnexpectedEnd) }
    }

    fn read_exact(&mut self, mut output: &mut [u8]) -> postcard::Result<()> {
        while !output.is_empty() {
            self.fill_chunk()?;
            let (head, tail) = output.split_at_mut(output.len().min(self.chunk.len()));
            self.chunk.copy_to_slice(head);
            self.remaining_bytes -= head.len();
            output = tail;
        }
        Ok(())
    }
}

impl<'a> Flavor<'a> for Source<'a> {
    type Remainder = Self;
    type Source = ();

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        self.fill_chunk()?;
        self.remaining_bytes -= 1;
        Ok(self.chunk.get_u8())
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.remaining_bytes)
    }

    fn try_take_n(&mut self, length: usize) -> postcard::Result<&'a [u8]> {
        self.check_length(length)?;
        let slice = self.arena.alloc_slice_fill_copy(length, 0);
        self.read_exact(slice)?;
        Ok(slice)
    }

    fn try_take_n_temp<'b>(&'b mut self, length: usize) -> postcard::Result<&'b [u8]>
    where
        'a: 'b,
    {
        self.check_length(length)?;
        let mut scratch = std::mem::take(&mut self.scratch);
        scratch.resize(length, 0);
        self.read_exact(&mut scratch)?;
        self.scratch = scratch;
        Ok(&self.scratch)
    }

    fn finalize(self) -> postcard::Result<Self> {
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{encode_value, take_value};

    type Value<'a> = (u64, &'a str, Bytes, uuid::Uuid, Vec<String>);

    #[test]
    fn a_value_is_decoded_from_chunks_of_any_length_unless_they_end_early() {
        let value: Value =
            (u64::MAX, "borrowed", vec![3; 40].into(), uuid::Uuid::max(), vec!["owned".into()]);
        let mut encoded = Vec::new();
        encode_value(&value, &mut encoded);
        let is_decoded = |bytes: &[u8], chunk_bytes, length| {
            decode_stream(bytes.chunks(chunk_bytes).map(Bytes::copy_from_slice), length, |input| {
                take_value::<Value>(input).is_ok_and(|actual| actual == value)
                    && input.peek_byte().is_none()
            })
        };
        for length in 1..encoded.len() {
            assert!(is_decoded(&encoded, length, encoded.len()), "chunks of {length} bytes");
            assert!(!is_decoded(&encoded[..length], 7, encoded.len()), "{length} bytes arrive");
            assert!(!is_decoded(&encoded, 7, length), "{length} bytes are declared");
        }
    }
}
