/** Sends single transfers open loop for 10 s. Usage: tsx scripts/benchmark.ts CLIENT_TOML RATE */

import { setTimeout as sleep } from "node:timers/promises";

import { Client, createTransferId } from "../src/index.js";

const DURATION_MS = 10_000;
const ACCOUNT_COUNT = 100_000;

const [configPath = "", rate] = [process.argv[2], Number(process.argv[3])];
const client = await Client.fromConfig(configPath);
const [startMs, startUsage] = [performance.now(), process.cpuUsage()];

async function timeTransfer(index: number): Promise<number> {
  const [from, to] = [index % ACCOUNT_COUNT, (index + 1) % ACCOUNT_COUNT];
  const result = await client.sendTransfer({ id: createTransferId(), from, to, amount: 1n });
  if (!["saved", "credited"].includes(result.status)) throw new Error(`status ${result.status}`);
  return performance.now() - startMs - (1000 * index) / rate;
}

const calls = [];
while (calls.length < (rate * DURATION_MS) / 1000) {
  const dueCount = (rate * Math.min(performance.now() - startMs, DURATION_MS)) / 1000;
  while (calls.length < dueCount) calls.push(timeTransfer(calls.length));
  await sleep(1);
}
const latencies = (await Promise.all(calls)).sort((left, right) => left - right);
const { user, system } = process.cpuUsage(startUsage);
const getQuantile = (fraction: number) =>
  latencies[Math.floor(fraction * calls.length)]?.toFixed(0);
const cpuUs = ((user + system) / calls.length).toFixed(0);
console.log(
  `p50 ${getQuantile(0.5) ?? ""} ms, p99 ${getQuantile(0.99) ?? ""} ms, ${cpuUs} µs of CPU each`,
);
await client.close();
