//! The file format, the generator's distributions and the resend rules.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bursa_protocol::{RetryReason, TransferResult, TransferUpdates, UnknownReason};
use bursa_workload::{Plan, PlanOptions, Row, Shedder, Source, Status, Workload};

const WORKLOAD: &str = r#"
seed = 7
shard_count = 4
account_count = 1002
initial_balance = 100
block_interval_ms = 100

[[stream]]
name = "retail"
start_block = 2
end_block = 12
transfers_per_block = 10_000
source = { shards = "all", zipf = 0.9 }
destination = { shards = "all", zipf = 0.0 }
amount = { min = 1, max = 9_999 }
max_fee = { min = 3, max = 5 }
# stream options

[[fault]]
at_block = 5
action = "kill"
target = { leader_of_shard = 3 }
duration_blocks = 4
"#;

const OPTIONS: &str = "# stream options";
const SOURCE: &str = r#"source = { shards = "all", zipf = 0.9 }"#;
const DESTINATION: &str = r#"destination = { shards = "all", zipf = 0.0 }"#;

fn create_plan(replacements: &[(&str, &str)], options: PlanOptions) -> Result<Arc<Plan>, String> {
    let text = replacements.iter().fold(WORKLOAD.to_owned(), |text, (old, new)| {
        assert!(text.contains(old), "{old}");
        text.replace(old, new)
    });
    let plan = Workload::parse(&text).and_then(|workload| Plan::new(&workload, options));
    plan.map(Arc::new).map_err(|error| error.to_string())
}

fn generate_rows(replacements: &[(&str, &str)], options: PlanOptions) -> Vec<Row> {
    let plan = create_plan(replacements, options).unwrap();
    (0..4).flat_map(|shard| Vec::from_iter(Source::new(plan.clone(), shard).get_rows())).collect()
}

#[track_caller]
fn assert_fraction(rows: &[Row], expected: f64, predicate: impl Fn(&Row) -> bool) {
    let fraction = rows.iter().filter(|row| predicate(row)).count() as f64 / rows.len() as f64;
    assert!((fraction - expected).abs() < 0.006, "{fraction} is not {expected}");
}

fn get_zipf_weight(ranks: impl Iterator<Item = u32>) -> f64 {
    ranks.map(|rank| f64::from(rank).powf(-0.9)).sum()
}

#[test]
fn bundled_workloads_have_their_stated_size() {
    for (text, expected_count) in [
        (include_str!("../../../workloads/normal.toml"), 9_000_000),
        (include_str!("../../../workloads/payday.toml"), 9_000_000),
        (include_str!("../../../workloads/scale.toml"), 9_000_000),
        (include_str!("../../../workloads/flood.toml"), 931_760),
        (include_str!("../../../workloads/interactive-payday.toml"), 7_000_000),
        (include_str!("../../../workloads/hot-payee.toml"), 570_000),
    ] {
        let plan = Plan::new(&Workload::parse(text).unwrap(), PlanOptions::default()).unwrap();
        let shards = 0..plan.get_workload().shard_count;
        assert_eq!(shards.map(|it| plan.get_transfer_count(it)).sum::<u64>(), expected_count);
    }
}

#[test]
fn the_transfers_of_a_request_share_one_poisson_arrival() {
    let rows = generate_rows(&[(OPTIONS, "request_size = 50")], PlanOptions::default());
    let requests: Vec<_> = rows.chunk_by(|left, right| left.scheduled == right.scheduled).collect();
    assert!(requests.iter().filter(|rows| rows.len() != 50).count() < 20);
    let mut times: Vec<_> = requests.iter().map(|rows| rows[0].scheduled.as_micros()).collect();
    times.sort_unstable();
    assert!(times[0] >= 200_000 && times[times.len() - 1] < 1_200_000);
    // The mean gap is 500 µs, and e^-2 of exponential gaps are over twice their mean.
    let long_count = times.windows(2).filter(|pair| pair[1] - pair[0] > 1000).count();
    assert!((230..310).contains(&long_count), "{long_count} of {}", times.len());
}

#[test]
fn errors_name_the_field() {
    let one_account = "{ shards = [1], accounts_per_shard = 1 }";
    let self_transfers = format!("source = {one_account}\ndestination = {one_account}");
    for (old, new, expected) in [
        ("seed = 7", "", "missing field `seed`"),
        ("seed = 7", "seed = 7\nsede = 1", "unknown field `sede`"),
        ("seed = 7", "seed = 7\nreplica_count = 4", "replica_count is 4, but must be 3 or 5"),
        ("seed = 7", "seed = 7\nhttp_version = \"3\"", "must be \"1.1\" or \"2\""),
        ("seed = 7", "seed = 7\nconnection_count = 8", "need a stream with request_size"),
        ("seed = 7", "seed = 7\nwarmup_blocks = 12", "warmup_blocks is 12"),
        ("seed = 7", "seed = 7\nread_deadline_ms = 0", "read_deadline_ms is 0"),
        (OPTIONS, "connection_count = 8", "connection_count needs request_size"),
        (OPTIONS, "request_size = 0", "request_size is 0"),
        (OPTIONS, "reads_per_transfer = { status = nan }", "reads_per_transfer.status is NaN"),
        (OPTIONS, "credit_deadline_ms = 5", "needs a credit_deadline_ms at the top"),
        ("\"kill\"", "\"slow_disk\"", "slow_disk needs delay_ms"),
        ("\"kill\"", "\"slow_disk\"\ndelay_ms = 60_001", "delay_ms is 60001"),
        ("\"kill\"", "\"slow_disk\"\nloss_fraction = 0.1", "unknown field `loss_fraction`"),
        ("\"kill\"", "\"slow_cpu\"\ncpu_fraction = 0.0", "cpu_fraction is 0"),
        ("\"kill\"", "\"slow_link\"\nloss_fraction = nan", "loss_fraction is NaN"),
        ("\"kill\"", "\"kill\"\ndelay_ms = 100", "unknown field `delay_ms`"),
        ("shard_count = 4", "shard_count = 0", "shard_count is 0"),
        ("shard_count = 4", "shard_count = -1", "shard_count = -1"),
        ("account_count = 1002", "account_count = 3", "account_count must be"),
        ("block_interval_ms = 100", "block_interval_ms = 0", "block_interval_ms is 0"),
        ("\"retail\"", "\"=1+1\"", "name must start"),
        ("end_block = 12", "end_block = 2", "stream \"retail\": end_block is 2"),
        ("10_000", "9_000_000_000_000_000", "transfers_per_block gives"),
        ("zipf = 0.9", "zipf = nan", "source.zipf is NaN"),
        (SOURCE, "source = { shards = [0, 4] }", "source.shards[1] is 4"),
        (SOURCE, "source = { shards = [1, 1] }", "source.shards[1] repeats"),
        (SOURCE, "source = { shards = [] }", "source.shards is empty"),
        (SOURCE, "source = { shards = \"some\" }", "shards must be \"all\" or a list"),
        ("zipf = 0.0", "accounts_per_shard = 0", "destination.accounts_per_shard"),
        (&format!("{SOURCE}\n{DESTINATION}"), &self_transfers, "from an account to itself"),
        (DESTINATION, "destination = { shards = [1] }\ncross_shard_fraction = 0.5", "\"all\""),
        ("min = 1,", "min = 0,", "amount.min is 0"),
        ("max = 5 ", "max = 2 ", "max_fee.max is 2"),
        (OPTIONS, "cross_shard_fraction = 1.5", "cross_shard_fraction is 1.5"),
        (OPTIONS, "resubmit_fraction = -0.1", "resubmit_fraction is -0.1"),
        (OPTIONS, "burst = { on_blocks = 0, off_blocks = 1 }", "burst.on_blocks is 0"),
        (OPTIONS, "retry_refused = { attempts = 999 }", "retry_refused.attempts is 999"),
        ("at_block = 5", "at_block = 12", "fault 1: at_block is 12"),
        ("\"kill\"", "\"melt\"", "unknown variant `melt`"),
        ("leader_of_shard = 3", "leader_of_shard = 4", "target.leader_of_shard is 4"),
    ] {
        let error = create_plan(&[(old, new)], PlanOptions::default()).unwrap_err();
        assert!(error.contains(expected), "{error:?} lacks {expected:?}");
    }
    let options = PlanOptions { scale: 0.0, ..PlanOptions::default() };
    assert!(create_plan(&[], options).unwrap_err().contains("scale is 0"));
}

#[test]
fn draws_follow_their_distributions() {
    let rows = generate_rows(&[(OPTIONS, "cross_shard_fraction = 0.35")], PlanOptions::default());
    assert_eq!(rows.len(), 100_000);
    let total_weight = get_zipf_weight(1..=1002);
    for account in [0, 1, 7] {
        let expected = get_zipf_weight([account + 1].into_iter()) / total_weight;
        assert_fraction(&rows, expected, |row| row.transfer.from == account.into());
    }
    assert_fraction(&rows, get_zipf_weight(501..=1002) / total_weight, |it| {
        it.transfer.from >= 500
    });
    assert_fraction(&rows, 0.35, |row| row.transfer.from % 4 != row.transfer.to % 4);
    assert_fraction(&rows, 0.5, |row| row.transfer.amount < 100);
    assert_fraction(&rows, 1.0 / 3.0, |row| row.transfer.max_fee == 5);
    assert!(rows.iter().all(|row| row.transfer.from != row.transfer.to));
    assert_eq!(rows.iter().map(|row| row.transfer.to).max(), Some(1001));
}

#[test]
fn selections_limit_the_accounts() {
    let replacements = [
        (SOURCE, "source = { shards = [3, 1], zipf = 0.9, zipf_per_shard = true }"),
        (DESTINATION, "destination = { shards = [2, 0], zipf = 0.9, accounts_per_shard = 2 }"),
    ];
    let rows = generate_rows(&replacements, PlanOptions::default());
    assert_fraction(&rows, 0.5, |row| row.transfer.from % 4 == 3);
    assert_fraction(&rows, 0.5 / get_zipf_weight(1..=250), |row| row.transfer.from == 3);
    assert_fraction(&rows, 1.0 / get_zipf_weight(1..=4), |row| row.transfer.to == 0);
    assert_eq!(BTreeSet::from_iter(rows.iter().map(|it| it.transfer.to)), [0, 2, 4, 6].into());
}

#[test]
fn ramp_burst_and_scale_shape_the_schedule() {
    let shape = "transfers_per_block_end = 1000\nburst = { on_blocks = 2, off_blocks = 2 }";
    let rows = generate_rows(&[(OPTIONS, shape)], PlanOptions { scale: 0.5, ..Default::default() });
    let expected_counts = [0, 0, 5000, 4500, 0, 0, 3000, 2500, 0, 0, 1000, 500, 0];
    for (block, expected_count) in (0..).zip(expected_counts) {
        let count = rows.iter().filter(|row| row.scheduled.as_millis() / 100 == block).count();
        assert!(count.abs_diff(expected_count) <= 8, "block {block} has {count}");
    }
}

#[test]
fn seed_fixes_the_transfers_and_start_time_changes_only_the_ids() {
    let generate = |seed, start_unix_ms| {
        let options = PlanOptions { scale: 0.05, start_unix_ms, random_ids: true };
        let rows = generate_rows(&[("seed = 7", seed)], options).into_iter().map(|it| it.transfer);
        rows.map(|it| (it.id, (it.from, it.to, it.amount))).collect::<(BTreeSet<_>, Vec<_>)>()
    };
    let (first, later) = (generate("seed = 7", 0), generate("seed = 7", 1));
    assert_eq!(first, generate("seed = 7", 0));
    assert_eq!(first.0.len(), 5000);
    assert!(first.0.is_disjoint(&later.0));
    assert_eq!(first.1, later.1);
    assert_ne!(first.1, generate("seed = 8", 0).1);
}

#[test]
fn lanes_send_each_transfer_once_and_merge_into_one_log() {
    let plan = create_plan(&[], PlanOptions { scale: 0.1, ..Default::default() }).unwrap();
    let (mut lanes, mut sent_ids) = (Source::create_lanes(&plan, 0, 3), Vec::new());
    assert_eq!(lanes.len(), 4);
    for lane in &mut lanes {
        while let Some(now) = lane.get_next_due() {
            let (mut batch, transfers) = lane.take_batch(now, 1).unwrap();
            let fee = transfers[0].amount;
            let results =
                vec![(0, TransferResult::Credited { fee, sequence: None, replayed: true })];
            lane.record_updates(
                &mut batch,
                &TransferUpdates { results, ..Default::default() },
                now,
            );
            lane.finish_batch(batch, now);
            sent_ids.push(transfers[0].id);
        }
    }
    let rows = Vec::from_iter(Source::merge_lanes(lanes).get_rows());
    assert!(rows.len() > 100);
    assert_eq!(sent_ids.len(), rows.len());
    assert!(rows.iter().all(|row| row.outcome.get_fee() == row.transfer.amount));
}

/// Answers the sends of a single transfer in turn, where `None` drops the request. Returns the
/// times of the sends and the final status.
fn answer_sends(options: &str, answers: &[Option<TransferResult>]) -> (Vec<Duration>, Status) {
    let replacements = [(OPTIONS, options), (SOURCE, "source = { shards = [0] }")];
    let plan = create_plan(&replacements, PlanOptions { scale: 1e-5, ..Default::default() });
    let mut source = Source::new(plan.unwrap(), 0);
    let mut send_times = Vec::new();
    for answer in answers {
        let now = source.get_next_due().unwrap();
        assert!(source.take_batch(now - Duration::from_micros(1), 1).is_none());
        let (mut batch, _) = source.take_batch(now, 1).unwrap();
        let results = answer.iter().map(|&result| (0, result)).collect();
        source.record_updates(
            &mut batch,
            &TransferUpdates { results, retry_after_ms: 450, ..Default::default() },
            now,
        );
        source.finish_batch(batch, now);
        send_times.push(now);
    }
    assert!(source.is_done());
    (send_times, source.get_rows().next().unwrap().outcome.get_status())
}

#[test]
fn resends_follow_the_retry_rules() {
    let reason = RetryReason::Congested;
    let refused = Some(TransferResult::RetryLater { reason, current_fee: 1, retry_after_ms: 1 });
    let unknown = Some(TransferResult::Unknown { reason: UnknownReason::NoLeader });
    let saved = Some(TransferResult::Saved { fee: 0, sequence: 4, replayed: false });
    let credited = Some(TransferResult::Credited { fee: 0, sequence: Some(4), replayed: true });

    assert_eq!(answer_sends("", &[refused]).1, Status::Refused(reason));
    assert_eq!(answer_sends("", &[unknown, None, saved, credited]).1, Status::Credited);
    assert_eq!(answer_sends("resubmit_fraction = 1.0", &[credited; 2]).1, Status::Credited);
    let retry = "retry_refused = { attempts = 2, backoff_blocks = 3 }";
    let (times, status) = answer_sends(retry, &[refused; 3]);
    assert_eq!(
        (times[2] - times[0], status),
        (Duration::from_millis(600), Status::Refused(reason))
    );
}

#[test]
fn resends_honor_retry_after_ms_and_a_doubtful_transfer_is_never_shed() {
    let reason = RetryReason::Congested;
    let refused = Some(TransferResult::RetryLater { reason, current_fee: 1, retry_after_ms: 700 });
    let shed = Some(TransferResult::Unknown { reason: UnknownReason::Overloaded });
    let retry = "retry_refused = { attempts = 2, backoff_blocks = 1 }";
    let (times, status) = answer_sends(retry, &[refused, shed, shed]);
    let delays_ms = [times[1] - times[0], times[2] - times[1]].map(|delay| delay.as_millis());
    assert_eq!((delays_ms, status), ([700, 450], Status::Shed(Shedder::Node)));
    assert_eq!(answer_sends("", &[None, shed, shed, refused]).1, Status::Refused(reason));
}

#[test]
fn an_overdue_resend_is_dropped_unless_its_outcome_is_unknown() {
    let retry = "retry_refused = { attempts = 2, backoff_blocks = 1 }";
    let replacements = [(OPTIONS, retry), (SOURCE, "source = { shards = [0] }")];
    let plan =
        create_plan(&replacements, PlanOptions { scale: 1e-5, ..Default::default() }).unwrap();
    for (reason, is_dropped) in [(UnknownReason::Overloaded, true), (UnknownReason::Timeout, false)]
    {
        let mut source = Source::new(plan.clone(), 0);
        let now = source.get_next_due().unwrap();
        let (mut batch, _) = source.take_batch(now, 1).unwrap();
        let results = vec![(0, TransferResult::Unknown { reason })];
        source.record_updates(&mut batch, &TransferUpdates { results, ..Default::default() }, now);
        source.finish_batch(batch, now);
        source.skip_overdue_transfers(now + Duration::from_secs(2), Duration::from_secs(1));
        assert_eq!(source.is_done(), is_dropped);
    }
}

#[test]
fn overlays_add_streams_and_replace_other_fields() {
    let directory = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let read_file = |name: &str| std::fs::read_to_string(directory.join(name)).unwrap();
    let text = read_file("interactive-payday.toml");
    for entry in directory.join("overlays").read_dir().unwrap() {
        let overlay = std::fs::read_to_string(entry.unwrap().path()).unwrap();
        assert_ne!(
            Workload::parse_with_overlays(&text, &[overlay]).unwrap(),
            Workload::parse(&text).unwrap()
        );
    }
    let overlays =
        ["surge", "status-storm", "slow-disk"].map(|it| read_file(&format!("overlays/{it}.toml")));
    let workload = Workload::parse_with_overlays(&text, &overlays).unwrap();
    assert_eq!((workload.streams.len(), workload.read_streams.len()), (8, 2));
    assert_eq!(workload.warmup_blocks, 50);
    assert_eq!(Vec::from_iter(workload.faults.iter().map(|it| it.slowdown.delay_ms)), [200]);

    let error = Workload::parse_with_overlays(&text, &["sede = 1".into()]).unwrap_err();
    assert!(error.to_string().contains("unknown field `sede`"), "{error}");
}
