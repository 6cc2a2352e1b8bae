//! Derives a damaged node of the manifest from its children.
//!
//! Without the node's header, the children are found by listing the store, where other histories of
//! the shard may have objects with the same numbers. The node's digest tells which choice is right.

use std::cell::OnceCell;
use std::ops::Range;

use bytes::Bytes;

use super::objects::HistoryObject;
use super::parse_object_name;
use crate::history::HistoryView;
use crate::history::manifest::{Child, FAN_OUT, Node, NodeInfo};
use crate::history::segment::{IndexKind, Segment};
use crate::{ObjectDigest, StorageError, get_object, list_objects, put_object};

struct ChildFinder<'a> {
    view: &'a HistoryView,
    /// All of the shard's segments in the store, since a listing cannot select one number.
    segment_names: OnceCell<Vec<String>>,
}

impl HistoryView {
    /// Returns the contents of the node's object, or `None` if a child is damaged too.
    pub(super) fn rebuild_node(&self, info: &NodeInfo) -> Result<Option<Bytes>, StorageError> {
        // Each scrub and backup would read the node's remaining segments.
        if self.segments.is_lost(&info.segments) {
            return Ok(None);
        }
        let (selections, masks) = match skip_damage(self.load_nodes(&[info]))? {
            Some(nodes) => (vec![nodes[0].children.clone()], vec![nodes[0].unindexed_children]),
            None => {
                let finder = ChildFinder { view: self, segment_names: OnceCell::new() };
                // A child that was damaged when the node was built may have been repaired since.
                let masks = [0].into_iter().chain((0..FAN_OUT).map(|index| 1 << index));
                (finder.find_selections(&info.segments)?, masks.collect())
            }
        };
        for children in selections {
            let (accounts, unindexed_children) = self.collect_accounts(&children)?;
            for mask in &masks {
                let (rebuilt, contents) = Node::encode(
                    self.shard,
                    children.clone(),
                    &accounts,
                    unindexed_children | mask,
                );
                if rebuilt == *info {
                    return Ok(Some(contents.into()));
                }
            }
        }
        Ok(None)
    }
}

impl ChildFinder<'_> {
    /// Returns the likely lists of children of the node over `segments`. One history mostly follows
    /// another in time, so each list takes the candidates of one rank, from the newest or the oldest.
    fn find_selections(&self, segments: &Range<u64>) -> Result<Vec<Vec<Child>>, StorageError> {
        let child_length = (segments.end - segments.start) / FAN_OUT as u64;
        let mut positions = Vec::new();
        for start in segments.clone().step_by(child_length as usize) {
            let mut candidates = match child_length {
                1 => self.find_segments(start)?,
                _ => self.find_nodes(&(start..start + child_length))?,
            };
            if candidates.is_empty() {
                return Ok(Vec::new());
            }
            candidates.sort_by_key(|&(_, unix_ms)| unix_ms);
            positions.push(candidates);
        }
        let rank_count = positions.iter().map(Vec::len).max().unwrap_or_default();
        let mut choices: Vec<Vec<usize>> = Vec::new();
        for rank in 0..rank_count {
            choices.push(positions.iter().map(|it| it.len().saturating_sub(rank + 1)).collect());
            choices.push(positions.iter().map(|it| rank.min(it.len() - 1)).collect());
        }
        choices.sort_unstable_by(|left, right| right.cmp(left));
        choices.dedup();
        let select_children = |indexes: Vec<usize>| {
            positions.iter().zip(indexes).map(|(it, index)| it[index].0.clone()).collect()
        };
        Ok(choices.into_iter().map(select_children).collect())
    }

    /// Returns the intact candidates for segment `number`, each with its time.
    fn find_segments(&self, number: u64) -> Result<Vec<(Child, u64)>, StorageError> {
        let view = self.view;
        if let Some(segment) = view.segments.find_resident(number) {
            let result = view.read_source_object(&HistoryObject::Unarchived(segment.clone()));
            let create_child =
                |it: Bytes| Child::Segment(segment.clone(), ObjectDigest::compute(&it));
            return Ok(Vec::from_iter(skip_damage(result)?.map(|it| (create_child(it), 0))));
        }
        let store = view.get_archive()?.get_store();
        if let Some((segment, payload)) = view.encode_unwritten_segment(number) {
            // The node's account index is built from the file or the object.
            let digest = put_object(store, &segment.get_directory(), payload)?;
            return Ok(vec![(Child::Segment(segment, digest), 0)]);
        }
        let names = match self.segment_names.get() {
            Some(names) => names,
            None => {
                let names = list_objects(store, &format!("segments/{:04}", view.shard))?;
                self.segment_names.get_or_init(|| names)
            }
        };
        let mut candidates = Vec::new();
        for name in names.iter().filter(|name| parse_object_name(name) == Some(number)) {
            if let Some(payload) = skip_damage(get_object(store, name))?
                && let Some((segment, unix_ms)) =
                    Segment::recover_info((view.shard, number), view.layout, &payload)
            {
                candidates
                    .push((Child::Segment(segment, ObjectDigest::compute(&payload)), unix_ms));
            }
        }
        Ok(candidates)
    }

    /// Returns the candidates for the node over `segments`, each with the time of its last id. If
    /// the store has none, uploads them.
    fn find_nodes(&self, segments: &Range<u64>) -> Result<Vec<(Child, u64)>, StorageError> {
        let (view, mut infos) = (self.view, Vec::new());
        let store = view.get_archive()?.get_store();
        for name in list_objects(store, &NodeInfo::format_directory(view.shard, segments))? {
            let contents = skip_damage(get_object(store, &name))?;
            infos.extend(contents.and_then(|contents| Node::recover_info(view.shard, &contents)));
        }
        if infos.is_empty() {
            for children in self.find_selections(segments)? {
                infos.push(view.upload_node(children)?);
            }
        }
        let add_time = |child: Child| {
            let unix_ms = child.get_id_range(IndexKind::OrderedIds).get_last_ms();
            (child, unix_ms.unwrap_or_default())
        };
        Ok(infos.into_iter().map(Child::Node).map(add_time).collect())
    }
}

pub(super) fn skip_damage<T>(result: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
    match result {
        Err(error) if error.is_damage() || error.is_object_damage() => Ok(None),
        result => result.map(Some),
    }
}
