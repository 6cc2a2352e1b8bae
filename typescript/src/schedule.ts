import { setTimeout as sleep } from "node:timers/promises";

const FIRST_DELAY_MS = 10;
const DELAY_MS_MAX = 500;

/** Yields the milliseconds left for each attempt, with jittered backoff, until the timeout. */
export class AttemptSchedule {
  private retryAfterMs = 0;

  constructor(
    private readonly timeoutMs: number,
    private readonly isStopped: () => boolean,
  ) {}

  /** Makes the next attempt wait for at least `delayMs`, or drops it if that is too long. */
  postponeNext(delayMs: number): void {
    this.retryAfterMs = Math.max(this.retryAfterMs, delayMs);
  }

  /** Returns a schedule of `timeoutMs` whose first attempt is immediate. */
  restart(timeoutMs: number): AttemptSchedule {
    return new AttemptSchedule(timeoutMs, this.isStopped);
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<number, void> {
    const deadline = performance.now() + this.timeoutMs;
    yield this.timeoutMs;
    let backoffMs = FIRST_DELAY_MS;
    while (performance.now() + this.retryAfterMs + backoffMs < deadline && !this.isStopped()) {
      await sleep(this.retryAfterMs + (backoffMs * (1 + Math.random())) / 2);
      this.retryAfterMs = 0;
      yield Math.max(deadline - performance.now(), FIRST_DELAY_MS);
      backoffMs = Math.min(2 * backoffMs, DELAY_MS_MAX);
    }
  }
}
