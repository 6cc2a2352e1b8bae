/**
 * Leaving a failed node behind a load balancer.
 *
 * There a probe cannot reach the node of an open request, so that node cannot be told from a slow
 * shard. A slow request is therefore copied once, to a new connection whose node is ready, and stays
 * open itself. See journal/client-failover-behind-a-balancer.md.
 */

import { ApiError, AttemptError } from "./errors.js";
import type { Request, ResponseReader } from "./request.js";

const HEDGE_DELAY_MS = 1000;
/** The balancer may still pass connections to the failed node, so several are tried. */
const FIRST_DIAL_INTERVAL_MS = 100;
const DIAL_INTERVAL_FACTOR = 1.5;

/** Opens a connection, and sends the request if its node is ready and `claimCopy` returns true. */
type SendCopy<T> = (claimCopy: () => boolean) => Promise<T>;

/** Returns the output, and whether `original` is still open. The caller aborts what is open. */
export async function sendHedged<T>(
  request: Request,
  reader: ResponseReader<T>,
  original: Promise<T>,
  sendCopy: SendCopy<T>,
): Promise<[output: T, isUnanswered: boolean]> {
  let isOpen = true;
  let copy: Promise<T> | undefined;
  let timer: NodeJS.Timeout | undefined;
  const finalOutput = new Promise<T>((resolve, reject) => {
    const awaitOutcome = (sent: Promise<T>) =>
      sent.then(
        (output) => {
          if (reader.isFinal?.(output) ?? true) resolve(output);
        },
        (error: unknown) => {
          if (error instanceof ApiError && !request.isWrite) reject(error);
        },
      );
    const startCopy = (dialIntervalMs: number) => {
      const candidate = sendCopy(() => {
        if (copy !== undefined || !isOpen || reader.startHedge?.() === false) return false;
        clearTimeout(timer);
        void awaitOutcome((copy = candidate));
        return true;
      });
      candidate.catch(() => undefined);
      timer = setTimeout(startCopy, dialIntervalMs, dialIntervalMs * DIAL_INTERVAL_FACTOR);
    };
    timer = setTimeout(startCopy, request.holdMs + HEDGE_DELAY_MS, FIRST_DIAL_INTERVAL_MS);
    const markAnswered = () => (isOpen = false);
    original.then(markAnswered, markAnswered);
    void awaitOutcome(original).then(() => {
      // A final output of the copy resolves this promise first.
      const outcomes = Promise.allSettled(copy ? [original, copy] : [original]);
      outcomes.then((it) => combineOutcomes(reader, it)).then(resolve, reject);
    });
  });
  try {
    return [await finalOutput, copy !== undefined && isOpen];
  } finally {
    isOpen = false;
    clearTimeout(timer);
  }
}

/** A refusal or a `retry_later` is true only if the other copy has had no effect either. */
function combineOutcomes<T>(reader: ResponseReader<T>, outcomes: PromiseSettledResult<T>[]): T {
  const outputs = outcomes.flatMap((it) => (it.status === "fulfilled" ? [it.value] : []));
  const errors = outcomes.flatMap((it) => (it.status === "rejected" ? [it.reason as Error] : []));
  if (errors.length === 0) {
    return outputs.reduce((first, second) => reader.mergeOutputs?.(first, second) ?? first);
  }
  if (outcomes.length === 1) throw errors[0] as Error;
  const [first, second] = errors.filter((error) => error instanceof ApiError);
  // A refused commit of a payroll advances its revision, which fails the other copy.
  if (first && second) throw first.field === "revision" ? second : first;
  const isResumable = errors.every((error) => error instanceof AttemptError && error.isResumable);
  const detail = [...new Set(errors.map((error) => error.message))].join("; ");
  throw new AttemptError(detail, true, isResumable);
}
