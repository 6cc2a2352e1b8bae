//! The snapshot that a follower is fetching: first the segments, and then the state.
//!
//! Only the leader can send the entries after a snapshot. So a follower that has taken long keeps
//! fetching the shard's new segments, and asks for a newer offer when it has nearly all.

use std::time::Duration;

use bursa_protocol::NodeId;
use bursa_protocol::wire::decode_value;
use bursa_storage::Segment;
use bytes::Bytes;

use super::segment_download::{SegmentDownload, Sources, WINDOW_LENGTH};
use super::state_download::StateDownload;
use crate::context::SharedLimits;
use crate::message::Part;
use crate::peers::Peers;
use crate::raft_types::{SnapshotOffer, get_node, get_recovery_epoch};

/// An offer is stale once it is this old, and the shard has grown by more than these segments.
const STALE_AGE: Duration = Duration::from_secs(2);
const STALE_SEGMENT_COUNT: u64 = 2;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

/// After asking this often, the follower takes the offer that it has.
const RENEWAL_COUNT_MAX: u32 = 6;

pub struct SnapshotReceiver {
    pub offer: SnapshotOffer,
    offered_at: Duration,
    /// It outlasts the offer, so each new one is quicker.
    segments: SegmentDownload,
    state: StateDownload,
    renewal_count: u32,
    next_renewal: Duration,
    is_installing: bool,
}

/// A file job that the receiver needs.
pub enum ReceiverJob {
    /// A damaged `copy` is written only if it `is_from_leader`. Otherwise the leader is asked.
    WriteSegment {
        segment: Segment,
        copy: Bytes,
        is_from_leader: bool,
    },
    Install {
        chunks: Vec<Bytes>,
    },
}

impl SnapshotReceiver {
    /// The replica has `segment_count` segments of its own.
    pub fn new(offer: SnapshotOffer, segment_count: u64, now: Duration) -> Self {
        Self {
            segments: SegmentDownload::new(segment_count.max(offer.segments.start)),
            state: StateDownload::new(offer.state_length),
            offer,
            offered_at: now,
            renewal_count: 0,
            next_renewal: now,
            is_installing: false,
        }
    }

    pub fn is_installing(&self) -> bool {
        self.is_installing
    }

    /// Continues with another offer. The replica has `segment_count` segments of its own.
    ///
    /// The leader of another term may have another history, even in the same recovery epoch: a sole
    /// voter's disk may have been rolled back. So the fetched segments are compared with its list.
    pub fn replace_offer(&mut self, offer: SnapshotOffer, segment_count: u64, now: Duration) {
        if offer.term == self.offer.term {
            self.segments.skip_to(offer.segments.start);
        } else {
            self.segments.restart(segment_count.max(offer.segments.start));
        }
        self.state = StateDownload::new(offer.state_length);
        (self.offer, self.offered_at) = (offer, now);
    }

    /// Frees the fetched chunks of the state.
    pub fn discard_state(&mut self) {
        self.state = StateDownload::new(self.offer.state_length);
    }

    /// Returns a part to request now, and from whom. Call it until there is none.
    pub fn poll_request(
        &mut self,
        sources: &Sources,
        limits: &SharedLimits,
        now: Duration,
    ) -> Option<(NodeId, Part)> {
        let (leader, index, recovery_epoch) =
            (self.offer.from, self.offer.last_entry.index, self.get_recovery_epoch());
        let (chased_end, next_segment) =
            (self.get_chased_end(now), self.segments.get_next_segment());
        if self.is_installing {
            return None;
        }
        if chased_end.is_none() && next_segment >= self.offer.segments.end {
            let offset = self.state.poll_request(sources, limits, now)?;
            return Some((sources.leader, Part::State { leader, index, offset }));
        }
        if let Some(first) = self.segments.poll_list_request(now) {
            return Some((sources.leader, Part::SegmentList { first, recovery_epoch }));
        }
        if chased_end.is_some_and(|end| next_segment + WINDOW_LENGTH as u64 >= end)
            && now >= self.next_renewal
        {
            self.next_renewal = now + RENEWAL_INTERVAL;
            self.renewal_count += 1;
            return Some((sources.leader, Part::NewerOffer { leader, index }));
        }
        let end = chased_end.unwrap_or(self.offer.segments.end);
        let (source, number) = self.segments.poll_request(end, sources, limits, now)?;
        Some((source, Part::Segment { number, recovery_epoch }))
    }

    pub fn expire_requests(&mut self, peers: &Peers, now: Duration) {
        self.segments.expire_requests(get_node(self.offer.from), peers, now);
        self.state.expire_requests(peers, now);
    }

    pub fn receive_part(&mut self, peer: NodeId, part: Part, data: Bytes) {
        let (offer, own_recovery_epoch) = (&self.offer, self.get_recovery_epoch());
        match part {
            Part::SegmentList { recovery_epoch, .. }
                if recovery_epoch == own_recovery_epoch && peer == get_node(offer.from) =>
            {
                match decode_value(&data) {
                    Ok(list) => self.segments.receive_list(list),
                    Err(error) => tracing::warn!(peer, %error, "dropped an invalid segment list"),
                }
            }
            Part::Segment { number, recovery_epoch } if recovery_epoch == own_recovery_epoch => {
                self.segments.receive_copy(number, peer, data);
            }
            Part::State { leader, index, offset }
                if (leader, index) == (offer.from, offer.last_entry.index) =>
            {
                self.state.receive_chunk(offset, data);
            }
            _ => {}
        }
    }

    /// Must be called only while no file job of the shard is running.
    pub fn take_job(&mut self, can_write: bool, can_install: bool) -> Option<ReceiverJob> {
        if can_write && let Some((segment, copy, source)) = self.segments.take_copy() {
            let is_from_leader = source == get_node(self.offer.from);
            return Some(ReceiverJob::WriteSegment { segment, copy, is_from_leader });
        }
        if !can_install || self.segments.get_next_segment() < self.offer.segments.end {
            return None;
        }
        let chunks = self.state.take_chunks()?;
        self.is_installing = true;
        Some(ReceiverJob::Install { chunks })
    }

    pub fn complete_write(&mut self, segment: &Segment, is_written: bool) {
        self.segments.complete_write(segment, is_written);
    }

    /// Returns the end of the leader's segments, if the offer is too stale to install.
    fn get_chased_end(&self, now: Duration) -> Option<u64> {
        self.segments.get_leader_end().filter(|&end| {
            end > self.offer.segments.end + STALE_SEGMENT_COUNT
                && now >= self.offered_at + STALE_AGE
                && !self.state.has_started()
                && self.renewal_count < RENEWAL_COUNT_MAX
        })
    }

    fn get_recovery_epoch(&self) -> u64 {
        get_recovery_epoch(self.offer.term)
    }
}

#[cfg(test)]
mod tests;
