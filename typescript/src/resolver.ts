/** Host name lookups that a slow nameserver delays only once. */

import type { LookupAddress } from "node:dns";
import dns from "node:dns/promises";
import { setTimeout as sleep } from "node:timers/promises";

import { shuffle } from "./shuffle.js";

/** After this long, the previous addresses are used. A silent nameserver delays a lookup by 5 s. */
const REFRESH_TIMEOUT_MS = 100;

const knownAddresses = new Map<string, LookupAddress[]>();
/** An open lookup is shared, and outlives the callers that wait for it. */
const lookups = new Map<string, { result: Promise<unknown>; timeout: Promise<void> }>();

/** The addresses are shuffled, so that no failed one stays first. */
export async function resolveHost(host: string): Promise<LookupAddress[]> {
  let lookup = lookups.get(host);
  if (lookup === undefined) {
    lookup = {
      result: refreshAddresses(host),
      timeout: sleep(REFRESH_TIMEOUT_MS, undefined, { ref: false }),
    };
    lookups.set(host, lookup);
  }
  await (knownAddresses.has(host) ? Promise.race([lookup.result, lookup.timeout]) : lookup.result);
  const addresses = knownAddresses.get(host);
  if (addresses === undefined) throw await lookup.result;
  return shuffle(addresses);
}

/** Looks up one host at a time, since Node.js runs only two lookups at once. */
export async function loadHosts(hosts: readonly string[], signal: AbortSignal): Promise<void> {
  for (const host of hosts) {
    if (!signal.aborted && !knownAddresses.has(host)) await resolveHost(host).catch(() => []);
  }
}

/** Returns the error, if any. */
async function refreshAddresses(host: string): Promise<unknown> {
  try {
    knownAddresses.set(host, await dns.lookup(host, { all: true }));
    return undefined;
  } catch (error) {
    // The address of a deleted name may belong to another host by now.
    if ((error as NodeJS.ErrnoException).code === "ENOTFOUND") knownAddresses.delete(host);
    return error;
  } finally {
    lookups.delete(host);
  }
}
