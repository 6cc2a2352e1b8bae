"""Send single transfers open loop for 10 s. Usage: python benchmark_singles.py CLIENT_TOML RATE"""

import asyncio
import statistics
import sys
import time

from bursa import AsyncClient, Transfer

DURATION_SECONDS = 10
ACCOUNT_COUNT = 100_000


async def main(config_path: str, rate: int) -> None:
    latencies_ms: list[float] = []

    async def time_transfer(index: int) -> None:
        transfer = Transfer(index % ACCOUNT_COUNT, (index + 1) % ACCOUNT_COUNT, 1)
        assert (await client.send_transfer(transfer)).is_paid
        latencies_ms.append(1000 * (time.monotonic() - start_time - index / rate))

    async with AsyncClient.from_config(config_path) as client, asyncio.TaskGroup() as tasks:
        start_time, start_cpu_time = time.monotonic(), time.process_time()
        for index in range(rate * DURATION_SECONDS):
            if index % 10 == 0:
                await asyncio.sleep(start_time + index / rate - time.monotonic())
            tasks.create_task(time_transfer(index))
    quantiles = statistics.quantiles(latencies_ms, n=100)
    cpu_us = 1e6 * (time.process_time() - start_cpu_time) / len(latencies_ms)
    print(f"p50 {quantiles[49]:.0f} ms, p99 {quantiles[98]:.0f} ms, {cpu_us:.0f} µs of CPU each")


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1], int(sys.argv[2])))
