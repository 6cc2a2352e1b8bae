//! Delivery of an outbox that is larger than a link's queue, by a replica that cannot commit.

use std::collections::VecDeque;

use bursa_ledger::{FollowerSender, Ledger, PairMessage};
use bursa_protocol::*;

use crate::harness::*;

const RECEIPT_COUNT: u64 = 20 << 14;

/// Returns a cluster whose shard 0 has saved `RECEIPT_COUNT` receipts, none of which has arrived.
fn create_full_outbox() -> (Cluster, Ledger) {
    let mut cluster = Cluster::new(2, RECEIPT_COUNT);
    cluster.network.blocked.insert((0, 1));
    let transfers = Vec::from_iter((0..RECEIPT_COUNT).map(|id| create_transfer(id, 0, 1, 1)));
    let requests = Vec::from_iter(
        transfers.chunks(1 << 14).map(|it| cluster.submit_transfers(it, Wait::Saved)),
    );
    requests.into_iter().for_each(|request| drop(cluster.wait_for_request(request)));
    let source = cluster.get_ledger(0).clone();
    assert_eq!(source.get_summary().outbox_receipts, RECEIPT_COUNT);
    (cluster, source)
}

/// Returns the report of shard 1.
fn deliver_message(cluster: &mut Cluster, message: PairMessage) -> u64 {
    let Shard { ledger, leader, .. } = &mut cluster.shards[1];
    let leader = leader.as_mut().unwrap();
    leader.receive(ledger, 0, message, &mut Default::default());
    leader.get_arrived_end(0)
}

/// Runs a round over a link that drops what exceeds `queue_length` messages. Returns the last report,
/// and how many receipts were sent.
fn run_round(
    cluster: &mut Cluster,
    source: &Ledger,
    sender: &mut FollowerSender,
    queue_length: usize,
) -> (u64, u64) {
    let (mut queue, mut arrived, mut sent_count) = (VecDeque::new(), 0, 0);
    let mut messages = sender.retransmit(source);
    loop {
        sent_count += messages.iter().map(|(_, it)| it.get_receipt_count() as u64).sum::<u64>();
        queue.extend(messages);
        queue.truncate(queue_length);
        let Some((_, message)) = queue.pop_front() else { return (arrived, sent_count) };
        arrived = deliver_message(cluster, message);
        messages = sender.record_arrival(source, 1, arrived);
    }
}

#[test]
fn each_receipt_is_sent_once_and_again_only_to_a_new_leader() {
    let ((mut cluster, source), mut sender) = (create_full_outbox(), FollowerSender::default());
    for _ in 0..2 {
        for expected_count in [RECEIPT_COUNT, 0] {
            let result = run_round(&mut cluster, &source, &mut sender, usize::MAX);
            assert_eq!(result, (RECEIPT_COUNT, expected_count));
        }
        cluster.start_leader(1);
    }
}

#[test]
fn the_rounds_resume_where_a_full_link_has_dropped_receipts() {
    let ((mut cluster, source), mut sender) = (create_full_outbox(), FollowerSender::default());
    let reports = [(); 5].map(|()| run_round(&mut cluster, &source, &mut sender, 8).0);
    assert_eq!(reports[4], RECEIPT_COUNT, "{reports:?}");
}

#[test]
fn every_receipt_arrives_although_no_report_returns() {
    let ((mut cluster, source), mut sender) = (create_full_outbox(), FollowerSender::default());
    let messages = (0..5).flat_map(|_| sender.retransmit(&source));
    let arrived = messages.map(|(_, message)| deliver_message(&mut cluster, message)).max();
    assert_eq!(arrived, Some(RECEIPT_COUNT));
}
