//! The history segments that a follower is fetching.
//!
//! The leader lists them with their digests. Any replica can then serve the files, and another
//! follower is preferred, because it has the spare capacity that a busy leader lacks.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bursa_protocol::NodeId;
use bursa_storage::{Segment, SegmentInfo};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::request::PartRequest;
use crate::bulk::Priority;
use crate::context::SharedLimits;
use crate::peers::Peers;
use crate::permits::Permit;

pub const LIST_LENGTH_MAX: usize = 256;

/// The segments that one replica fetches or writes at a time.
pub const WINDOW_LENGTH: usize = 6;

/// The list is refreshed this often, to follow the shard's growth.
const LIST_INTERVAL: Duration = Duration::from_millis(300);

/// Bounds the burst after a pause.
const GROWTH_CREDIT_MAX: u64 = 16;

/// The leader's consecutive segments from a requested one on.
#[derive(Serialize, Deserialize)]
pub struct SegmentList {
    pub segments: Vec<Segment>,
    /// The end of what further lists would have.
    pub end: u64,
}

pub struct SegmentDownload {
    /// The segments below it need no fetch.
    next_segment: u64,
    /// The listed segments from `next_segment` on.
    slots: VecDeque<Slot>,
    /// What each file that was written holds, by segment number.
    written: BTreeMap<u64, SegmentInfo>,
    /// Of the last list.
    leader_end: Option<u64>,
    next_list_request: Duration,
    /// How many segments the shard has grown by, which may be fetched without any budget.
    growth_credit: u64,
    /// Followers are not asked until then, after one has not answered.
    follower_retry_at: Duration,
}

struct Slot {
    segment: Segment,
    state: SlotState,
    timeout_count: u32,
    /// A follower had no intact copy.
    needs_leader: bool,
}

enum SlotState {
    Missing,
    Requested(PartRequest),
    Fetched { source: NodeId, copy: Bytes, permit: Permit },
    Writing,
    Written,
}

/// Whom a follower can fetch from.
pub struct Sources {
    pub leader: NodeId,
    pub followers: Vec<NodeId>,
    /// The shard commits nothing until the fetching replica has caught up.
    pub is_urgent: bool,
}

impl SegmentDownload {
    pub fn new(next_segment: u64) -> Self {
        Self {
            next_segment,
            slots: VecDeque::new(),
            written: BTreeMap::new(),
            leader_end: None,
            next_list_request: Duration::ZERO,
            growth_credit: 0,
            follower_retry_at: Duration::ZERO,
        }
    }

    /// Lists the segments again from `next_segment`, and keeps each written one that is listed unchanged.
    pub fn restart(&mut self, next_segment: u64) {
        *self = Self { written: std::mem::take(&mut self.written), ..Self::new(next_segment) };
    }

    pub fn get_next_segment(&self) -> u64 {
        self.next_segment
    }

    pub fn get_leader_end(&self) -> Option<u64> {
        self.leader_end
    }

    /// Forgets the segments below `number`, which are archived.
    pub fn skip_to(&mut self, number: u64) {
        let count = number.saturating_sub(self.next_segment);
        self.slots.drain(..self.slots.len().min(count as usize));
        self.next_segment += count;
        self.remove_written();
    }

    /// Returns the first segment of a list to request, if one is due.
    pub fn poll_list_request(&mut self, now: Duration) -> Option<u64> {
        (now >= self.next_list_request).then(|| {
            self.next_list_request = now + LIST_INTERVAL;
            self.get_listed_end()
        })
    }

    pub fn receive_list(&mut self, SegmentList { segments, end }: SegmentList) {
        let growth = self.leader_end.map_or(0, |previous| end.saturating_sub(previous));
        self.growth_credit = (self.growth_credit + growth).min(GROWTH_CREDIT_MAX);
        self.leader_end = Some(end);
        for segment in segments {
            let number = segment.info.get_number();
            if number == self.get_listed_end() && self.slots.len() < 2 * LIST_LENGTH_MAX {
                let is_written = self.written.get(&number) == Some(&segment.info);
                let state = if is_written { SlotState::Written } else { SlotState::Missing };
                self.slots.push_back(Slot {
                    segment,
                    state,
                    timeout_count: 0,
                    needs_leader: false,
                });
            }
        }
        self.remove_written();
    }

    /// Returns a segment below `end` to request now, and its source.
    pub fn poll_request(
        &mut self,
        end: u64,
        sources: &Sources,
        limits: &SharedLimits,
        now: Duration,
    ) -> Option<(NodeId, u64)> {
        let mut window = (self.next_segment..end).zip(&mut self.slots).take(WINDOW_LENGTH);
        let (number, slot) = window.find(|(_, slot)| matches!(slot.state, SlotState::Missing))?;
        let is_free = sources.is_urgent || self.growth_credit > 0;
        if !is_free && !limits.bulk_budget.is_available(Priority::Normal) {
            return None;
        }
        let permit = limits.segment_fetches.try_acquire()?;
        if is_free {
            self.growth_credit = self.growth_credit.saturating_sub(1);
        } else {
            limits.bulk_budget.charge_bytes(slot.segment.get_payload_bytes());
        }
        let followers = &sources.followers;
        let source = match followers.is_empty() || slot.needs_leader || now < self.follower_retry_at
        {
            true => sources.leader,
            false => followers[number as usize % followers.len()],
        };
        slot.state = SlotState::Requested(PartRequest { source, sent_at: now, permit });
        Some((source, number))
    }

    /// Gives up the requests that have timed out, which frees their permits for other replicas.
    pub fn expire_requests(&mut self, leader: NodeId, peers: &Peers, now: Duration) {
        for slot in self.slots.iter_mut().take(WINDOW_LENGTH) {
            if let SlotState::Requested(request) = &slot.state
                && request.is_expired(slot.timeout_count, peers, now)
            {
                if request.source != leader {
                    self.follower_retry_at = now + (now - request.sent_at);
                }
                slot.timeout_count += 1;
                slot.state = SlotState::Missing;
            }
        }
    }

    /// Also takes the answer to an earlier request for the same segment.
    pub fn receive_copy(&mut self, number: u64, source: NodeId, copy: Bytes) {
        let Some(slot) = self.find_slot(number) else { return };
        slot.state = match std::mem::replace(&mut slot.state, SlotState::Missing) {
            SlotState::Requested(PartRequest { permit, .. }) => {
                SlotState::Fetched { source, copy, permit }
            }
            state => state,
        };
    }

    /// Returns a segment to write, with its copy and the source of that.
    pub fn take_copy(&mut self) -> Option<(Segment, Bytes, NodeId)> {
        let mut window = self.slots.iter_mut().take(WINDOW_LENGTH);
        let slot = window.find(|slot| matches!(slot.state, SlotState::Fetched { .. }))?;
        match std::mem::replace(&mut slot.state, SlotState::Writing) {
            SlotState::Fetched { source, copy, permit } => {
                drop(permit);
                self.written.remove(&slot.segment.info.get_number());
                Some((slot.segment.clone(), copy, source))
            }
            _ => unreachable!("the slot was found by its state"),
        }
    }

    /// Unless `is_written`, the segment is fetched again, from the leader.
    pub fn complete_write(&mut self, segment: &Segment, is_written: bool) {
        if is_written {
            self.written.insert(segment.info.get_number(), segment.info.clone());
        }
        let slot = self.find_slot(segment.info.get_number());
        if let Some(slot) = slot.filter(|slot| slot.segment.info == segment.info) {
            slot.state = if is_written { SlotState::Written } else { SlotState::Missing };
            slot.needs_leader = true;
        }
        self.remove_written();
    }

    fn remove_written(&mut self) {
        while self.slots.pop_front_if(|slot| matches!(slot.state, SlotState::Written)).is_some() {
            self.next_segment += 1;
            if self.slots.len() == LIST_LENGTH_MAX / 2 {
                self.next_list_request = Duration::ZERO;
            }
        }
    }

    fn get_listed_end(&self) -> u64 {
        self.next_segment + self.slots.len() as u64
    }

    fn find_slot(&mut self, number: u64) -> Option<&mut Slot> {
        self.slots.get_mut(number.checked_sub(self.next_segment)? as usize)
    }
}
