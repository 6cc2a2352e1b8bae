"""Prints the backpressure measures of a workload's streams, as Markdown table rows.

    measure.py bench workloads/congestion/three-floods.toml --scale 5
    measure.py simulate workloads/congestion/ramp.toml --feedback-lag-blocks 8
    measure.py compare

`compare` runs every policy in the simulator and redraws docs/images/, which needs matplotlib.
`BURSA` names the executable (default: target/release/bursa).
"""

import csv
import json
import os
import statistics
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
POLICIES = [
    "window-and-price",
    "window-only",
    "no-control",
    "eip-1559",
    "eip-4844",
    "polkadot",
    "nep-539",
    "nep-539-latest",
]
COMPARED_WORKLOAD = ROOT / "workloads/congestion/policy-comparison.toml"
COLUMNS = [
    "run",
    "stream",
    "accepted",
    "utilization",
    "lowest in 10 blocks",
    "swing",
    "save to credit p99",
    "max",
    "submit to credit p99",
    "Jain's index",
    "mean fee",
]


def run_bursa(command: str, path: Path, flags: list[str]) -> tuple[dict, list[dict]]:
    """Returns the report and the history rows."""
    executable = os.environ.get("BURSA", ROOT / "target/release/bursa")
    with tempfile.NamedTemporaryFile("r", suffix=".csv") as history:
        arguments = [executable, command, path, "--json", "--history", history.name, *flags]
        # Exit code 1 still has a report: a policy without a window breaks the delay bound.
        process = subprocess.run(arguments, capture_output=True, text=True, check=False)
        if not process.stdout:
            sys.exit(f"bursa {command} failed: {process.stderr}")
        return json.loads(process.stdout), list(csv.DictReader(history))


def get_percentile(values: list[float], fraction: float) -> float:
    return sorted(values)[int(fraction * (len(values) - 1))] if values else 0.0


def measure_stream(workload: dict, stream: dict, report: dict, rows: list[dict]) -> list[str]:
    """Utilization and swing are those of the stream's busiest destination."""
    shard_count, interval_ms = workload["shard_count"], workload["block_interval_ms"]
    rows = [row for row in rows if (int(row["from"]) - int(row["to"])) % shard_count]
    credited = [row for row in rows if row["status"] == "credited"]
    if not credited:
        return ["0"] + ["-"] * (len(COLUMNS) - 3)

    [(destination, _)] = Counter(int(row["to"]) % shard_count for row in rows).most_common(1)
    counts = report["shards"][destination]["credited"][stream["start_block"] : stream["end_block"]]
    usage = [count / workload["receipt_quota"] for count in counts]
    windows = [statistics.mean(usage[start : start + 10]) for start in range(len(usage) - 9)]

    def get_delays(column: str) -> list[float]:
        return [(float(row["credited_ms"]) - float(row[column])) / interval_ms for row in credited]

    by_source = Counter(int(row["from"]) % shard_count for row in credited)
    source_count = len({int(row["from"]) % shard_count for row in rows})
    return [
        f"{sum(bool(row['saved_ms']) for row in rows) / len(rows):.3f}",
        f"{statistics.mean(usage):.3f}",
        f"{min(windows):.2f}",
        f"{statistics.pstdev(usage):.2f}",
        f"{get_percentile(get_delays('saved_ms'), 0.99):.1f}",
        f"{max(get_delays('saved_ms')):.1f}",
        f"{get_percentile(get_delays('scheduled_ms'), 0.99):.1f}",
        f"{len(credited) ** 2 / source_count / sum(n * n for n in by_source.values()):.3f}",
        f"{statistics.mean(int(row['fee']) for row in credited):.0f}",
    ]


def measure_run(label: str, command: str, path: Path, flags: list[str]) -> tuple[str, dict, dict]:
    """Returns the table rows, the report, and the fees paid in each block."""
    workload = tomllib.loads(path.read_text())
    report, rows = run_bursa(command, path, flags)
    rows_by_stream, fees_by_block = defaultdict(list), defaultdict(list)
    for row in rows:
        rows_by_stream[row["stream"]].append(row)
        if row["saved_ms"] and row["sequence"]:
            block = int(float(row["saved_ms"]) / workload["block_interval_ms"])
            fees_by_block[block].append(int(row["fee"]))
    if report["violations"]:
        label += " (violation)"
    lines = [
        [label, stream["name"]]
        + measure_stream(workload, stream, report, rows_by_stream[stream["name"]])
        for stream in workload["stream"]
    ]
    return "\n".join(map(format_row, lines)), report, fees_by_block


def format_row(cells: list[str]) -> str:
    return "| " + " | ".join(cells) + " |"


def plot_policy(policy: str, report: dict, fees_by_block: dict) -> None:
    from matplotlib.figure import Figure

    workload = tomllib.loads(COMPARED_WORKLOAD.read_text())
    series, quota = report["shards"][0], workload["receipt_quota"]
    blocks = range(len(series["credited"]))
    fees = [statistics.mean(fees_by_block.get(block, [float("nan")])) for block in blocks]
    figure = Figure(figsize=(9, 2.1), layout="constrained")
    backlog_axes, fee_axes, credit_axes = figure.subplots(1, 3)
    backlog_axes.plot([count / quota for count in series["backlog"]])
    backlog_axes.set(title="backlog, in quotas", yscale="symlog", ylim=(0, 1000))
    fee_axes.plot(fees, ".", markersize=2)
    fee_axes.plot(series["base_fee"])
    fee_axes.set(title="base fee (line), paid (dots)", yscale="symlog", ylim=(-0.3, 30_000))
    credit_axes.plot([count / quota for count in series["credited"]])
    credit_axes.set(title="credited, in quotas", ylim=(0, 1.1))
    for axes in figure.axes:
        axes.set(xlabel="block", xlim=(0, len(blocks)))
        for stream in workload["stream"]:
            if stream["transfers_per_block"] > quota:
                axes.axvspan(stream["start_block"], stream["end_block"], color="0.92", zorder=0)
    figure.supylabel(policy, fontsize="medium")
    figure.savefig(ROOT / f"docs/images/policy-{policy}.png", dpi=100)


def compare_policies(flags: list[str]) -> None:
    """Plots only the plain comparison, without extra `flags`."""
    with ProcessPoolExecutor(4) as executor:
        futures = {
            policy: executor.submit(
                measure_run, policy, "simulate", COMPARED_WORKLOAD, ["--policy", policy, *flags]
            )
            for policy in POLICIES
        }
        for policy, future in futures.items():
            table, report, fees_by_block = future.result()
            print(table)
            if not flags:
                plot_policy(policy, report, fees_by_block)


def main() -> None:
    header = format_row(COLUMNS) + "\n" + format_row(["---"] * len(COLUMNS))
    match sys.argv[1:]:
        case ["compare", *flags]:
            print(header)
            compare_policies(flags)
        case ["bench" | "simulate" as command, path, *flags]:
            print(header)
            print(measure_run(" ".join([Path(path).stem, *flags]), command, Path(path), flags)[0])
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
