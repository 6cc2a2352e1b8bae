/** Requests with failover between nodes. */

import { setMaxListeners } from "node:events";

import type { ClientOptions } from "./config.js";
import { ApiError, AttemptError, createUnknownOutcome, UnavailableError } from "./errors.js";
import { Nodes } from "./nodes.js";
import { createRequest, type Request, type ResponseReader } from "./request.js";
import { AttemptSchedule } from "./schedule.js";
import type { OperationId, Output, RequestParts } from "./types.js";

const DEFAULT_TIMEOUT_MS = 30_000;
/** A longer wait takes several requests, so that a resend always has time for its own wait. */
const LONG_POLL_MS_MAX = 5000;
const CLOSED_MESSAGE = "the client is closed";

export class Transport {
  readonly longPollMs: number;
  private readonly nodes: Nodes;
  private readonly timeoutMs: number;
  private readonly closeController = new AbortController();

  constructor(options: ClientOptions) {
    this.timeoutMs = options.timeoutMs ?? DEFAULT_TIMEOUT_MS;
    if (!(this.timeoutMs > 0)) {
      throw new RangeError(`timeoutMs is ${this.timeoutMs}, but must be positive`);
    }
    this.longPollMs = Math.ceil(Math.min(LONG_POLL_MS_MAX, this.timeoutMs / 4));
    // Each call that waits to resend listens to it.
    setMaxListeners(0, this.closeController.signal);
    this.nodes = new Nodes(options, this.closeController.signal);
  }

  close(): Promise<void> {
    this.closeController.abort(new Error(CLOSED_MESSAGE));
    return this.nodes.close();
  }

  requireOpen(): void {
    if (this.closeController.signal.aborted) throw new UnavailableError(CLOSED_MESSAGE);
  }

  scheduleAttempts(extraMs = 0): AttemptSchedule {
    return new AttemptSchedule(this.timeoutMs + extraMs, this.closeController.signal);
  }

  /** Sends the request until a node answers. */
  async send<Id extends OperationId>(
    id: Id,
    parts: RequestParts<Id>,
    reader: ResponseReader<Output<Id>> = {},
  ): Promise<Output<Id>> {
    const request = createRequest(id, parts);
    const errors: AttemptError[] = [];
    for await (const msLeft of this.scheduleAttempts(request.holdMs)) {
      try {
        return await this.sendOnce(request, msLeft, reader);
      } catch (error) {
        if (error instanceof ApiError && request.isWrite && errors.some((it) => it.wasSent)) {
          // A cancel that names the payee has that outcome on every attempt.
          if (error.status !== 409 || error.field !== "id") throw createUnknownOutcome(error);
        }
        if (!(error instanceof AttemptError)) throw error;
        errors.push(error);
        if (error.wasSent && !request.isIdempotent) break;
      }
    }
    // The deadline may have cut the last attempt short, so its timeout alone hides the cause.
    const details = [...new Set(errors.slice(-2).map((error) => error.message))].join("; then ");
    throw new UnavailableError(`${id}: ${details}`);
  }

  /** Like `send`, but returns `undefined` if what the request names does not exist. */
  async find<Id extends OperationId>(
    id: Id,
    parts: RequestParts<Id>,
  ): Promise<Output<Id> | undefined> {
    try {
      return await this.send(id, parts);
    } catch (error) {
      const isMissing = error instanceof ApiError && error.status === 404;
      if (isMissing && ["id", "uuid", "batch", "external_id"].includes(error.field ?? ""))
        return undefined;
      throw error;
    }
  }

  /** Sends a write with the current version, so that a delayed copy of it changes nothing. */
  async sendAtVersion<T>(
    parameter: string,
    readVersion: () => Promise<bigint>,
    sendWrite: (version: bigint) => Promise<T>,
  ): Promise<T> {
    const attempts = this.scheduleAttempts()[Symbol.asyncIterator]();
    while (!(await attempts.next()).done) {
      const version = await readVersion();
      try {
        return await sendWrite(version);
      } catch (error) {
        if (!(error instanceof ApiError && error.status === 409 && error.field === parameter)) {
          throw error;
        }
      }
    }
    throw new UnavailableError(`${parameter} kept changing`);
  }

  sendOnce<T>(request: Request, msLeft: number, reader: ResponseReader<T>): Promise<T> {
    return this.nodes.runAttempt(request, msLeft, reader);
  }
}
