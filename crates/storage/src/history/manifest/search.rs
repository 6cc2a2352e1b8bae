//! Finds segments in the manifest's tree, with one batch of reads per level.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bursa_protocol::AccountId;

use super::{Child, Node, NodeInfo};
use crate::StorageError;
use crate::history::key::IdRange;
use crate::history::segment::IndexKind;
use crate::history::{HistoryView, SegmentInfo};

/// The most nodes that are read at once, and the most segments in a batch.
const BATCH_LENGTH_MAX: usize = 64;

/// Yields the archived segments that match, oldest first. It reads only as far as it is advanced.
pub struct TreeSearch<'a, F> {
    view: &'a HistoryView,
    numbers: Range<u64>,
    pending: VecDeque<Child>,
    is_match: F,
    account: Option<AccountId>,
    is_reversed: bool,
    /// The most nodes that the next batch reads at once.
    window_length: usize,
}

impl HistoryView {
    /// Returns the description of segment `number`, which must be below the segment count.
    pub fn get_segment(&self, number: u64) -> Result<SegmentInfo, StorageError> {
        match self.segments.find_resident(number) {
            Some(segment) => Ok(segment.clone()),
            None => match self.get_path(number)?.pop() {
                Some(Child::Segment(segment, _)) => Ok(segment),
                _ => panic!("segment {number} of shard {} is not written", self.shard),
            },
        }
    }

    /// Returns the segments among `numbers` whose range of ids of `kind` matches. `is_match` must
    /// also hold for every superset of a range that it holds for.
    pub fn find_segments(
        &self,
        numbers: Range<u64>,
        kind: IndexKind,
        is_match: impl Fn(IdRange) -> bool,
    ) -> Result<Vec<SegmentInfo>, StorageError> {
        let folded = numbers.start..numbers.end.min(self.segments.get_first_resident());
        let mut search = self.search_tree(folded, None, |child| is_match(child.get_id_range(kind)));
        let mut segments = Vec::new();
        while let Some(batch) = search.read_batch()? {
            segments.extend(batch);
        }
        let resident = self.get_resident_segments().filter(|segment| {
            numbers.contains(&segment.get_number()) && is_match(segment.get_index(kind).id_range)
        });
        segments.extend(resident.cloned());
        Ok(segments)
    }

    /// Searches the subtrees that match and, if `account` is given, changed its balance.
    pub(in crate::history) fn search_tree<F: Fn(&Child) -> bool>(
        &self,
        numbers: Range<u64>,
        account: Option<AccountId>,
        is_match: F,
    ) -> TreeSearch<'_, F> {
        let mut search = TreeSearch {
            view: self,
            numbers,
            pending: VecDeque::new(),
            is_match,
            account,
            is_reversed: false,
            window_length: BATCH_LENGTH_MAX,
        };
        let children = self.segments.get_top_level();
        search.pending = children.filter(|child| search.is_candidate(child)).collect();
        search
    }

    /// Returns the nodes above the archived segment `number`, from the root down, and then the
    /// segment. Returns nothing if it is not archived.
    pub(in crate::history) fn get_path(&self, number: u64) -> Result<Vec<Child>, StorageError> {
        self.get_path_with(number, |_, damage| Err(damage))
    }

    /// Like [`Self::get_path`], but passes a node whose header is damaged to `repair_node`.
    pub(in crate::history) fn get_path_with(
        &self,
        number: u64,
        mut repair_node: impl FnMut(&Child, StorageError) -> Result<(), StorageError>,
    ) -> Result<Vec<Child>, StorageError> {
        let top =
            self.segments.get_top_level().find(|child| child.get_segments().contains(&number));
        let mut path = Vec::from_iter(top);
        while let Some(parent @ Child::Node(info)) = path.last() {
            let nodes = match self.load_nodes(&[info]) {
                Err(damage) if damage.is_object_damage() => {
                    repair_node(parent, damage)?;
                    self.load_nodes(&[info])
                }
                result => result,
            };
            let node = nodes?.remove(0);
            let child = node.children.iter().find(|child| child.get_segments().contains(&number));
            path.push(child.expect("the children cover their parent").clone());
        }
        Ok(path)
    }

    pub(in crate::history) fn load_nodes(
        &self,
        infos: &[&NodeInfo],
    ) -> Result<Vec<Arc<Node>>, StorageError> {
        self.get_archive()?.load_nodes(infos, self.layout)
    }
}

impl<F: Fn(&Child) -> bool> TreeSearch<'_, F> {
    /// Makes a search that has not been advanced yield the newest segments first. Its reader often
    /// needs only those, so it starts with one node per level.
    pub fn reverse_order(mut self) -> Self {
        self.pending.make_contiguous().reverse();
        Self { is_reversed: true, window_length: 1, ..self }
    }

    /// Returns the next matching segments, or `None` at the end.
    pub fn read_batch(&mut self) -> Result<Option<Vec<SegmentInfo>>, StorageError> {
        while let Some(Child::Node(_)) = self.pending.front() {
            self.expand_nodes()?;
        }
        self.window_length = BATCH_LENGTH_MAX.min(4 * self.window_length);
        let mut batch = Vec::new();
        while batch.len() < BATCH_LENGTH_MAX
            && let Some(Child::Segment(segment, _)) =
                self.pending.pop_front_if(|child| child.as_node().is_none())
        {
            batch.push(segment);
        }
        Ok(Some(batch).filter(|batch| !batch.is_empty()))
    }

    fn is_candidate(&self, child: &Child) -> bool {
        let Range { start, end } = child.get_segments();
        start.max(self.numbers.start) < end.min(self.numbers.end) && (self.is_match)(child)
    }

    /// Replaces the nodes near the front with those of their children that are candidates.
    fn expand_nodes(&mut self) -> Result<(), StorageError> {
        let length = self.pending.len().min(self.window_length);
        let window: Vec<Child> = self.pending.drain(..length).collect();
        let infos: Vec<&NodeInfo> = window.iter().filter_map(Child::as_node).collect();
        let nodes = self.view.load_nodes(&infos)?;
        let masks = self.read_child_masks(&infos, &nodes)?;
        let mut nodes = nodes.iter().zip(masks).rev();
        for item in window.iter().rev() {
            if item.as_node().is_none() {
                self.pending.push_front(item.clone());
                continue;
            }
            let (node, mask) = nodes.next().expect("each node was loaded");
            let mut children: Vec<_> = node.children.iter().enumerate().collect();
            if !self.is_reversed {
                children.reverse();
            }
            for (index, child) in children {
                if mask >> index & 1 == 1 && self.is_candidate(child) {
                    self.pending.push_front(child.clone());
                }
            }
        }
        Ok(())
    }

    /// Returns for each node a bit per child that may have the account.
    fn read_child_masks(
        &self,
        infos: &[&NodeInfo],
        nodes: &[Arc<Node>],
    ) -> Result<Vec<u16>, StorageError> {
        let Some(account) = self.account else { return Ok(vec![u16::MAX; nodes.len()]) };
        let pages: Vec<_> = (nodes.iter().enumerate())
            .filter_map(|(index, node)| {
                let page = node.account_index.find_page(account)?;
                Some((index, infos[index].get_object_name(), page))
            })
            .collect();
        let ranges: Vec<_> =
            pages.iter().map(|(_, name, page)| (name.as_str(), page.extent.clone())).collect();
        let contents = self.view.get_archive()?.read_ranges(&ranges)?;
        let mut masks = Vec::from_iter(nodes.iter().map(|node| node.unindexed_children));
        for ((index, name, page), bytes) in pages.iter().zip(contents) {
            let mut entries =
                page.decode(&bytes).map_err(|error| StorageError::damaged_object(name, error))?;
            masks[*index] |= entries.find(|entry| entry.0 == account).map_or(0, |entry| entry.1);
        }
        Ok(masks)
    }
}
