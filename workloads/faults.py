#!/usr/bin/env python3
"""Runs interactive-payday.toml once per fault, shortened to 30 s, and prints a line for each.

usage: faults.py BINARY RATE_SCALE CASE... [-- BENCH_ARGUMENT...]

RATE_SCALE is the `--scale` that the machine sustains. See docs/performance.md.
"""

import json
import re
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any

WORKLOADS = Path(__file__).parent
BLOCKS = {"warmup_blocks": 8, "end_block": 60, "at_block": 14, "duration_blocks": 20}
FAULT_SECOND = BLOCKS["at_block"] // 2
NODE_COUNT = 6

# The multiple of the sustained rate for each case. Other cases are overlays, and run at half of it.
RATE_FACTORS = {
    "kill": 1.0,
    "pause": 1.0,
    "partition": 1.0,
    "cut-link": 1.0,
    "no-fault": 1.0,
    "overload": 4.0,
}


def shorten_schedule(text: str) -> str:
    for field, value in BLOCKS.items():
        text = re.sub(rf"^{field} = \d+$", f"{field} = {value}", text, flags=re.MULTILINE)
    return text


def create_overlay(case: str) -> str:
    if case == "kill":
        return ""
    if case in ("no-fault", "overload"):
        return "fault = []"
    if case == "all-disks":
        overlay = create_overlay("slow-disk")
        targets = (f"node = {node}" for node in range(NODE_COUNT))
        return "".join(overlay.replace("leader_of_shard = 29", target) for target in targets)
    if case == "partition":
        return create_overlay("pause").replace('"pause"', '"partition"')
    text = (WORKLOADS / "overlays" / f"{case}.toml").read_text()
    if case == "double-wipe":
        return text.replace("at_block = 80", f"at_block = {BLOCKS['at_block']}")
    return text if case == "surge" else shorten_schedule(text)


def describe_late_seconds(results: list[dict[str, Any]]) -> str:
    """Lists the late percentage of each second with over 1%, counted from the fault."""
    offered: Counter[int] = Counter()
    on_time: Counter[int] = Counter()
    for window in (window for result in results for window in result["windows"]):
        second = window["start_ms"] // 1000 - FAULT_SECOND
        offered[second] += window.get("judged", window["offered"])
        on_time[second] += window["on_time"]
    late = {second: 100 - 100 * on_time[second] / count for second, count in (+offered).items()}
    return ",".join(f"{second}:{late[second]:.0f}" for second in sorted(late) if late[second] > 1)


def describe_report(report: dict[str, Any], logs: str) -> str:
    streams = list(report["streams"].values())
    reads = [read for stream in streams for read in stream["reads"].values()]
    reads += [read for name, read in report["read_streams"].items() if name != "storm"]
    fault = (report["faults"] or [{}])[0]
    fields = {
        "sustained": report["sustained"],
        "violations": report["violation_count"],
        "resume_ms": fault.get("resume_ms"),
        "led": fault.get("led_shards"),
        "terms": report["elections"],
        "credits": f"{min(it['on_time_fraction'] for it in streams):.4f}",
        "reads": f"{min(it['on_time_fraction'] for it in reads):.4f}",
        "tail": f"{min(it['tail_on_time_fraction'] for it in streams + reads):.4f}",
        "late_after_fault": sum(it["late_after_fault"] for it in streams + reads),
        "reported": ",".join(re.findall(r'much slower than its peers fault="(\w+)"', logs)),
        "late_credits": describe_late_seconds(streams),
        "late_reads": describe_late_seconds(reads),
    }
    return " ".join(f"{name}={value}" for name, value in fields.items())


def run_case(binary: str, scale: float, case: str, bench_arguments: list[str]) -> str:
    with tempfile.TemporaryDirectory() as directory:
        workload, overlay = Path(directory, "workload.toml"), Path(directory, "overlay.toml")
        workload.write_text(shorten_schedule((WORKLOADS / "interactive-payday.toml").read_text()))
        overlay.write_text(create_overlay(case))
        command = [binary, "bench", str(workload), "--overlay", str(overlay), "--json"]
        command += ["--scale", str(scale * RATE_FACTORS.get(case, 0.5)), "--log-dir", directory]
        result = subprocess.run(command + bench_arguments, capture_output=True, text=True)
        if not result.stdout:
            return f"exit code {result.returncode}: {result.stderr[-300:]}"
        logs = "".join(path.read_text() for path in Path(directory).glob("*.log"))
        return describe_report(json.loads(result.stdout), logs)


def main() -> None:
    arguments = [*sys.argv[1:], "--"]
    end = arguments.index("--")
    if end < 3:
        sys.exit(__doc__)
    binary, scale, *cases = arguments[:end]
    for case in cases:
        print(case, run_case(binary, float(scale), case, arguments[end + 1 : -1]), flush=True)


if __name__ == "__main__":
    main()
