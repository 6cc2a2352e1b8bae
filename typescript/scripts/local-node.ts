/** A temporary one-node cluster. */

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

const runProgram = promisify(execFile);

/** Passes the path of `client.toml` to `use`. */
export async function runLocalNode<T>(use: (configPath: string) => Promise<T>): Promise<T> {
  const binary = process.env.BURSA_BINARY ?? "bursa";
  const directory = await mkdtemp(join(tmpdir(), "bursa-"));
  const [dataDirectory, configPath] = [
    join(directory, "data"),
    join(directory, "data/client.toml"),
  ];
  try {
    const flags = "--nodes 1 --base-port 0 --shards 1".split(" ");
    await runProgram(binary, ["init", "--data-dir", dataDirectory, ...flags]);
    const node = spawn(binary, ["node", "--data-dir", join(dataDirectory, "node-0")], {
      env: { ...process.env, BURSA_RUNTIME_DIR: join(directory, "runtime") },
      stdio: "ignore",
    });
    const exit = once(node, "exit");
    try {
      await runProgram(binary, ["status", "--wait", "60s", "--config", configPath]);
      return await use(configPath);
    } finally {
      node.kill("SIGKILL");
      await exit;
    }
  } finally {
    await rm(directory, { recursive: true });
  }
}
