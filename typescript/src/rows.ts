/** Writes that have an id and a transfer's statuses. Concurrent single ones share a request. */

import { ApiError } from "./errors.js";
import { encodeJson } from "./json.js";
import { createRequest } from "./request.js";
import { createUnknownResult, type SendAttempt, settleRows } from "./resend.js";
import { listResults, ResultReader, type Results } from "./results.js";
import type { ShardKey } from "./slots.js";
import type { Transport } from "./transport.js";
import type { AccountId, AccountReference, TransferResult, WaitOptions } from "./types.js";

/** By operation, the field that lists the rows. The others take one row as their body, and may have its payer in their path. */
const LIST_FIELDS = {
  submit_transfers: "transfers",
  submit_transactions: "transactions",
  create_holds: "holds",
  capture_holds: "captures",
  void_holds: "voids",
  mint_money: undefined,
  burn_money: undefined,
  collect_fees: undefined,
  seize_money: undefined,
} as const;

const BATCH_LENGTH_MAX = 16_384;
const BATCH_BYTES_MAX = 4 * 2 ** 20 - 1024;
const UNSETTLED_ID_COUNT_MAX = 65_536;

/**
 * A batch is collected for this long per open request. A lone call thus never waits, and a stalled
 * request blocks no later one, while open requests grow only with the root of the latency.
 */
const DELAY_PER_REQUEST_MS = 2;

type Operation = keyof typeof LIST_FIELDS;

interface Row {
  id: string;
  payer: AccountReference;
  json: string;
  /** The payees, with `wait=credited`. */
  shardKeys: ShardKey[];
}

interface Call extends Row {
  resolve: (result: TransferResult) => void;
  reject: (error: unknown) => void;
}

export class RowSender {
  /** By operation and stage, the calls that wait for their request, and the open requests. */
  private readonly queues = new Map<string, { calls: Call[]; requestCount: number }>();
  /** The payers and ids that this client has sent without a final result, oldest first. */
  private readonly unsettledIds = new Set<string>();

  constructor(private readonly transport: Transport) {}

  isUnsettled(payer: AccountReference, id: string): boolean {
    return this.unsettledIds.has(`${payer}/${id}`);
  }

  sendRow(
    operation: Operation,
    row: { id: string },
    payer: AccountReference,
    { wait }: WaitOptions,
  ) {
    return new Promise<TransferResult>((resolve, reject) => {
      this.transport.requireOpen();
      const call = { ...createRow(row, payer, wait), resolve, reject };
      if (LIST_FIELDS[operation] === undefined) {
        void this.sendCalls(operation, { wait }, [call]);
        return;
      }
      const key = `${operation}/${wait ?? "saved"}`;
      const queue = this.queues.get(key) ?? { calls: [], requestCount: 0 };
      this.queues.set(key, queue);
      if (queue.calls.push(call) > 1) return;
      const flushQueue = () => {
        for (const batch of splitRows(queue.calls.splice(0))) {
          queue.requestCount++;
          void this.sendCalls(operation, { wait }, batch).then(() => queue.requestCount--);
        }
      };
      setImmediate(() => {
        if (queue.requestCount === 0) flushQueue();
        else setTimeout(flushQueue, DELAY_PER_REQUEST_MS * queue.requestCount);
      });
    });
  }

  /** A refusal that follows other results ends the call with the remaining ones `unknown`. */
  async sendRows<Value extends { id: string }>(
    operation: Operation,
    values: Iterable<Value>,
    getPayer: (value: Value) => AccountReference,
    options: WaitOptions,
  ): Promise<TransferResult[]> {
    this.transport.requireOpen();
    const rows = Array.from(values, (value) => createRow(value, getPayer(value), options.wait));
    const results = new Map<Row, TransferResult>();
    let detail: string | undefined;
    try {
      for (const batch of splitRows(rows)) {
        await this.sendBatch(operation, options, batch, (row, result) => results.set(row, result));
      }
    } catch (error) {
      if (results.size === 0) throw error;
      const cause = error instanceof Error ? error.message : String(error);
      detail = `the request that starts at index ${results.size} got ${cause}`;
    }
    return rows.map(
      (row) => results.get(row) ?? this.recordResult(row, createUnknownResult(row.id, detail)),
    );
  }

  private async sendCalls(
    operation: Operation,
    options: WaitOptions,
    calls: Call[],
  ): Promise<void> {
    try {
      await this.sendBatch(
        operation,
        options,
        calls,
        (call, result) => {
          call.resolve(result);
        },
        (call, error) => {
          call.reject(error);
        },
      );
    } catch (error) {
      for (const call of calls) call.reject(error);
    }
  }

  /** With `reportRefusal`, the rows are different callers', and none waits for another's outcome. */
  private sendBatch<R extends Row>(
    operation: Operation,
    { wait }: WaitOptions,
    batch: R[],
    reportResult: (row: R, result: TransferResult) => void,
    reportRefusal?: (row: R, error: ApiError) => void,
  ): Promise<void> {
    const [request, field] = [
      createRequest(operation, { path: { id: batch[0]?.payer as AccountId }, query: { wait } }),
      LIST_FIELDS[operation],
    ];
    const isMerged = reportRefusal !== undefined && field !== undefined;
    // The queue bounds its own requests, but not the halves of a refused one.
    let isUnlimited = isMerged;
    const sendAttempt: SendAttempt<R> = async (rows, msLeft, recordEarlyAnswer) => {
      const list = rows.map((row) => row.json).join();
      const body = field === undefined ? list : `{"${field}":[${list}]}`;
      const reader = new ResultReader(rows.length);
      const handleEarlyLine = (line: string) => {
        for (const [index, result] of reader.readEarlyLine(line)) {
          recordEarlyAnswer(rows[index] as R, result);
        }
      };
      const shardKeys = isUnlimited ? [] : rows.flatMap((row) => [row.payer, ...row.shardKeys]);
      const attempt = {
        ...request,
        body,
        isUnlimited,
        shardKeys,
        ...(isMerged && { handleEarlyLine }),
      };
      try {
        return listResults(await this.transport.sendOnce<Results>(attempt, msLeft, reader));
      } catch (error) {
        if (error instanceof ApiError) isUnlimited = false;
        throw error;
      }
    };
    const handleResult = (row: R, result: TransferResult) => {
      reportResult(row, this.recordResult(row, result));
    };
    const attempts = this.transport.scheduleAttempts();
    return settleRows(batch, attempts, sendAttempt, handleResult, reportRefusal);
  }

  private recordResult({ payer, id }: Row, result: TransferResult): TransferResult {
    if (result.status === "unknown" || result.status === "retry_later") {
      this.unsettledIds.add(`${payer}/${id}`);
      if (this.unsettledIds.size > UNSETTLED_ID_COUNT_MAX) {
        this.unsettledIds.delete(this.unsettledIds.values().next().value as string);
      }
    }
    return result;
  }
}

function createRow(value: { id: string }, payer: AccountReference, wait: WaitOptions["wait"]): Row {
  const shardKeys = wait === "credited" ? listPayees(value) : [];
  return { id: value.id, payer, json: encodeJson(value), shardKeys };
}

/** Tolerates an invalid row, which is the node's to refuse. */
function listPayees(row: unknown): ShardKey[] {
  const { to, legs, postings } = (row ?? {}) as {
    to?: ShardKey;
    legs?: unknown;
    postings?: unknown;
  };
  const parts = legs ?? postings;
  if (Array.isArray(parts)) return parts.flatMap(listPayees);
  return to === undefined ? [] : [to];
}

function* splitRows<R extends Row>(rows: readonly R[]): Generator<R[]> {
  let [batch, byteCount] = [[] as R[], 0];
  for (const row of rows) {
    const rowBytes = Buffer.byteLength(row.json) + 1;
    if (
      batch.length === BATCH_LENGTH_MAX ||
      (byteCount > 0 && byteCount + rowBytes > BATCH_BYTES_MAX)
    ) {
      yield batch;
      [batch, byteCount] = [[], 0];
    }
    batch.push(row);
    byteCount += rowBytes;
  }
  if (batch.length > 0) yield batch;
}
