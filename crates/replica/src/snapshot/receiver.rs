//! The snapshot that a follower is fetching.

use std::mem;
use std::time::Duration;

use bytes::Bytes;

use crate::context::SharedLimits;
use crate::message::{Part, SnapshotOffer};
use crate::permits::Permit;
use crate::raft_types::get_recovery_epoch;

const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
const FETCH_ATTEMPTS_MAX: u32 = 3;

pub struct SnapshotReceiver {
    pub offer: SnapshotOffer,
    /// The segments below it need no fetch. It outlasts the offer, so each new one is quicker.
    next_segment: u64,
    state: Vec<u8>,
    phase: Phase,
}

/// The permits are of `SharedLimits::fetches`.
enum Phase {
    Idle,
    Fetching { part: Part, deadline: Duration, attempt_count: u32, permit: Permit },
    Fetched { data: Bytes, permit: Permit },
    Installing,
}

/// What the caller of [`SnapshotReceiver::advance`] must do.
pub enum ReceiverStep {
    Wait,
    Fetch(Part),
    /// Write the segment while holding `permit`.
    WriteSegment {
        data: Bytes,
        permit: Permit,
    },
    Install {
        state: Vec<u8>,
    },
}

impl SnapshotReceiver {
    pub fn new(offer: SnapshotOffer, next_segment: u64) -> Self {
        Self {
            next_segment: next_segment.max(offer.segments.start),
            offer,
            state: Vec::new(),
            phase: Phase::Idle,
        }
    }

    pub fn is_installing(&self) -> bool {
        matches!(self.phase, Phase::Installing)
    }

    /// Returns the first segment to fetch, unless `offer` is of a history that may have diverged.
    pub fn get_next_segment_for(&self, offer: &SnapshotOffer) -> Option<u64> {
        (get_recovery_epoch(self.offer.term) == get_recovery_epoch(offer.term))
            .then_some(self.next_segment)
    }

    /// Returns the part to request again, if its request has timed out.
    pub fn poll_timeout(&mut self, current_term: u64, now: Duration) -> Option<Part> {
        let Phase::Fetching { part, deadline, attempt_count, .. } = &mut self.phase else {
            return None;
        };
        if now < *deadline {
            None
        } else if self.offer.term < current_term || *attempt_count >= FETCH_ATTEMPTS_MAX {
            // Frees the permit for other replicas.
            self.phase = Phase::Idle;
            None
        } else {
            // A slow link must not fill up with copies of one part.
            *attempt_count += 1;
            *deadline = now + FETCH_TIMEOUT * *attempt_count;
            Some(part.clone())
        }
    }

    /// Must be called only while no file job of the shard is running. `has_leader` says that the
    /// offer is from the current leader. Without `can_install`, it stops before the last step.
    pub fn advance(
        &mut self,
        has_leader: bool,
        can_install: bool,
        limits: &SharedLimits,
        now: Duration,
    ) -> ReceiverStep {
        match mem::replace(&mut self.phase, Phase::Idle) {
            Phase::Fetched { data, permit } => match limits.download_writes.try_acquire() {
                Some(permit) => return ReceiverStep::WriteSegment { data, permit },
                None => self.phase = Phase::Fetched { data, permit },
            },
            fetching @ Phase::Fetching { .. } => self.phase = fetching,
            Phase::Idle | Phase::Installing
                if has_leader && (can_install || self.get_missing_part().is_some()) =>
            {
                return self.start_next(limits, now);
            }
            Phase::Idle | Phase::Installing => {}
        }
        ReceiverStep::Wait
    }

    fn start_next(&mut self, limits: &SharedLimits, now: Duration) -> ReceiverStep {
        let Some(part) = self.get_missing_part() else {
            self.phase = Phase::Installing;
            return ReceiverStep::Install { state: mem::take(&mut self.state) };
        };
        let Some(permit) = limits.fetches.try_acquire() else { return ReceiverStep::Wait };
        let deadline = now + FETCH_TIMEOUT;
        self.phase = Phase::Fetching { part: part.clone(), deadline, attempt_count: 1, permit };
        ReceiverStep::Fetch(part)
    }

    fn get_missing_part(&self) -> Option<Part> {
        let SnapshotOffer { from, term, last_entry, state_length, segments, .. } = &self.offer;
        let offset = self.state.len() as u64;
        if self.next_segment < segments.end {
            return Some(Part::Segment {
                number: self.next_segment,
                epoch: get_recovery_epoch(*term),
            });
        }
        (offset < *state_length).then_some(Part::State {
            leader: *from,
            index: last_entry.index,
            offset,
        })
    }

    pub fn receive_part(&mut self, part: Part, data: Bytes) {
        self.phase = match mem::replace(&mut self.phase, Phase::Idle) {
            Phase::Fetching { part: expected, permit, .. } if expected == part => match part {
                Part::Segment { .. } | Part::Copy { .. } => Phase::Fetched { data, permit },
                Part::State { .. } => {
                    self.state.extend_from_slice(&data);
                    Phase::Idle
                }
            },
            phase => phase,
        };
    }

    pub fn record_written_segment(&mut self, number: u64, epoch: u64) {
        if (number, epoch) == (self.next_segment, get_recovery_epoch(self.offer.term)) {
            self.next_segment += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft_types::{LogPosition, Membership};

    const NOW: Duration = Duration::ZERO;

    /// Has segment 0, and lacks segment 1 and a state of 4 bytes.
    fn create_receiver() -> SnapshotReceiver {
        let offer = SnapshotOffer {
            from: 1,
            to: 2,
            term: 3,
            last_entry: LogPosition { term: 3, index: 9 },
            membership: Membership::default(),
            state_length: 4,
            segments: 0..2,
        };
        SnapshotReceiver::new(offer, 1)
    }

    fn start_fetch(receiver: &mut SnapshotReceiver, limits: &SharedLimits) -> Part {
        let ReceiverStep::Fetch(part) = receiver.advance(true, true, limits, NOW) else {
            panic!("expected a fetch");
        };
        part
    }

    #[test]
    fn missing_segments_come_before_the_state_and_duplicates_are_ignored() {
        let (mut receiver, limits) = (create_receiver(), SharedLimits::default());
        let part = start_fetch(&mut receiver, &limits);
        assert_eq!(part, Part::Segment { number: 1, epoch: 0 });
        receiver.receive_part(part, Bytes::new());
        assert!(matches!(
            receiver.advance(true, true, &limits, NOW),
            ReceiverStep::WriteSegment { .. }
        ));
        receiver.record_written_segment(1, 0);
        for chunk in ["ab", "cd"] {
            let part = start_fetch(&mut receiver, &limits);
            receiver.receive_part(part.clone(), chunk.into());
            receiver.receive_part(part, chunk.into());
        }
        assert!(matches!(receiver.advance(true, false, &limits, NOW), ReceiverStep::Wait));
        let step = receiver.advance(true, true, &limits, NOW);
        assert!(matches!(step, ReceiverStep::Install { state } if state == b"abcd"));
    }

    #[test]
    fn an_unanswered_fetch_is_repeated_and_then_returns_its_permit() {
        let mut receiver = create_receiver();
        let limits =
            SharedLimits { fetches: crate::permits::Permits::new(1), ..Default::default() };
        start_fetch(&mut receiver, &limits);
        assert!(limits.fetches.try_acquire().is_none());
        let is_repeated = |seconds| receiver.poll_timeout(3, FETCH_TIMEOUT * seconds).is_some();
        assert_eq!([0, 1, 2, 3, 6].map(is_repeated), [false, true, false, true, false]);
        assert!(limits.fetches.try_acquire().is_some());
    }
}
