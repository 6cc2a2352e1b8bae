/** Resending writes that have an id, without misreporting an outcome. */

import { ApiError, AttemptError } from "./errors.js";
import type { AttemptSchedule } from "./schedule.js";
import type { TransferResult } from "./types.js";

/** An `incomplete` transaction stays so until it is funded, so a resend would only repeat that. */
export function isUnsettled(result: TransferResult): boolean {
  return result.status === "unknown" && result.reason !== "incomplete";
}

export function createTimeoutResult(id: string): TransferResult {
  return { id, status: "unknown", reason: "timeout", replayed: false };
}

/**
 * Resends each row whose outcome is unknown, until it is known or `attempts` ends. Reports each
 * row's result once, as soon as it has one. Throws a refusal only if nothing can have been saved.
 */
export async function settleRows<Row extends { id: string }>(
  rows: readonly Row[],
  attempts: AttemptSchedule,
  sendAttempt: (rows: readonly Row[], msLeft: number) => Promise<TransferResult[]>,
  reportResult: (row: Row, result: TransferResult) => void,
): Promise<void> {
  let openRows = rows;
  // An earlier attempt of these may still land. A later `retry_later` or `overloaded` covers only
  // its own attempt, so reporting it would wrongly tell the caller that nothing can be saved.
  const doubtfulRows = new Set<Row>();
  const shedResults = new Map<Row, TransferResult>();
  const settleRow = (row: Row, answer: TransferResult | undefined): boolean => {
    if (answer?.status === "unknown" && answer.reason === "overloaded") {
      shedResults.set(row, answer);
    } else if (answer === undefined || isUnsettled(answer)) {
      doubtfulRows.add(row);
    } else if (answer.status !== "retry_later" || !doubtfulRows.has(row)) {
      reportResult(row, answer);
      return true;
    }
    attempts.postponeNext(answer?.retry_after_ms ?? 0);
    return false;
  };
  for await (const msLeft of attempts) {
    try {
      const answers = await sendAttempt(openRows, msLeft);
      openRows = openRows.filter((row, index) => !settleRow(row, answers[index]));
      if (openRows.length === 0) return;
    } catch (error) {
      const mayHaveEffect = openRows.length < rows.length || doubtfulRows.size > 0;
      if (error instanceof ApiError && mayHaveEffect) break;
      if (!(error instanceof AttemptError)) throw error;
      if (error.wasSent) openRows.forEach((row) => doubtfulRows.add(row));
    }
  }
  for (const row of openRows) {
    const shedResult = doubtfulRows.has(row) ? undefined : shedResults.get(row);
    reportResult(row, shedResult ?? createTimeoutResult(row.id));
  }
}
