import { readFile } from "node:fs/promises";
import { dirname, resolve } from "node:path";

import { parse } from "smol-toml";

export interface ClientOptions {
  /** The URLs of the nodes. */
  endpoints: readonly string[];
  token: string;
  /** The cluster's CA certificate, in PEM format. */
  ca?: string;
  /** The nodes whose certificates are no longer trusted. */
  removedNodes?: readonly number[];
  /** How long a call may take, resends included. Defaults to 30,000. */
  timeoutMs?: number;
}

/** Reads the `client.toml` that `bursa init` wrote. */
export async function loadConfig(path: string): Promise<ClientOptions> {
  const text = await readFile(path, "utf8");
  let config;
  try {
    config = parse(text);
  } catch {
    // The parser's message would quote the lines around the fault, and with them the token.
    throw new TypeError(`${path} is not valid TOML`);
  }
  const { endpoints, token, ca_file: caFile, removed_nodes: removedNodes } = config;
  if (!Array.isArray(endpoints) || typeof token !== "string") {
    throw new TypeError(`${path} must have a list endpoints and a string token`);
  }
  const caPath = typeof caFile === "string" ? resolve(dirname(path), caFile) : undefined;
  return {
    endpoints: endpoints as string[],
    token,
    ca: caPath && (await readFile(caPath, "utf8")),
    removedNodes: removedNodes as number[] | undefined,
  };
}
