/**
 * Leaving a failed node before its requests time out.
 *
 * A paused node and a slow shard both send nothing, so no timeout suits both. A request therefore
 * stays on its node until another node is in a better state. See journal/client-failover.md.
 */

import { setTimeout as sleep } from "node:timers/promises";

import { type Connections, READINESS_REQUEST } from "./connections.js";

const CHECK_INTERVAL_MS = 500;
const PROBE_TIMEOUT_MS = 750;
/** They are probed at once, since a zone's nodes fail together. */
const CANDIDATE_COUNT_MAX = 8;

enum Readiness {
  Silent,
  Unready,
  Ready,
}

export class Watchdog {
  private candidateOffset = 0;
  /** By node, the check that its requests share. */
  private readonly checks = new Map<number, Promise<boolean>>();

  constructor(
    private readonly connections: Connections,
    private readonly leaveNode: (index: number, betterIndex: number) => void,
  ) {}

  /** Calls `abandon` once a check has left node `index`, unless the result is called first. */
  watchRequest(index: number, abandon: () => void): () => void {
    let isOpen = true;
    const runCheck = async () => {
      const hasLeft = await this.startCheck(index);
      if (!isOpen) return;
      if (hasLeft) abandon();
      else timer.refresh();
    };
    const timer = setTimeout(() => void runCheck(), CHECK_INTERVAL_MS);
    return () => {
      isOpen = false;
      clearTimeout(timer);
    };
  }

  /** The check outlives its requests. Its result is whether it has left node `index`. */
  startCheck(index: number): Promise<boolean> {
    let check = this.checks.get(index);
    if (check === undefined) {
      check = this.checkNode(index);
      this.checks.set(index, check);
      const interval = sleep(CHECK_INTERVAL_MS, undefined, { ref: false });
      void Promise.all([check, interval]).then(() => this.checks.delete(index));
    }
    return check;
  }

  private async checkNode(index: number): Promise<boolean> {
    if (this.connections.endpoints.length === 1) return false;
    const responseCount = this.connections.responseCounts[index];
    const ownProbe = this.probeReadiness(index);
    const delay = sleep(CHECK_INTERVAL_MS / 2, undefined, { ref: false });
    if ((await Promise.race([ownProbe, delay])) === Readiness.Ready) return false;
    const bestCandidate = this.findBestCandidate(index);
    const ownReadiness = await ownProbe;
    if (ownReadiness === Readiness.Ready) return false;
    const [readiness, candidate] = await bestCandidate;
    // A probe also times out while this process is busy.
    const hasResponded = this.connections.responseCounts[index] !== responseCount;
    if (readiness <= ownReadiness || (ownReadiness === Readiness.Silent && hasResponded)) {
      return false;
    }
    this.leaveNode(index, candidate);
    return true;
  }

  private findBestCandidate(index: number): Promise<[Readiness, number]> {
    const nodeCount = this.connections.endpoints.length;
    let openCount = Math.min(CANDIDATE_COUNT_MAX, nodeCount - 1);
    let best: [Readiness, number] = [Readiness.Silent, index];
    return new Promise((resolve) => {
      for (let count = 0; count < openCount; count++) {
        this.candidateOffset = (this.candidateOffset % (nodeCount - 1)) + 1;
        const candidate = (index + this.candidateOffset) % nodeCount;
        void this.probeReadiness(candidate).then((readiness) => {
          if (readiness > best[0]) best = [readiness, candidate];
          if (--openCount === 0 || readiness === Readiness.Ready) resolve(best);
        });
      }
    });
  }

  private probeReadiness(index: number): Promise<Readiness> {
    return this.connections
      .exchange(index, READINESS_REQUEST, { timeoutMs: PROBE_TIMEOUT_MS })
      .then(
        ({ status }) => (status === 200 ? Readiness.Ready : Readiness.Unready),
        () => Readiness.Silent,
      );
  }
}
