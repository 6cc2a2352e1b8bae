/** Reading the results of writes that have an id. */

import { SHAPES } from "./generated/routes.js";
import { decodeJson } from "./json.js";
import type { ResponseReader } from "./request.js";
import { isUnsettled } from "./resend.js";
import type { Schemas, TransferResult } from "./types.js";

export type Results = TransferResult | Schemas["TransferResults"];

type EarlyResults = Schemas["TransferResults"] & { indexes: number[] };

const FINAL_RANK = 3;

export class ResultReader implements ResponseReader<Results> {
  private isHedged = false;
  private hasReportedRetryLater = false;

  constructor(private readonly rowCount: number) {}

  isValid(output: Results): boolean {
    const results = listResults(output);
    return results.length === this.rowCount && results.every(hasStatus);
  }

  isUnsettled(output: Results): boolean {
    return listResults(output).some(isUnsettled);
  }

  startHedge(): boolean {
    // A copy could save a row whose caller has been told that nothing was saved.
    return (this.isHedged = !this.hasReportedRetryLater);
  }

  isFinal(output: Results): boolean {
    return listResults(output).every((result) => getRank(result) === FINAL_RANK);
  }

  mergeOutputs(first: Results, second: Results): Results {
    const otherResults = listResults(second);
    const results = listResults(first).map((result, index) => {
      const other = otherResults[index] ?? result;
      return getRank(other) > getRank(result) ? other : result;
    });
    return { results };
  }

  /** Returns the results of the line that may be reported, with the indexes of their rows. */
  readEarlyLine(line: string): [number, TransferResult][] {
    const { indexes, results } = decodeJson(line, "TransferResults", SHAPES) as EarlyResults;
    const entries = results.map(
      (it, position) => [indexes[position], it] as [number, TransferResult],
    );
    const isRowIndex = (index: number) =>
      Number.isInteger(index) && index >= 0 && index < this.rowCount;
    if (!entries.every(([index, result]) => isRowIndex(index) && hasStatus(result))) {
      throw new Error("an early result has no row or no status");
    }
    if (this.isHedged) return entries.filter(([, result]) => getRank(result) === FINAL_RANK);
    this.hasReportedRetryLater ||= results.some((result) => result.status === "retry_later");
    return entries;
  }
}

export function listResults(output: Results): TransferResult[] {
  return "results" in output ? output.results : [output];
}

function hasStatus(result: TransferResult): boolean {
  return typeof result.status === "string" && typeof result.id === "string";
}

/** Of the answers to two copies of a row, the one of the higher rank is true of both. */
function getRank(result: TransferResult): number {
  if (isUnsettled(result)) return result.reason === "overloaded" ? 0 : 2;
  return result.status === "retry_later" ? 1 : FINAL_RANK;
}
