//! Finds an account's events: in the statement index as far as it has them, and otherwise through
//! the account indexes of the segments and of the archive's tree.

use std::cell::Cell;
use std::ops::Range;

use bursa_protocol::{AccountId, Event, StatementOrder, TransferId};

use super::HistoryView;
use super::query::{Limit, Query, WINDOW_LENGTH_MAX, WINDOW_LENGTH_MIN};
use crate::StorageError;
use crate::history::SegmentInfo;
use crate::history::key::hash_account;
use crate::history::segment::{IndexKind, search_indexes};
use crate::history::selector::Selector;
use crate::history::statements::{Group, RunPrefix, split_rows};

/// A page that needs the archive ends after about this many blocks. Each window of blocks costs up to
/// four round trips, and a page must be answered within one request's timeout.
const ARCHIVE_PAGE_BLOCK_COUNT: usize = 2 * WINDOW_LENGTH_MAX;

/// A page whose limit is at most the API's default never ends early.
const FULL_PAGE_LENGTH_MAX: usize = 1000;

thread_local! {
    /// Stays in the CPU cache, and need not be zeroed for each read.
    static PAGE_BUFFER: Cell<Vec<u8>> = Cell::default();
}

struct AccountQuery<'a> {
    account: AccountId,
    query: Query<'a>,
    /// Whether a batch of segments has been too few for the query.
    has_searched_batch: bool,
}

/// A range of a history that is searched in one way.
enum Part<'a> {
    Unindexed(Range<u64>),
    Run(&'a RunPrefix),
    /// The segment with this number.
    Memory(u64),
    OpenBlock,
}

impl HistoryView {
    /// Returns the first `limit` events among `indexes` that changed the balance of
    /// `account`. For the shard's fee account, these include the debits that paid a fee.
    pub fn get_account_events(
        &self,
        account: AccountId,
        indexes: Range<u64>,
        limit: usize,
    ) -> Result<Vec<Event>, StorageError> {
        let limit = Limit::from_event_count(limit);
        Ok(self.search_account(account, indexes, StatementOrder::OldestFirst, limit)?.0)
    }

    /// Like [`Self::get_account_events`], but returns the last `limit` events among `indexes`.
    /// They are oldest first too.
    pub fn get_last_account_events(
        &self,
        account: AccountId,
        indexes: Range<u64>,
        limit: usize,
    ) -> Result<Vec<Event>, StorageError> {
        let limit = Limit::from_event_count(limit);
        Ok(self.search_account(account, indexes, StatementOrder::NewestFirst, limit)?.0)
    }

    /// Like [`Self::get_account_events`], but may return fewer events if it reads the archive. Also
    /// returns whether `indexes` may have further ones.
    pub fn get_account_page(
        &self,
        account: AccountId,
        indexes: Range<u64>,
        limit: usize,
    ) -> Result<(Vec<Event>, bool), StorageError> {
        let limit = self.create_page_limit(limit);
        self.search_account(account, indexes, StatementOrder::OldestFirst, limit)
    }

    /// Like [`Self::get_account_page`], but returns the last events among `indexes`.
    pub fn get_last_account_page(
        &self,
        account: AccountId,
        indexes: Range<u64>,
        limit: usize,
    ) -> Result<(Vec<Event>, bool), StorageError> {
        let limit = self.create_page_limit(limit);
        self.search_account(account, indexes, StatementOrder::NewestFirst, limit)
    }

    /// Returns a debit of the transfer `id` of `payer`, if a run has it among the payer's rows.
    pub(in crate::history) fn find_indexed_debit(
        &self,
        payer: AccountId,
        id: TransferId,
    ) -> Option<Event> {
        let mut buffer = PAGE_BUFFER.take();
        let debit = self.statement_index.chain.iter().find_map(|prefix| {
            let group = prefix.run.find_group(&*self.disk, payer, &mut buffer).ok()??;
            let end_index = self.layout.get_first_index(prefix.end_segment, 0);
            let rows = split_rows(group.rows).filter(|row| row.has_id(id));
            rows.map(|row| row.decode(payer)).find(|Event { index, record, .. }| {
                *index < end_index && record.kind.debits_payer() && record.from == payer
            })
        });
        PAGE_BUFFER.set(buffer);
        debit
    }

    fn create_page_limit(&self, event_count: usize) -> Limit {
        match self.archive {
            Some(_) if event_count > FULL_PAGE_LENGTH_MAX => {
                Limit { event_count, remaining_block_count: ARCHIVE_PAGE_BLOCK_COUNT }
            }
            _ => Limit::from_event_count(event_count),
        }
    }

    fn search_account(
        &self,
        account: AccountId,
        indexes: Range<u64>,
        order: StatementOrder,
        limit: Limit,
    ) -> Result<(Vec<Event>, bool), StorageError> {
        let selector = Selector::Account { account, shard: self.shard };
        let query = Query::new(self, selector, indexes, order, limit);
        let mut search = AccountQuery { account, query, has_searched_batch: false };
        for part in search.query.order_items(self.list_parts()) {
            if search.query.is_complete() {
                break;
            }
            search.search_part(part)?;
        }
        Ok(search.query.finish())
    }

    /// Returns the parts, oldest first.
    fn list_parts(&self) -> impl DoubleEndedIterator<Item = Part<'_>> {
        let index = &self.statement_index;
        let indexed = index.get_indexed_segments().unwrap_or_default();
        let first_retained = self.get_segment_count() - index.retained.len() as u64;
        let memory = first_retained..self.get_segment_count() + self.unwritten.len() as u64;
        ([Part::Unindexed(0..indexed.start)].into_iter())
            .chain(index.chain.iter().map(Part::Run))
            .chain([Part::Unindexed(indexed.end..first_retained)])
            .chain(memory.map(Part::Memory))
            .chain([Part::OpenBlock])
    }
}

impl AccountQuery<'_> {
    fn search_part(&mut self, part: Part) -> Result<(), StorageError> {
        let view = self.query.view;
        let segments = match &part {
            Part::Unindexed(segments) => segments.clone(),
            Part::Run(prefix) => prefix.get_segments(),
            &Part::Memory(number) => number..number + 1,
            Part::OpenBlock => {
                self.query.search_open_block();
                return Ok(());
            }
        };
        let [start, end] =
            [segments.start, segments.end].map(|it| view.layout.get_first_index(it, 0));
        let indexes = self.query.indexes.start.max(start)..self.query.indexes.end.min(end);
        if indexes.is_empty() {
            return Ok(());
        }
        let indexed_end = view.statement_index.get_indexed_segments().map_or(0, |it| it.end);
        if (indexed_end..view.get_segment_count()).contains(&segments.start) {
            view.statement_index.record_miss();
        }
        self.search_among(indexes, |search| match part {
            Part::Run(prefix) => search.search_run(prefix),
            Part::Memory(number) => {
                search.search_memory(number);
                Ok(())
            }
            _ => search.search_stored(&[segments]),
        })
    }

    /// Runs `search` with the query narrowed to `indexes`.
    fn search_among(
        &mut self,
        indexes: Range<u64>,
        search: impl FnOnce(&mut Self) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let all_indexes = std::mem::replace(&mut self.query.indexes, indexes);
        let result = search(self);
        self.query.indexes = all_indexes;
        result
    }

    /// Scans only the blocks that the segment's table lacks.
    fn search_memory(&mut self, number: u64) {
        let (account, query) = (self.account, &mut self.query);
        let (view, index) = (query.view, &query.view.statement_index);
        let position = (number + index.retained.len() as u64 - view.get_segment_count()) as usize;
        let blocks = (index.retained.get(position))
            .unwrap_or_else(|| &view.unwritten[position - index.retained.len()]);
        let Some(table) = index.tables.get(position) else {
            return query.search_sealed_blocks(blocks);
        };
        let contents = table.update(view.shard, blocks);
        let (table, unindexed) = (&contents.table, blocks.get(contents.block_count..));
        if query.is_descending() {
            query.search_sealed_blocks(unindexed.unwrap_or_default());
        }
        if let Some(list) = table.find_list(account) {
            // The open block of this view may be in the table too.
            let end = query.indexes.end.min(view.open_block.get_first_index());
            let count_before = |offsets: &[u32], index| {
                let is_before = |&offset: &u32| table.get_row(offset).get_event_index() < index;
                match offsets {
                    [first, ..] if !is_before(first) => 0,
                    [.., last] if is_before(last) => offsets.len(),
                    _ => offsets.partition_point(is_before),
                }
            };
            let offsets = table.get_row_offsets(list);
            let offsets = &offsets[..count_before(offsets, end)];
            let offsets = &offsets[count_before(offsets, query.indexes.start)..];
            let count = query.get_remaining_count().min(offsets.len());
            let skipped_count = if query.is_descending() { offsets.len() - count } else { 0 };
            let offsets = &offsets[skipped_count..][..count];
            table.prefetch_rows(offsets);
            query.add_events(offsets.iter().map(|&offset| table.get_row(offset).decode(account)));
        }
        drop(contents);
        if !query.is_descending() {
            query.search_sealed_blocks(unindexed.unwrap_or_default());
        }
    }

    /// The segments answer for a run that cannot be read.
    fn search_run(&mut self, prefix: &RunPrefix) -> Result<(), StorageError> {
        let mut buffer = PAGE_BUFFER.take();
        let result = match prefix.run.find_group(&*self.query.view.disk, self.account, &mut buffer)
        {
            Ok(None) => Ok(()),
            Ok(Some(group)) => self.search_group(group),
            Err(_) => self.search_stored(&[prefix.get_segments()]),
        };
        PAGE_BUFFER.set(buffer);
        result
    }

    fn search_group(&mut self, group: Group) -> Result<(), StorageError> {
        let mut rows = Vec::with_capacity(group.rows.len() / 24);
        rows.extend(split_rows(group.rows));
        let Range { start, end } = self.query.indexes;
        let older_indexes = start..rows.last().map_or(end, |row| row.get_event_index().min(end));
        let search_older = |search: &mut Self| {
            if search.query.is_complete() || group.older_segments.is_empty() {
                return Ok(());
            }
            let mut segments = Vec::from_iter(group.decode_older_segments());
            segments.reverse();
            search.search_among(older_indexes.clone(), |search| search.search_stored(&segments))
        };
        if !self.query.is_descending() {
            search_older(self)?;
        }
        let rows = rows.iter().rev().filter(|row| (start..end).contains(&row.get_event_index()));
        self.query.add_events(rows.map(|row| row.decode(group.account)));
        if self.query.is_descending() { search_older(self) } else { Ok(()) }
    }

    /// Searches the written segments in `candidates`, which are oldest first.
    fn search_stored(&mut self, candidates: &[Range<u64>]) -> Result<(), StorageError> {
        let view = self.query.view;
        let Range { start, end } = view.locate_segments(&self.query.indexes);
        let clip = |range: &Range<u64>| range.start.max(start)..range.end.min(end);
        let candidates = Vec::from_iter(candidates.iter().map(clip).filter(|it| !it.is_empty()));
        let Some(first_segment) = candidates.first().map(|range| range.start) else {
            return Ok(());
        };
        let first_resident = view.segments.get_first_resident();
        if self.query.is_descending() {
            // No window has both kinds, so a page of local events does not depend on the archive.
            let first_local = view.segments.get_first_local();
            self.search_resident(&candidates, first_local..end)?;
            self.search_resident(&candidates, first_resident..first_local)?;
            self.search_tree(&candidates, first_segment..first_resident)
        } else if first_segment < first_resident {
            // A query that needs the archive anyway uses the tree for the local segments too.
            let archived_count = view.segments.get_archived_count();
            self.search_tree(&candidates, first_segment..archived_count)?;
            self.search_resident(&candidates, archived_count..end)
        } else {
            self.search_resident(&candidates, first_segment..end)
        }
    }

    fn search_resident(
        &mut self,
        candidates: &[Range<u64>],
        numbers: Range<u64>,
    ) -> Result<(), StorageError> {
        let manifest = &self.query.view.segments;
        let clip = |range: &Range<u64>| range.start.max(numbers.start)..range.end.min(numbers.end);
        let find_segment =
            |number| manifest.find_resident(number).expect("the segment is resident");
        let segments = self.query.order_items(candidates.iter().flat_map(clip)).map(find_segment);
        self.search_segments(&Vec::from_iter(segments))
    }

    fn search_tree(
        &mut self,
        candidates: &[Range<u64>],
        numbers: Range<u64>,
    ) -> Result<(), StorageError> {
        let mut search = self.query.view.search_tree(numbers, Some(self.account), |child| {
            let Range { start, end } = child.get_segments();
            let first = candidates.partition_point(|range| range.end <= start);
            candidates.get(first).is_some_and(|range| range.start < end)
        });
        if self.query.is_descending() {
            search = search.reverse_order();
        }
        while !self.query.is_complete()
            && let Some(batch) = search.read_batch()?
        {
            self.search_segments(&Vec::from_iter(&batch))?;
            self.has_searched_batch = true;
        }
        Ok(())
    }

    /// Searches the blocks that each segment lists for the account. `segments` are in the query's
    /// order.
    fn search_segments(&mut self, segments: &[&SegmentInfo]) -> Result<(), StorageError> {
        let (account, view) = (self.account, self.query.view);
        // A round trip to the archive costs more than the reads that a long window may waste, but a
        // reader of the newest events often needs only those.
        let is_long = self.has_searched_batch || !self.query.is_descending();
        let first_window_length = match view.archive.is_some() && is_long {
            true => WINDOW_LENGTH_MAX,
            false => WINDOW_LENGTH_MIN,
        };
        self.query.read_windows(segments, first_window_length, &|query, segments| {
            let readers = segments.iter().map(|segment| view.open_segment(segment));
            let readers: Vec<_> = readers.collect::<Result<_, _>>()?;
            let mut blocks = search_indexes(&readers, |segment, kind| {
                (kind == IndexKind::Accounts).then(|| hash_account(account, segment.number))
            })?;
            blocks.retain(|(reader, block)| {
                let get_first_index =
                    |block| view.layout.get_first_index(reader.info.number, block);
                get_first_index(*block) < query.indexes.end
                    && query.indexes.start < get_first_index(*block + 1)
            });
            let blocks = Vec::from_iter(query.order_items(blocks.into_iter()));
            query.search_stored_blocks(&blocks, first_window_length.max(segments.len()))
        })
    }
}
