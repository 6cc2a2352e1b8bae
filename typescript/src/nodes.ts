/** One attempt at a request. */

import { setMaxListeners } from "node:events";

import type { Dispatcher } from "undici";

import type { ClientOptions } from "./config.js";
import { Connections, type HttpResponse, READINESS_REQUEST, TimeoutError } from "./connections.js";
import { ApiError, AttemptError } from "./errors.js";
import { SHAPES } from "./generated/routes.js";
import { sendHedged } from "./hedge.js";
import { decodeJson } from "./json.js";
import type { Request, ResponseReader } from "./request.js";
import { selectQueue, Slots } from "./slots.js";
import { Watchdog } from "./watchdog.js";

/** A replicated cluster has more nodes, so a list of this length may name load balancers. */
const BALANCER_COUNT_MAX = 2;
/** With fewer open requests, their shards do not matter. */
const UNCONTENDED_SLOT_COUNT_MAX = 32;
const CLUSTER_TIMEOUT_MS = 3000;
const CLUSTER_ATTEMPT_COUNT_MAX = 8;
const CLUSTER_RETRY_DELAY_MS = 5000;
const CLUSTER_REQUEST: Request = {
  method: "GET",
  path: "/v1/cluster",
  shape: {},
  isWrite: false,
  isIdempotent: true,
  isUnlimited: true,
  isResumable: false,
  attemptTimeoutMs: CLUSTER_TIMEOUT_MS,
  holdMs: 0,
  shardKeys: [],
};

/** Uses one node until an attempt fails, and then another. */
export class Nodes {
  private readonly connections: Connections;
  private readonly watchdog: Watchdog;
  private readonly slots = new Slots();
  private index = 0;
  private shardCount: number | undefined;
  private shardCountLoad: Promise<void> | undefined;

  constructor(options: ClientOptions, closeSignal: AbortSignal) {
    this.connections = new Connections(options, closeSignal);
    this.watchdog = new Watchdog(this.connections, this.leaveNode.bind(this));
  }

  close(): Promise<void> {
    return this.connections.close();
  }

  async runAttempt<T>(request: Request, msLeft: number, reader: ResponseReader<T>): Promise<T> {
    const deadline = performance.now() + msLeft;
    if (request.isUnlimited) return this.fetchWatched(request, reader, deadline);
    if (this.shardCount === undefined && this.slots.usedCount >= UNCONTENDED_SLOT_COUNT_MAX) {
      await (this.shardCountLoad ??= this.loadShardCount());
    }
    const queue = selectQueue(request.shardKeys, this.shardCount);
    const timeoutMs = Math.min(msLeft, request.attemptTimeoutMs);
    const releaseSlot = await this.slots.acquireSlot(queue, timeoutMs);
    return this.fetchWatched(request, reader, deadline).finally(releaseSlot);
  }

  /** A node that has lost a shard's majority may refuse it, so several are asked. */
  private async loadShardCount(): Promise<void> {
    const deadline = performance.now() + CLUSTER_TIMEOUT_MS;
    const reader = {
      isValid: (it: { shard_count: number }) => Number.isSafeInteger(it.shard_count),
    };
    for (
      let count = 0;
      count < CLUSTER_ATTEMPT_COUNT_MAX && performance.now() < deadline;
      count++
    ) {
      const cluster = await this.fetchWatched(CLUSTER_REQUEST, reader, deadline).catch(() => null);
      if ((this.shardCount = cluster?.shard_count) !== undefined) return;
    }
    setTimeout(() => (this.shardCountLoad = undefined), CLUSTER_RETRY_DELAY_MS).unref();
  }

  private async fetchWatched<T>(request: Request, reader: ResponseReader<T>, deadline: number) {
    const [{ signal }, index, controller] = [request, this.index, new AbortController()];
    signal?.throwIfAborted();
    // Each connection of a hedged request listens to it.
    setMaxListeners(0, controller.signal);
    const endWatch = this.watchdog.watchRequest(index, () => {
      if (request.isIdempotent) controller.abort(new Error("the node is silent or not ready"));
    });
    const handleAbort = () => {
      controller.abort();
      // Otherwise callers with short deadlines would never leave a silent node.
      void this.watchdog.startCheck(index);
    };
    signal?.addEventListener("abort", handleAbort);
    try {
      const output = await this.fetchHedged(index, request, reader, deadline, controller);
      if (reader.isUnsettled?.(output)) this.leaveNode(index);
      return output;
    } catch (error) {
      signal?.throwIfAborted();
      if (error instanceof AttemptError && !error.isResumable) this.leaveNode(index);
      throw error;
    } finally {
      signal?.removeEventListener("abort", handleAbort);
      endWatch();
    }
  }

  private async fetchHedged<T>(
    index: number,
    request: Request,
    reader: ResponseReader<T>,
    deadline: number,
    controller: AbortController,
  ): Promise<T> {
    const createOptions = (connection?: Dispatcher) => {
      const msLeft = Math.max(deadline - performance.now(), 1);
      const timeoutMs = Math.ceil(Math.min(msLeft, request.attemptTimeoutMs));
      return { timeoutMs, signal: controller.signal, connection };
    };
    const fetchOutput = async (connection?: Dispatcher) => {
      const options = createOptions(connection);
      try {
        return readOutput(
          await this.connections.exchange(index, request, options),
          request,
          reader,
        );
      } catch (error) {
        // A timeout below `attemptTimeoutMs` does not show that the node has become silent.
        const isTruncated =
          error instanceof TimeoutError && options.timeoutMs < request.attemptTimeoutMs;
        if (!request.isResumable || !isTruncated) throw error;
        void this.watchdog.startCheck(index);
        throw new AttemptError(error.message, true, true);
      }
    };
    if (this.connections.endpoints.length > BALANCER_COUNT_MAX || !request.isIdempotent) {
      return fetchOutput();
    }
    let dialCount = 0;
    const sendCopy = async (claimCopy: () => boolean) => {
      const connection = this.connections.openConnection(index);
      dialCount++;
      try {
        const options = createOptions(connection);
        const { status } = await this.connections.exchange(index, READINESS_REQUEST, options);
        if (status !== 200 || !claimCopy()) throw new AttemptError("the copy was not sent", false);
        return await fetchOutput(connection);
      } finally {
        void connection.destroy();
      }
    };
    try {
      const [output, isUnanswered] = await sendHedged(request, reader, fetchOutput(), sendCopy);
      if (isUnanswered) this.connections.resetEndpoint(index);
      return output;
    } finally {
      if (dialCount > 0) controller.abort();
    }
  }

  /** Of the concurrent attempts that fail on a node, only the first selects the next. */
  private leaveNode(index: number, nextIndex = (index + 1) % this.connections.endpoints.length) {
    this.connections.resetEndpoint(index);
    if (this.index === index) this.index = nextIndex;
  }
}

function readOutput<T>(
  { status, text }: HttpResponse,
  { shape }: Request,
  reader: ResponseReader<T>,
): T {
  if (status >= 200 && status < 300) {
    try {
      const output = decodeJson(shape === undefined ? text || "null" : text, shape, SHAPES);
      const isComplete = shape === undefined || output instanceof Object;
      if (isComplete && (reader.isValid?.(output as T) ?? true)) return output as T;
    } catch {
      // The parser's message could quote a secret.
    }
    // A proxy may truncate a response, or replace it, after the request has taken effect.
    throw new AttemptError("the response is not the API's JSON", true);
  }
  const { detail = `status ${status}`, field, problems } = parseProblem(text);
  if (status >= 400 && status < 500 && status !== 408) {
    throw new ApiError(status, detail, field ?? undefined, problems);
  }
  throw new AttemptError(detail, true, field === "as_payer");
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
