/** The limit on a client's open requests, of which a stopped shard can fill only a share. */

import { AttemptError } from "./errors.js";

const SLOT_COUNT = 256;
/**
 * A queue gets a slot only while this many are free for each that it has. So one queue can have 52,
 * and each of n full queues about 256 / (n + 4), which leaves some for the others.
 */
const FREE_SLOT_RATIO = 4;
/** The requests for more shards share one queue. */
const QUEUE_SHARD_COUNT_MAX = 2;
const HASHED_NAME_COUNT_MAX = 8;

/** An account, a shard or the hash of a name. A wrong one costs only time. */
export type ShardKey = string | number | bigint;

export class Slots {
  usedCount = 0;
  private readonly usedCounts = new Map<string, number>();
  private readonly waiters = new Map<string, Set<() => void>>();

  /** Returns the function that releases the slot. */
  async acquireSlot(queue: string, timeoutMs: number): Promise<() => void> {
    await new Promise<void>((resolve, reject) => {
      const grantSlot = () => {
        clearTimeout(timer);
        resolve();
      };
      const waiters = this.waiters.get(queue) ?? new Set();
      const timer = setTimeout(() => {
        waiters.delete(grantSlot);
        if (waiters.size === 0) this.waiters.delete(queue);
        reject(new AttemptError("too many open requests", false));
      }, timeoutMs);
      this.waiters.set(queue, waiters.add(grantSlot));
      this.grantSlots(queue);
    });
    return () => {
      this.addUsedCount(queue, -1);
      for (const waitingQueue of [...this.waiters.keys()]) this.grantSlots(waitingQueue);
    };
  }

  private grantSlots(queue: string): void {
    const waiters = this.waiters.get(queue) ?? new Set();
    for (const grantSlot of waiters) {
      if (FREE_SLOT_RATIO * (this.usedCounts.get(queue) ?? 0) >= SLOT_COUNT - this.usedCount)
        return;
      this.addUsedCount(queue, 1);
      waiters.delete(grantSlot);
      // The queue moves to the end, so that queues take turns.
      this.waiters.delete(queue);
      if (waiters.size > 0) this.waiters.set(queue, waiters);
      grantSlot();
    }
  }

  private addUsedCount(queue: string, change: number): void {
    const count = (this.usedCounts.get(queue) ?? 0) + change;
    if (count === 0) this.usedCounts.delete(queue);
    else this.usedCounts.set(queue, count);
    this.usedCount += change;
  }
}

/** Returns the shards that a request waits for, as text. */
export function selectQueue(keys: readonly ShardKey[], shardCount: number | undefined): string {
  const shards = new Set<bigint>();
  for (const key of keys) {
    const value = BigInt(/^(?:fees:)?(\d+)/.exec(String(key))?.[1] ?? 0);
    shards.add(shardCount ? value % BigInt(shardCount) : value);
    if (shards.size > QUEUE_SHARD_COUNT_MAX) return "";
  }
  return [...shards].sort().join();
}

export interface AccountNames {
  external_id?: string | null;
  external_ids?: readonly string[];
  group?: string | null;
  shard?: number | null;
}

/** Returns the keys of a request that names accounts by their external ids or their owner. */
export function listOwnerKeys(names: AccountNames): ShardKey[] {
  if (typeof names.shard === "number") return [names.shard];
  const name = names.group ?? names.external_id;
  return (name ? [name] : (names.external_ids ?? [])).slice(0, HASHED_NAME_COUNT_MAX).map(hashName);
}

/** The hash of the server's `get_external_id_shard`. */
function hashName(name: unknown): bigint {
  let hash = 0xcbf2_9ce4_8422_2325n;
  for (const byte of Buffer.from(String(name))) {
    hash = BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x0100_0000_01b3n);
  }
  return hash ^ (hash >> 32n);
}
