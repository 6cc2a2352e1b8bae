use std::sync::Arc;

use bursa_memory_storage::MemoryDisk;
use bursa_protocol::wire::encode_value;
use bursa_protocol::{Record, RecordKind, Stamp, TransferId};
use bursa_storage::{History, HistoryOptions};

use super::*;
use crate::bulk::BulkPacer;
use crate::permits::Permits;
use crate::raft_types::{LogPosition, Membership};
use crate::snapshot::SegmentList;
use crate::snapshot::sender::STATE_CHUNK_BYTES;

const LEADER: NodeId = 1;
const FOLLOWER: NodeId = 2;

struct Fixture {
    receiver: SnapshotReceiver,
    sources: Sources,
    limits: SharedLimits,
    segments: Vec<Segment>,
    now: Duration,
}

fn create_offer(index: u64, segment_end: u64) -> SnapshotOffer {
    SnapshotOffer {
        from: LEADER.into(),
        to: 0,
        term: 3,
        last_entry: LogPosition { term: 3, index },
        membership: Membership::default(),
        state_length: STATE_CHUNK_BYTES as u64 + 1,
        segments: 0..segment_end,
    }
}

/// The segments from `fork_number` on are those of another history.
fn create_segments(count: u64, fork_number: u64) -> Vec<Segment> {
    let (disk, options) = (Arc::new(MemoryDisk::new()), HistoryOptions { segment_length: 1 });
    let mut history = History::open(disk, Arc::default(), 0, 1, options, None).unwrap();
    for number in 0..count {
        let id = TransferId::from_u64_pair(number, (number >= fork_number).into());
        let kind = RecordKind::Local;
        let record = Record { kind, id, from: 1, to: 2, amount: 1, fee: 0, sequence: 0 };
        history.append(Stamp::default(), &record.into());
        let segment = history.take_segment_writer().unwrap().write().unwrap();
        history.complete_segment(Some(segment));
    }
    history.get_view().get_local_segments().collect()
}

impl Fixture {
    /// The receiver has segment 0, and the offer ends at `segment_end`, as does the first list.
    fn new(segment_end: u64) -> Self {
        let limits = SharedLimits::default();
        BulkPacer::new(32 << 20).refill_budget(&limits.bulk_budget, Duration::MAX);
        let mut fixture = Self {
            receiver: SnapshotReceiver::new(create_offer(9, segment_end), 1, Duration::ZERO),
            sources: Sources { leader: LEADER, followers: vec![FOLLOWER], is_urgent: false },
            limits,
            segments: create_segments(40, 40),
            now: Duration::ZERO,
        };
        assert_eq!(
            fixture.poll_requests(),
            [(LEADER, Part::SegmentList { first: 1, recovery_epoch: 0 })]
        );
        fixture.list_segments(segment_end);
        fixture
    }

    fn poll_requests(&mut self) -> Vec<(NodeId, Part)> {
        self.receiver.expire_requests(&Peers::default(), self.now);
        std::iter::from_fn(|| self.receiver.poll_request(&self.sources, &self.limits, self.now))
            .collect()
    }

    fn poll_segment_requests(&mut self) -> Vec<(NodeId, u64)> {
        let get_segment = |(source, part)| match part {
            Part::Segment { number, .. } => Some((source, number)),
            _ => None,
        };
        self.poll_requests().into_iter().filter_map(get_segment).collect()
    }

    fn list_segments(&mut self, end: u64) {
        let mut data = Vec::new();
        encode_value(
            &SegmentList { segments: self.segments[..end as usize].into(), end },
            &mut data,
        );
        self.receiver.receive_part(
            LEADER,
            Part::SegmentList { first: 0, recovery_epoch: 0 },
            data.into(),
        );
    }

    /// Returns whether the write job may accept a damaged copy.
    fn write_segment(&mut self, source: NodeId, number: u64, is_written: bool) -> bool {
        self.receiver.receive_part(
            source,
            Part::Segment { number, recovery_epoch: 0 },
            Bytes::new(),
        );
        let job = self.receiver.take_job(true, true);
        let Some(ReceiverJob::WriteSegment { segment, is_from_leader, .. }) = job else {
            panic!("expected a write of segment {number}");
        };
        self.receiver.complete_write(&segment, is_written);
        is_from_leader
    }

    /// Serves segments until none is requested, and returns the other requests.
    fn serve_segments(&mut self) -> Vec<Part> {
        let mut others = Vec::new();
        while let requests @ [_, ..] = &self.poll_requests()[..] {
            for (source, part) in requests {
                match part {
                    Part::Segment { number, .. } => _ = self.write_segment(*source, *number, true),
                    Part::SegmentList { .. } => {}
                    part => others.push(part.clone()),
                }
            }
        }
        others
    }
}

fn create_state_parts(index: u64) -> [Part; 2] {
    [0, STATE_CHUNK_BYTES as u64].map(|offset| Part::State { leader: LEADER.into(), index, offset })
}

#[test]
fn segments_come_from_a_follower_and_then_the_state_from_the_leader_in_any_order() {
    let mut fixture = Fixture::new(3);
    assert_eq!(fixture.poll_segment_requests(), [(FOLLOWER, 1), (FOLLOWER, 2)]);
    fixture.write_segment(FOLLOWER, 2, true);
    assert_eq!(fixture.poll_requests(), []);
    fixture.write_segment(FOLLOWER, 1, true);
    let [first, second] = create_state_parts(9);
    assert_eq!(fixture.poll_requests(), [(LEADER, first.clone()), (LEADER, second.clone())]);
    for (part, data) in [(second.clone(), "cd"), (second, "cd"), (first, "ab")] {
        assert!(fixture.receiver.take_job(true, true).is_none());
        fixture.receiver.receive_part(LEADER, part, data.into());
    }
    assert!(fixture.receiver.take_job(true, false).is_none());
    let job = fixture.receiver.take_job(true, true);
    assert!(matches!(job, Some(ReceiverJob::Install { chunks }) if chunks.concat() == b"abcd"));
}

#[test]
fn the_leader_serves_what_a_follower_lacks_or_does_not_answer() {
    let mut fixture = Fixture::new(3);
    fixture.poll_requests();
    assert!(!fixture.write_segment(FOLLOWER, 1, false));
    assert_eq!(fixture.poll_segment_requests(), [(LEADER, 1)]);
    assert!(fixture.write_segment(LEADER, 1, true));
    fixture.now += Duration::from_secs(1);
    assert_eq!(fixture.poll_segment_requests(), [(LEADER, 2)]);
}

#[test]
fn an_unanswered_request_returns_its_permit_and_is_repeated_ever_later() {
    let mut fixture = Fixture::new(2);
    fixture.limits.segment_fetches = Permits::new(1);
    let request_counts = [0, 1, 2, 3, 5, 6].map(|seconds| {
        fixture.now = Duration::from_secs(seconds);
        fixture.poll_segment_requests().len()
    });
    assert_eq!(request_counts, [1, 1, 0, 1, 0, 1]);
    assert!(fixture.limits.segment_fetches.try_acquire().is_none());
    fixture.receiver.expire_requests(&Peers::default(), Duration::from_secs(10));
    assert!(fixture.limits.segment_fetches.try_acquire().is_some());
}

#[test]
fn without_budget_only_the_growth_is_fetched_unless_commits_wait() {
    let mut fixture = Fixture::new(20);
    fixture.limits.bulk_budget.charge_bytes(1 << 30);
    assert_eq!(fixture.poll_segment_requests(), []);
    fixture.list_segments(22);
    assert_eq!(fixture.poll_segment_requests().len(), 2);
    fixture.sources.is_urgent = true;
    assert_eq!(fixture.poll_segment_requests().len(), WINDOW_LENGTH - 2);
}

#[test]
fn a_stale_offer_is_renewed_once_the_newer_segments_are_nearly_fetched() {
    let mut fixture = Fixture::new(10);
    fixture.now = STALE_AGE;
    fixture.list_segments(30);
    assert_eq!(fixture.serve_segments(), [Part::NewerOffer { leader: LEADER.into(), index: 9 }]);
    fixture.receiver.replace_offer(create_offer(50, 31), 1, fixture.now);
    fixture.list_segments(40);
    assert_eq!(fixture.poll_segment_requests(), [(FOLLOWER, 30)]);
    fixture.write_segment(FOLLOWER, 30, true);
    assert_eq!(fixture.serve_segments(), create_state_parts(50));
}

#[test]
fn a_stale_offer_is_used_if_no_newer_one_comes() {
    let mut fixture = Fixture::new(10);
    fixture.list_segments(30);
    let mut requests = Vec::new();
    for _ in 0..RENEWAL_COUNT_MAX {
        fixture.now += STALE_AGE;
        requests = fixture.serve_segments();
    }
    assert!(requests.ends_with(&create_state_parts(9)), "{requests:?}");
}

#[test]
fn a_later_term_replaces_the_written_and_the_listed_segments_of_another_history() {
    let mut fixture = Fixture::new(6);
    fixture.poll_requests();
    (1..5).for_each(|number| _ = fixture.write_segment(FOLLOWER, number, true));
    fixture.segments = create_segments(6, 3);
    let offer = SnapshotOffer { term: 4, ..create_offer(9, 6) };
    fixture.receiver.replace_offer(offer, 1, fixture.now);
    let list_request = Part::SegmentList { first: 1, recovery_epoch: 0 };
    assert_eq!(fixture.poll_requests(), [(LEADER, list_request)]);
    fixture.list_segments(6);
    assert_eq!(fixture.poll_segment_requests(), [(FOLLOWER, 3), (FOLLOWER, 4), (FOLLOWER, 5)]);
    for number in 3..6 {
        let part = Part::Segment { number, recovery_epoch: 0 };
        fixture.receiver.receive_part(FOLLOWER, part, Bytes::new());
        let job = fixture.receiver.take_job(true, true);
        let Some(ReceiverJob::WriteSegment { segment, .. }) = job else {
            panic!("expected a write of segment {number}");
        };
        assert_eq!(segment.info, fixture.segments[number as usize].info);
        fixture.receiver.complete_write(&segment, true);
    }
    assert_eq!(fixture.serve_segments(), create_state_parts(9));
}
