//! Tracks a replica's damaged segments, and collects copies of one at a time until it is whole.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bursa_protocol::NodeId;
use bursa_storage::{RepairReport, Segment};
use bytes::Bytes;

use crate::permits::{Permit, Permits};

/// Both double with each failed round, which also lets a slow link finish a copy.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(500);
const DOUBLINGS_MAX: u32 = 4;

/// After this many rounds, a source that has not answered is taken to be gone.
const INCOMPLETE_ROUNDS_MAX: u32 = 3;

const COPIES_MAX: usize = 8;

#[derive(Default)]
pub struct Repairer {
    damaged: BTreeMap<u64, Damage>,
    round: Option<Round>,
    /// Completed the last repair, and is asked first. A source without the files is silent, and would
    /// otherwise cost each segment a timeout.
    preferred_source: Option<CopySource>,
}

struct Damage {
    segment: Segment,
    failed_round_count: u32,
    /// In some round, every source answered.
    has_complete_round: bool,
    retry_at: Duration,
    /// Nodes that have left the shard but still hold its files.
    former_members: BTreeSet<NodeId>,
    /// The peers whose copy a finished round has merged.
    merged_peers: BTreeSet<NodeId>,
}

/// Asks one source after another for its copy. All copies are kept, since a page's bytes and its
/// directory entry may survive in different ones.
struct Round {
    number: u64,
    sources: Vec<CopySource>,
    last_source: Option<CopySource>,
    /// No source has timed out.
    is_complete: bool,
    copies: Vec<Bytes>,
    /// The peers whose copy is in `copies`.
    answered_peers: BTreeSet<NodeId>,
    phase: Phase,
    _permit: Permit,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    ReadyToMerge,
    Merging,
    ReadyToFetch,
    Fetching { deadline: Duration },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopySource {
    Peer(NodeId),
    Archive,
}

impl Repairer {
    pub fn get_damaged_count(&self) -> usize {
        self.damaged.len()
    }

    pub fn is_damaged(&self, number: u64) -> bool {
        self.damaged.contains_key(&number)
    }

    /// Whether some segment has not had a round yet.
    pub fn has_untried_segment(&self) -> bool {
        self.damaged.values().any(|damage| damage.failed_round_count == 0)
    }

    /// Whether a source that has not answered yet may hold a missing page.
    pub fn has_unasked_source(&self) -> bool {
        self.damaged.values().any(|damage| {
            !damage.has_complete_round && damage.failed_round_count < INCOMPLETE_ROUNDS_MAX
        })
    }

    /// Returns whether the damage is new. Known damage is retried sooner, since a reader needs it.
    pub fn record_damage(&mut self, segment: Segment, now: Duration) -> bool {
        let number = segment.info.get_number();
        match self.damaged.get_mut(&number) {
            Some(damage) if damage.segment.info == segment.info => {
                damage.retry_at = damage.retry_at.min(now + RETRY_DELAY);
                false
            }
            _ => {
                self.damaged.insert(
                    number,
                    Damage {
                        segment,
                        failed_round_count: 0,
                        has_complete_round: false,
                        retry_at: now,
                        former_members: BTreeSet::new(),
                        merged_peers: BTreeSet::new(),
                    },
                );
                true
            }
        }
    }

    /// Makes `node` a source for each damaged segment whose copy it has not supplied. Returns
    /// whether there is one, in which case `node` must keep its files.
    pub fn add_former_member(&mut self, node: NodeId) -> bool {
        let mut needs_copy = false;
        for damage in self.damaged.values_mut() {
            if !damage.merged_peers.contains(&node) {
                damage.former_members.insert(node);
                needs_copy = true;
            }
        }
        needs_copy
    }

    /// Forgets the segments that are no longer needed.
    pub fn retain_segments(&mut self, is_needed: impl Fn(&Segment) -> bool) {
        self.damaged.retain(|_, damage| is_needed(&damage.segment));
        self.round.take_if(|round| !self.damaged.contains_key(&round.number));
    }

    /// Starts a round if one is due, and returns the request for a copy to send now, if any.
    /// The last of `get_sources` is asked first.
    pub fn poll_fetch(
        &mut self,
        permits: &Permits,
        now: Duration,
        get_sources: impl FnOnce() -> Vec<CopySource>,
    ) -> Option<(CopySource, Segment)> {
        let Some(round) = &mut self.round else {
            let due = self.damaged.iter_mut().filter(|(_, damage)| damage.retry_at <= now);
            let (&number, damage) = due.min_by_key(|(_, damage)| damage.retry_at)?;
            let _permit = permits.try_acquire()?;
            let mut sources = get_sources();
            // Each is added again by its next membership query, unless it has gone.
            sources.extend(
                std::mem::take(&mut damage.former_members).into_iter().map(CopySource::Peer),
            );
            sources.sort_by_key(|&source| Some(source) == self.preferred_source);
            self.round = Some(Round {
                number,
                sources,
                last_source: None,
                is_complete: true,
                copies: Vec::new(),
                answered_peers: BTreeSet::new(),
                // The first merge has no copies. It repairs a header or an index without help.
                phase: Phase::ReadyToMerge,
                _permit,
            });
            return None;
        };
        match round.phase {
            Phase::ReadyToFetch => {}
            Phase::Fetching { deadline } if now >= deadline => round.is_complete = false,
            _ => return None,
        }
        let damage = self.damaged.get_mut(&round.number).expect("a round has damage");
        let factor = 1 << damage.failed_round_count.min(DOUBLINGS_MAX);
        let Some(source) = round.sources.pop() else {
            damage.failed_round_count += 1;
            damage.has_complete_round |= round.is_complete;
            damage.merged_peers.append(&mut round.answered_peers);
            damage.retry_at = now + RETRY_DELAY * factor;
            self.round = None;
            return None;
        };
        round.phase = Phase::Fetching { deadline: now + FETCH_TIMEOUT * factor };
        round.last_source = Some(source);
        Some((source, damage.segment.clone()))
    }

    pub fn receive_peer_copy(&mut self, peer: NodeId, number: u64, copy: Bytes) {
        let has_room =
            |round: &&mut Round| round.number == number && round.copies.len() < COPIES_MAX;
        if let Some(round) = self.round.as_mut().filter(has_room) {
            round.answered_peers.insert(peer);
        }
        self.receive_copies(number, vec![copy]);
    }

    /// Also takes a copy that arrives after its timeout.
    pub fn receive_copies(&mut self, number: u64, copies: Vec<Bytes>) {
        if let Some(round) = self.round.as_mut().filter(|round| round.number == number) {
            round.copies.extend(copies);
            round.copies.truncate(COPIES_MAX);
            round.phase = Phase::ReadyToMerge;
        }
    }

    /// Returns the segment to repair now, and the copies to repair it from.
    pub fn take_merge(&mut self) -> Option<(Segment, Vec<Bytes>)> {
        let round = self.round.as_mut().filter(|round| round.phase == Phase::ReadyToMerge)?;
        round.phase = Phase::Merging;
        Some((self.damaged[&round.number].segment.clone(), round.copies.clone()))
    }

    /// `report` is absent if the merge failed.
    pub fn complete_merge(&mut self, segment: &Segment, report: Option<RepairReport>) {
        if let (None, Some(round)) = (report, &mut self.round) {
            round.answered_peers.clear();
        }
        if report.is_some_and(|report| report.damaged_page_count == 0) {
            let last_source = self.round.as_ref().and_then(|round| round.last_source);
            self.preferred_source = last_source.or(self.preferred_source);
            self.retain_segments(|damaged| damaged.info != segment.info);
        }
        if let Some(round) = self.round.as_mut().filter(|round| round.phase == Phase::Merging) {
            round.phase = Phase::ReadyToFetch;
        }
    }
}
