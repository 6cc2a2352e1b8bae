//! A page of a run: one disk block, with a header and a column of sorted entries.

use bursa_protocol::columns::{Column, ColumnWriter};
use zerocopy::little_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use crate::BLOCK_BYTES;
use crate::checksum::compute_checksum;

const CHECKSUM_BYTES: usize = size_of::<u32>();

/// The most that a column takes besides its values.
const FRAME_BYTES_MAX: usize = 13;

const VALUE_BITS: usize =
    8 * (BLOCK_BYTES - CHECKSUM_BYTES - size_of::<Header>() - FRAME_BYTES_MAX);

/// Leaves three standard deviations free, so that about one page in 1,000 overflows.
const LOAD_PERCENT: u64 = 90;

/// Follows the checksum.
#[derive(FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct Header {
    length: U16,
    is_continued: u8,
}

pub struct Page<'a> {
    pub entries: Column<'a>,
    pub length: usize,
    /// The next page has entries whose home is this page or an earlier one.
    pub is_continued: bool,
}

impl<'a> Page<'a> {
    /// Returns `None` unless `bytes` are the intact page `number` of the run that has `salt`.
    pub fn decode(bytes: &'a [u8], salt: u32, number: u64) -> Option<Self> {
        let (checksum, body) = bytes.split_first_chunk()?;
        if *checksum != compute_page_checksum(body, salt, number) {
            return None;
        }
        let (header, mut column) = Header::read_from_prefix(body).ok()?;
        let length = header.length.get().into();
        let entries = Column::take(&mut column, length).ok()?;
        Some(Self { entries, length, is_continued: header.is_continued != 0 })
    }

    /// Whether the entries that are at least `entry` start in a later page.
    pub fn is_before(&self, entry: u64) -> bool {
        self.is_continued && self.get_entries_from(entry).next().is_none()
    }

    /// Returns the entries that are at least `entry`.
    pub fn get_entries_from(&self, entry: u64) -> impl Iterator<Item = u64> {
        let (mut start, mut end) = (0, self.length);
        while start < end {
            let middle = start.midpoint(end);
            (start, end) =
                if self.entries.get(middle) < entry { (middle + 1, end) } else { (start, middle) };
        }
        (start..self.length).map(|index| self.entries.get(index))
    }
}

/// Appends page `number` with as many of the sorted `entries` as fit, and returns their count.
pub fn encode_page(entries: &[u64], salt: u32, number: u64, writer: &mut ColumnWriter) -> usize {
    let fits = |length: usize| {
        let width = u64::BITS - (entries[length - 1] - entries[0]).leading_zeros();
        length * width as usize <= VALUE_BITS
    };
    let length = (1..=entries.len().min(VALUE_BITS)).rfind(|&length| fits(length)).unwrap_or(0);
    let header =
        Header { length: (length as u16).into(), is_continued: (length < entries.len()).into() };

    let start = writer.output.len();
    writer.output.extend([0; CHECKSUM_BYTES].iter().chain(header.as_bytes()));
    writer.write_column(entries[..length].iter().copied());
    assert!(writer.output.len() <= start + BLOCK_BYTES, "{length} entries overflow a page");
    writer.output.resize(start + BLOCK_BYTES, 0);
    let (checksum, body) = writer.output[start..].split_at_mut(CHECKSUM_BYTES);
    checksum.copy_from_slice(&compute_page_checksum(body, salt, number));
    length
}

/// Returns the fewest pages for `entry_count` uniformly distributed entries of `entry_bits`. With
/// more pages, the entries of one page share more leading bits, which it does not store.
pub fn count_pages(entry_count: u64, entry_bits: u32) -> u64 {
    let count_for_width = |width: u32| {
        let page_length = VALUE_BITS as u64 / u64::from(width) * LOAD_PERCENT / 100;
        entry_count.div_ceil(page_length).max(1 << (entry_bits - width))
    };
    (1..=entry_bits).map(count_for_width).min().expect("an entry has bits")
}

fn compute_page_checksum(body: &[u8], salt: u32, number: u64) -> [u8; CHECKSUM_BYTES] {
    (compute_checksum(&[body]) ^ salt ^ number as u32).to_le_bytes()
}
