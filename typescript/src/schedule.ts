import { setTimeout as sleep } from "node:timers/promises";

const FIRST_DELAY_MS = 10;
const DELAY_MS_MAX = 500;

/**
 * Yields the milliseconds left for each attempt, with jittered backoff, until the timeout.
 * `closeSignal` ends it too, but never before the first attempt.
 */
export class AttemptSchedule {
  private retryAfterMs = 0;

  constructor(
    private readonly timeoutMs: number,
    private readonly closeSignal: AbortSignal,
  ) {}

  /** Makes the next attempt wait for at least `delayMs`, or drops it if that is too long. */
  postponeNext(delayMs: number): void {
    this.retryAfterMs = Math.max(this.retryAfterMs, delayMs);
  }

  /** Returns a schedule of `timeoutMs` whose first attempt is immediate. */
  restart(timeoutMs: number): AttemptSchedule {
    return new AttemptSchedule(timeoutMs, this.closeSignal);
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<number, void> {
    const deadline = performance.now() + this.timeoutMs;
    yield this.timeoutMs;
    let backoffMs = FIRST_DELAY_MS;
    while (performance.now() + this.retryAfterMs + backoffMs < deadline) {
      const delayMs = this.retryAfterMs + (backoffMs * (1 + Math.random())) / 2;
      if (!(await sleep(delayMs, true, { signal: this.closeSignal }).catch(() => false))) return;
      this.retryAfterMs = 0;
      yield Math.max(deadline - performance.now(), FIRST_DELAY_MS);
      backoffMs = Math.min(2 * backoffMs, DELAY_MS_MAX);
    }
  }
}
