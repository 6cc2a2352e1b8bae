import { ApiError, createUnknownOutcome, UnavailableError } from "./errors.js";
import { iteratePages } from "./pages.js";
import type { Transport } from "./transport.js";
import type { AccountId, Body, Query } from "./types.js";

/** With references and external ids of up to 128 bytes, a page stays below the limit on a body. */
const PAGE_LENGTH = 10_000;

/** One batch of a payer, which the ledger reserves and pays. Every call is safe to repeat. */
export class PayrollBatch {
  private readonly path;

  constructor(
    private readonly transport: Transport,
    payer: AccountId,
    batch: string,
  ) {
    this.path = { id: payer, batch };
  }

  /** With `replace`, the draft replaces a committed payroll that has ended. */
  async openDraft(terms: Body<"open_payroll">, options: Partial<Query<"open_payroll">> = {}) {
    const query = { ...options, revision: options.revision ?? (await this.readRevision()) };
    return this.transport.send("open_payroll", { path: this.path, query, body: terms });
  }

  /**
   * Replaces the draft's pages from `firstPage` on, and empties later ones while the draft has more
   * rows than its `row_count`. Returns the number of the next page.
   */
  async uploadRows(rows: Body<"upload_payroll_rows">["rows"], firstPage = 0): Promise<number> {
    const query = { revision: await this.readRevision() };
    const pageCount = Math.ceil(rows.length / PAGE_LENGTH);
    let previousCount;
    for (let index = 0; pageCount > 0; index++) {
      const path = { ...this.path, page: firstPage + index };
      const body = { rows: rows.slice(index * PAGE_LENGTH, (index + 1) * PAGE_LENGTH) };
      const { uploaded_count: count, row_count: countMax } = await this.transport
        .send("upload_payroll_rows", { path, query, body })
        .catch((error: unknown) => {
          throw error instanceof ApiError && index > 0 ? createUnknownOutcome(error) : error;
        });
      const wasEmpty = index >= pageCount && count === previousCount;
      if (index >= pageCount - 1 && (count <= countMax || wasEmpty)) break;
      previousCount = count;
    }
    return firstPage + pageCount;
  }

  /** Throws `ApiError` with the status 409 if the totals, the funds or a guard refuse the draft. */
  async commitDraft(overrides: Partial<Query<"commit_payroll">> = {}) {
    const query = { ...overrides, revision: overrides.revision ?? (await this.readRevision()) };
    return this.transport.send("commit_payroll", { path: this.path, query });
  }

  getStatus() {
    return this.transport.find("get_payroll", { path: this.path });
  }

  /** Returns once it is complete or cancelled. After a timeout, the ledger continues to pay it. */
  async waitUntilEnded() {
    const attempts = this.transport.scheduleAttempts()[Symbol.asyncIterator]();
    while (!(await attempts.next()).done) {
      const payroll = await this.transport.send("get_payroll", { path: this.path });
      if (payroll.state === "complete" || payroll.state === "cancelled") return payroll;
    }
    throw new UnavailableError(`payroll ${this.path.batch} has not ended within the timeout`);
  }

  /** Yields each row with its current result, in the order of the upload. */
  iterateRows() {
    const readPage = (cursor?: string) =>
      this.transport.send("get_payroll_rows", {
        path: this.path,
        query: { cursor, limit: PAGE_LENGTH },
      });
    return iteratePages(readPage, (page) => page.rows);
  }

  /** Stops the rows that are not paid, and frees their reservation. */
  cancelUnpaidRows() {
    return this.transport.sendAtVersion(
      "revision",
      () => this.readRevision(),
      (revision) => this.transport.send("cancel_payroll", { path: this.path, query: { revision } }),
    );
  }

  /** With this revision, a delayed copy of a request cannot follow a later write. */
  private async readRevision(): Promise<bigint> {
    return (await this.getStatus())?.revision ?? 0n;
  }
}
