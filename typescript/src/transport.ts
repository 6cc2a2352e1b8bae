/** Requests with failover between nodes. */

import type { ClientOptions } from "./config.js";
import { Connections, type HttpResponse } from "./connections.js";
import {
  ApiError,
  AttemptError,
  BursaError,
  createUnknownOutcome,
  UnavailableError,
} from "./errors.js";
import { SHAPES } from "./generated/routes.js";
import { decodeJson } from "./json.js";
import { createRequest, type Request } from "./request.js";
import { AttemptSchedule } from "./schedule.js";
import type { OperationId, Output, RequestParts } from "./types.js";
import { Watchdog } from "./watchdog.js";

const DEFAULT_TIMEOUT_MS = 30_000;

/** Uses one node until an attempt fails, and then the next. */
export class Transport {
  private readonly connections: Connections;
  private readonly watchdog: Watchdog;
  private readonly timeoutMs: number;
  private nodeIndex: number;
  private isClosed = false;

  constructor(options: ClientOptions) {
    this.timeoutMs = options.timeoutMs ?? DEFAULT_TIMEOUT_MS;
    if (!(this.timeoutMs > 0)) {
      throw new RangeError(`timeoutMs is ${this.timeoutMs}, but must be positive`);
    }
    this.connections = new Connections(options);
    this.watchdog = new Watchdog(this.connections);
    this.nodeIndex = Math.floor(Math.random() * options.endpoints.length);
  }

  close(): Promise<void> {
    this.isClosed = true;
    return this.connections.close();
  }

  scheduleAttempts(extraMs = 0): AttemptSchedule {
    if (this.isClosed) throw new BursaError("the client is closed");
    return new AttemptSchedule(this.timeoutMs + extraMs, () => this.isClosed);
  }

  /** Sends the request until a node answers. See `sendOnce` for `isUnsettled`. */
  async send<Id extends OperationId>(
    id: Id,
    parts: RequestParts<Id>,
    isUnsettled?: (output: Output<Id>) => boolean,
  ): Promise<Output<Id>> {
    const request = createRequest(id, parts);
    const errors: AttemptError[] = [];
    for await (const msLeft of this.scheduleAttempts(request.holdMs)) {
      try {
        return await this.sendOnce(request, msLeft, isUnsettled);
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

  /** An output that `isUnsettled` is returned, but the next attempt goes to another node. */
  async sendOnce<T>(
    request: Request,
    msLeft: number,
    isUnsettled?: (output: T) => boolean,
  ): Promise<T> {
    const index = this.nodeIndex;
    const { status, text } = await this.exchange(index, request, msLeft);
    if (status >= 200 && status < 300) {
      let output;
      try {
        output = decodeJson(
          request.shape === undefined ? text || "null" : text,
          request.shape,
          SHAPES,
        ) as T;
      } catch {
        this.leaveNode(index);
        throw new AttemptError(`the response of node ${index} is not the API's JSON`, true);
      }
      if (isUnsettled?.(output)) this.leaveNode(index);
      return output;
    }
    const { detail = `status ${status}`, field, problems } = parseProblem(text);
    if (status < 500 && status !== 408)
      throw new ApiError(status, detail, field ?? undefined, problems);
    // That node keeps the progress of a cancel's search, which another would start again.
    if (field !== "as_payer") this.leaveNode(index);
    throw new AttemptError(detail, true);
  }

  private async exchange(index: number, request: Request, msLeft: number): Promise<HttpResponse> {
    const { holdMs, signal } = request;
    signal?.throwIfAborted();
    const controller = new AbortController();
    const abort = (detail: string) => {
      controller.abort(new Error(detail));
    };
    const timeoutMs = Math.ceil(Math.min(msLeft, request.attemptTimeoutMs + holdMs));
    const timer = setTimeout(abort, timeoutMs, `no response within ${timeoutMs} ms`);
    const endWatch = this.watchdog.watchRequest(index, holdMs, (betterIndex) => {
      this.leaveNode(index, betterIndex);
      if (request.isIdempotent) abort("the node is silent or not ready");
    });
    const handleAbort = abort.bind(null, "the caller has aborted");
    signal?.addEventListener("abort", handleAbort);
    try {
      return await this.connections.exchange(
        index,
        { ...request, isUnlimited: request.isUnlimited ?? holdMs > 0 },
        controller.signal,
      );
    } catch (error) {
      signal?.throwIfAborted();
      this.leaveNode(index);
      throw error;
    } finally {
      signal?.removeEventListener("abort", handleAbort);
      clearTimeout(timer);
      endWatch();
    }
  }

  /** Of the concurrent attempts that fail on a node, only the first selects the next. */
  private leaveNode(index: number, nextIndex = (index + 1) % this.connections.endpoints.length) {
    if (this.nodeIndex === index) this.nodeIndex = nextIndex;
  }
}

function parseProblem(text: string): {
  detail?: string;
  field?: string | null;
  problems?: unknown[];
} {
  try {
    return { ...(JSON.parse(text) as object) };
  } catch {
    // A load balancer's error page.
    return {};
  }
}
