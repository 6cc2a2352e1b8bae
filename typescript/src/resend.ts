/** Resending writes that have an id, without misreporting an outcome. */

import { ApiError, AttemptError } from "./errors.js";
import type { AttemptSchedule } from "./schedule.js";
import type { TransferResult } from "./types.js";

/** An `incomplete` transaction stays so until it is funded, so a resend would only repeat that. */
export function isUnsettled(result: TransferResult): boolean {
  return result.status === "unknown" && result.reason !== "incomplete";
}

/** Without the `detail` of a refusal, the reason is the timeout. */
export function createUnknownResult(id: string, detail?: string): TransferResult {
  const cause = detail === undefined ? { reason: "timeout" } : { reason: "refused", detail };
  return { id, status: "unknown", ...cause, replayed: false };
}

export type SendAttempt<Row> = (
  rows: readonly Row[],
  msLeft: number,
  recordEarlyAnswer: (row: Row, answer: TransferResult) => void,
) => Promise<TransferResult[]>;

/**
 * Resends each row whose outcome is unknown, until it is known or `attempts` ends. Reports each
 * row's result once, as soon as it has one. Throws a refusal only if nothing can have been saved.
 * With `reportRefusal`, each row is another caller's, and gets only its own refusal.
 */
export async function settleRows<Row extends { id: string }>(
  rows: readonly Row[],
  attempts: AttemptSchedule,
  sendAttempt: SendAttempt<Row>,
  reportResult: (row: Row, result: TransferResult) => void,
  reportRefusal?: (row: Row, error: ApiError) => void,
): Promise<void> {
  const openRows = new Set(rows);
  // An earlier attempt of these may still land. A later `retry_later` or `overloaded` covers only
  // its own attempt, so reporting it would wrongly tell the caller that nothing can be saved.
  const doubtfulRows = new Set<Row>();
  const shedResults = new Map<Row, TransferResult>();
  const recordAnswer = (row: Row, answer: TransferResult | undefined) => {
    if (answer?.status === "unknown" && answer.reason === "overloaded") {
      shedResults.set(row, answer);
    } else if (answer === undefined || isUnsettled(answer)) {
      doubtfulRows.add(row);
    } else if (answer.status !== "retry_later" || !doubtfulRows.has(row)) {
      if (openRows.delete(row)) reportResult(row, answer);
    }
  };
  const settlePart = async (part: readonly Row[], attempts: AttemptSchedule): Promise<void> => {
    let refusal: string | undefined;
    for await (const msLeft of attempts) {
      try {
        const answers = await sendAttempt(part, msLeft, recordAnswer);
        for (const [index, row] of part.entries()) {
          recordAnswer(row, answers[index]);
          if (openRows.has(row)) attempts.postponeNext(answers[index]?.retry_after_ms ?? 0);
        }
      } catch (error) {
        if (error instanceof ApiError) {
          refusal = error.message;
          await handleRefusal(part, error, msLeft);
          break;
        }
        if (!(error instanceof AttemptError)) throw error;
        if (error.wasSent) part.forEach((row) => doubtfulRows.add(row));
      }
      part = part.filter((row) => openRows.has(row));
      if (part.length === 0) return;
    }
    for (const row of part.filter((row) => openRows.delete(row))) {
      const shedResult = doubtfulRows.has(row) ? undefined : shedResults.get(row);
      reportResult(row, shedResult ?? createUnknownResult(row.id, refusal));
    }
  };
  const handleRefusal = async (part: readonly Row[], error: ApiError, msLeft: number) => {
    if (reportRefusal === undefined) {
      if (openRows.size === rows.length && doubtfulRows.size === 0) throw error;
    } else if (part.length > 1 && error.status !== 401) {
      // A refused request saves nothing, and one row can be its only cause.
      const halves = [part.slice(0, part.length >> 1), part.slice(part.length >> 1)];
      await Promise.all(halves.map((half) => settlePart(half, attempts.restart(msLeft))));
    } else {
      for (const row of part) {
        if (!doubtfulRows.has(row) && openRows.delete(row)) reportRefusal(row, error);
      }
    }
  };
  await settlePart(rows, attempts);
}
