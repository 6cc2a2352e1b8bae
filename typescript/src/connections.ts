/** Single HTTP exchanges with nodes. */

import { type buildConnector, Client, type Dispatcher, Pool } from "undici";

import type { ClientOptions } from "./config.js";
import { ConnectError, createConnector } from "./dial.js";
import { AttemptError } from "./errors.js";
import { loadHosts } from "./resolver.js";
import { shuffle } from "./shuffle.js";

/** Otherwise each request that an overloaded node sheds would cost it a handshake. */
const RESET_INTERVAL_MS = 1000;
const EARLY_LINES_MEDIA_TYPES = "application/json, application/x-ndjson";
const EARLY_LINE_PREFIX = '{"indexes":';

export interface HttpRequest {
  method: string;
  /** With the query. */
  path: string;
  body?: string;
  /** Gets each line of results that a slow batch sends first. The response's text is the rest. */
  handleEarlyLine?: (line: string) => void;
}

export interface HttpResponse {
  status: number;
  text: string;
}

export interface ExchangeOptions {
  timeoutMs: number;
  signal?: AbortSignal;
  /** Defaults to the endpoint's pool. */
  connection?: Dispatcher;
}

export const READINESS_REQUEST: HttpRequest = { method: "GET", path: "/readyz" };

/** The exchange has reached its `timeoutMs`. */
export class TimeoutError extends AttemptError {}

export class Connections {
  readonly endpoints: readonly URL[];
  /** By node. */
  readonly responseCounts: number[] = [];
  readonly #pools = new Map<number, { pool: Pool; startMs: number }>();
  readonly #connect: buildConnector.connector;
  /** Each ends an open exchange. */
  readonly #aborters = new Set<() => void>();
  // A private name, so that logging a client does not print the token.
  readonly #headers: Record<string, string>;
  #hasLoadedHosts = false;

  constructor(
    options: ClientOptions,
    private readonly closeSignal: AbortSignal,
  ) {
    const { endpoints, token } = options;
    if (typeof endpoints === "string" || endpoints.length === 0) {
      throw new TypeError("endpoints must be a non-empty array of URLs");
    }
    for (const endpoint of endpoints.filter((endpoint) => !/^https?:\/\//.test(endpoint))) {
      throw new TypeError(`endpoint ${endpoint} must start with http:// or https://`);
    }
    if (typeof token !== "string" || !/^[!-~]+$/.test(token))
      throw new TypeError("token must be printable ASCII without spaces");
    // Neighbors in the list often share a zone.
    this.endpoints = shuffle(endpoints).map((endpoint) => new URL(endpoint));
    this.#headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
    this.#connect = createConnector(options, closeSignal);
  }

  /** Follows no redirect. Throws `AttemptError` without a complete response. */
  async exchange(
    index: number,
    request: HttpRequest,
    { timeoutMs, signal, connection }: ExchangeOptions,
  ): Promise<HttpResponse> {
    const { origin, pathname } = this.endpoints[index] as URL;
    const { method, body, handleEarlyLine } = request;
    const controller = new AbortController();
    const readResponse = async () => {
      const response = await (connection ?? this.#getPool(index)).request({
        method,
        body,
        path: pathname.replace(/\/$/, "") + request.path,
        headers: handleEarlyLine
          ? { ...this.#headers, accept: EARLY_LINES_MEDIA_TYPES }
          : this.#headers,
        signal: controller.signal,
      });
      this.responseCounts[index] = (this.responseCounts[index] ?? 0) + 1;
      const text = handleEarlyLine
        ? readEarlyLines(response.body, handleEarlyLine)
        : response.body.text();
      return { status: response.statusCode, text: await text };
    };
    const abort = () => {
      controller.abort(this.closeSignal.reason ?? signal?.reason);
    };
    const timer = setTimeout(() => {
      controller.abort(new TimeoutError(`${origin}: no response within ${timeoutMs} ms`, true));
    }, timeoutMs);
    this.#aborters.add(abort);
    signal?.addEventListener("abort", abort);
    try {
      this.closeSignal.throwIfAborted();
      signal?.throwIfAborted();
      return await new Promise((resolve, reject) => {
        // undici notices an abort only once it has connected.
        controller.signal.addEventListener("abort", () => {
          reject(controller.signal.reason as Error);
        });
        readResponse().then(resolve, reject);
      });
    } catch (error) {
      if (error instanceof TimeoutError) throw error;
      const detail = error instanceof Error ? error.message : String(error);
      throw new AttemptError(`${origin}: ${detail}`, !(error instanceof ConnectError));
    } finally {
      clearTimeout(timer);
      this.#aborters.delete(abort);
      signal?.removeEventListener("abort", abort);
    }
  }

  /** Returns a connection outside the pool, which the caller must destroy. */
  openConnection(index: number): Dispatcher {
    return new Client((this.endpoints[index] as URL).origin, { connect: this.#connect });
  }

  /** Reuses none of its connections, since a new one may reach another node of a balancer. */
  resetEndpoint(index: number): void {
    const entry = this.#pools.get(index);
    if (entry === undefined || performance.now() - entry.startMs < RESET_INTERVAL_MS) return;
    this.#pools.delete(index);
    // It lets the open requests finish.
    void entry.pool.close();
  }

  /** `closeSignal` must be aborted. */
  async close(): Promise<void> {
    for (const abort of this.#aborters) abort();
    const entries = [...this.#pools.values()];
    this.#pools.clear();
    await Promise.all(entries.map(({ pool }) => pool.destroy()));
  }

  #getPool(index: number): Pool {
    if (!this.#hasLoadedHosts) {
      this.#hasLoadedHosts = true;
      // So that a failover waits for no nameserver.
      const hosts = this.endpoints.map(({ hostname }) => hostname.replace(/^\[|\]$/g, ""));
      void loadHosts(hosts, this.closeSignal);
    }
    let entry = this.#pools.get(index);
    if (entry === undefined) {
      const pool = new Pool((this.endpoints[index] as URL).origin, { connect: this.#connect });
      this.#pools.set(index, (entry = { pool, startMs: performance.now() }));
    }
    return entry.pool;
  }
}

async function readEarlyLines(body: AsyncIterable<Buffer>, handleLine: (line: string) => void) {
  const decoder = new TextDecoder();
  let text = "";
  for await (const chunk of body) {
    text += decoder.decode(chunk, { stream: true });
    while (text.startsWith(EARLY_LINE_PREFIX) && text.includes("\n")) {
      const end = text.indexOf("\n");
      handleLine(text.slice(0, end));
      text = text.slice(end + 1);
    }
  }
  return text;
}
