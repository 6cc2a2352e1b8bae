//! The faults that slow a node.

use super::*;

/// Returns the median latency of a run in which the first `node_count` nodes are slow throughout.
fn measure_median_ms(action: &str, fields: &str, node_count: usize) -> f64 {
    let format_slow_fault = |node| {
        format_fault(0, action, &format!("node = {node}")).replace("blocks = 10", "blocks = 30")
            + fields
    };
    let faults: String = (0..node_count).map(format_slow_fault).collect();
    let directory = create_directory(&format!("{WORKLOAD}{faults}"));
    let output = directory.run_command(&format!("{LOCAL_RUN} --scale 0.2 --drain-seconds 120"));
    let report = parse_clean_report(output.assert_contains("unthrottle node 0"), 600);
    assert_eq!(report["faults"][0]["action"], action);
    report["streams"]["retail"]["latency_ms"]["p50"].as_f64().unwrap()
}

#[test]
fn slow_disks_delay_every_commit() {
    let median_ms = measure_median_ms("slow_disk", "delay_ms = 150\n", 3);
    assert!(median_ms >= 150.0, "{median_ms}");
}

/// Like the fault, it needs root or `unshare --map-root-user`.
#[test]
fn slow_links_delay_every_commit_by_a_round_trip() {
    let median_ms = measure_median_ms("slow_link", "delay_ms = 75\nloss_fraction = 0.01\n", 2);
    assert!(median_ms >= 150.0, "{median_ms}");
}

#[test]
fn a_node_with_a_tenth_of_its_cpu_causes_no_violation() {
    measure_median_ms("slow_cpu", "cpu_fraction = 0.1\n", 1);
}

#[test]
fn a_slow_link_without_the_ip_command_is_refused() {
    let fault = format_fault(0, "slow_link", "node = 0");
    let directory = create_directory(&format!("{WORKLOAD}{fault}delay_ms = 1\n"));
    let output = directory.create_command(LOCAL_RUN).env("PATH", "/missing").output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("slow_link needs the command ip"), "{message}");
}
