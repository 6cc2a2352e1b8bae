#!/usr/bin/env python3
"""Measures credits across shards on six nodes in three regions, with the leaders in the client's.

usage: regions.py BINARY

Each region is a network namespace, and a process delays the packets of each direction. The nodes' data
goes to $TMPDIR. Needs `unshare`, `ip` and /dev/net/tun.
"""

import fcntl
import json
import os
import select
import struct
import subprocess
import sys
import tempfile
import time
from collections import deque
from contextlib import ExitStack
from multiprocessing import get_context
from pathlib import Path

ROUND_TRIPS_MS = {(0, 1): 30, (0, 2): 50, (1, 2): 70}
REGIONS = range(3)
NODE_REGIONS = [0, 0, 1, 1, 2, 2]
MTU = 60_000
TUNSETIFF, IFF_TUN_WITHOUT_HEADER = 0x400454CA, 0x1001

WORKLOAD = """
seed = 1
shard_count = 64
account_count = 100_000
initial_balance = 1_000_000_000
block_interval_ms = 500

[[stream]]
name = "credits"
start_block = 0
end_block = 30
transfers_per_block = 500
source = { shards = "all" }
destination = { shards = "all" }
cross_shard_fraction = 1.0
amount = { min = 1, max = 100 }
max_fee = { min = 0, max = 0 }
"""


def run_command(command: str) -> str:
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


def open_device(region: int, remote_region: int) -> int:
    """Returns the descriptor of a TUN device that gets the packets from `region` to `remote_region`."""
    name, descriptor = f"link{region}{remote_region}", os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_WITHOUT_HEADER))
    run_command(f"ip link set {name} netns region{region}")
    run_command(f"ip -n region{region} link set {name} mtu {MTU} up")
    run_command(f"ip -n region{region} route add 10.0.{remote_region}.0/24 dev {name}")
    return descriptor


def forward_packets(source: int, destination: int, delay_s: float) -> None:
    queue: deque[tuple[float, bytes]] = deque()
    while True:
        timeout_s = max(0.0, queue[0][0] - time.monotonic()) if queue else None
        if select.select([source], [], [], timeout_s)[0]:
            queue.append((time.monotonic() + delay_s, os.read(source, MTU)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(destination, queue.popleft()[1])


def create_network() -> None:
    run_command("mount -t tmpfs tmpfs /run")
    for region in REGIONS:
        run_command(f"ip netns add region{region}")
        run_command(f"ip -n region{region} link set lo up")
        run_command(f"ip -n region{region} address add 10.0.{region}.1/32 dev lo")
    for (first, second), round_trip_ms in ROUND_TRIPS_MS.items():
        devices = open_device(first, second), open_device(second, first)
        for direction in (devices, devices[::-1]):
            arguments = (*direction, round_trip_ms / 2000)
            get_context("fork").Process(target=forward_packets, args=arguments, daemon=True).start()


def measure_credits(binary: Path) -> str:
    hosts = ",".join(f"10.0.{region}.1/region{region}" for region in NODE_REGIONS)
    client = f"ip netns exec region0 {binary}"
    run_command(f"{client} init --hosts {hosts} --accounts 100000 --initial-balance 1000000000")
    Path("workload.toml").write_text(WORKLOAD)
    with ExitStack() as stack:
        for node, region in enumerate(NODE_REGIONS):
            command = f"ip netns exec region{region} {binary} node --data-dir bursa-data/node-{node}"
            process = subprocess.Popen(command.split(), stderr=subprocess.DEVNULL)
            stack.enter_context(process)
            stack.callback(process.kill)
        run_command(f"{client} status --wait 60s")
        run_command(f"{client} cluster set-leader-zone region0")
        deadline = time.monotonic() + 60
        while True:
            shards = json.loads(run_command(f"{client} status --wait 60s --json"))["shards"]
            if all(NODE_REGIONS[shard["leader"]] == 0 for shard in shards):
                break
            if time.monotonic() > deadline:
                sys.exit("the leaders have not moved to region0 within 60 s")
            time.sleep(1)
        report = json.loads(
            run_command(f"{client} bench workload.toml --config bursa-data/client.toml --json")
        )
    latency_ms = report["streams"]["credits"]["latency_ms"]
    ratio = latency_ms["p50"] / (2 * ROUND_TRIPS_MS[0, 1])
    return f"latency_ms={latency_ms} p50_over_minimum={ratio:.2f} terms={report['elections']}"


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    if "BURSA_REGIONS_UNSHARED" not in os.environ:
        command = ["unshare", "--map-root-user", "--net", "--mount", sys.executable, *sys.argv]
        os.execvpe(command[0], command, os.environ | {"BURSA_REGIONS_UNSHARED": "1"})
    binary = Path(sys.argv[1]).resolve()
    create_network()
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        print(measure_credits(binary))


if __name__ == "__main__":
    main()
