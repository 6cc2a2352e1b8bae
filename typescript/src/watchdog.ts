/**
 * Leaving a failed node before its requests time out.
 *
 * A paused node and a slow shard both send nothing, so no timeout suits both. A request therefore
 * stays on its node until another node is in a better state. See journal/client-failover.md.
 */

import type { Connections } from "./connections.js";

const CHECK_INTERVAL_MS = 500;
const PROBE_TIMEOUT_MS = 750;
const CANDIDATE_COUNT_MAX = 2;

enum Readiness {
  Silent,
  Unready,
  Ready,
}

export class Watchdog {
  private candidateOffset = 0;
  /** All open requests of a node share one check per interval. */
  private readonly checks = new Map<number, Promise<number | undefined>>();

  constructor(private readonly connections: Connections) {}

  /**
   * Calls `leaveNode` with a better node than `index`, unless the returned function is called
   * first. A healthy node may hold the request for `holdMs`.
   */
  watchRequest(
    index: number,
    holdMs: number,
    leaveNode: (betterIndex: number) => void,
  ): () => void {
    let isOpen = this.connections.endpoints.length > 1;
    const runCheck = async () => {
      const betterIndex = isOpen ? await this.shareCheck(index) : undefined;
      if (!isOpen) return;
      if (betterIndex === undefined) timer.refresh();
      else leaveNode(betterIndex);
    };
    const timer = setTimeout(() => void runCheck(), holdMs + CHECK_INTERVAL_MS);
    return () => {
      isOpen = false;
      clearTimeout(timer);
    };
  }

  private shareCheck(index: number): Promise<number | undefined> {
    let check = this.checks.get(index);
    if (check === undefined) {
      check = this.findBetterNode(index);
      this.checks.set(index, check);
      const expireCheck = () => this.checks.delete(index);
      void check.then(() => setTimeout(expireCheck, CHECK_INTERVAL_MS / 2).unref());
    }
    return check;
  }

  private async findBetterNode(index: number): Promise<number | undefined> {
    const responseCount = this.connections.responseCounts[index];
    const ownReadiness = await this.probeReadiness(index);
    if (ownReadiness === Readiness.Ready) return undefined;
    const nodeCount = this.connections.endpoints.length;
    for (let count = 0; count < Math.min(CANDIDATE_COUNT_MAX, nodeCount - 1); count++) {
      this.candidateOffset = (this.candidateOffset % (nodeCount - 1)) + 1;
      const candidate = (index + this.candidateOffset) % nodeCount;
      if ((await this.probeReadiness(candidate)) <= ownReadiness) continue;
      // A probe also times out while this process is busy.
      const hasResponded = this.connections.responseCounts[index] !== responseCount;
      return ownReadiness === Readiness.Silent && hasResponded ? undefined : candidate;
    }
    return undefined;
  }

  private probeReadiness(index: number): Promise<Readiness> {
    const request = { method: "GET", path: "/readyz", isUnlimited: true };
    return this.connections.exchange(index, request, AbortSignal.timeout(PROBE_TIMEOUT_MS)).then(
      ({ status }) => (status === 200 ? Readiness.Ready : Readiness.Unready),
      () => Readiness.Silent,
    );
  }
}
