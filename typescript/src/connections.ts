/** Single HTTP exchanges with nodes. */

import { checkServerIdentity, type PeerCertificate } from "node:tls";

import { Agent, buildConnector } from "undici";

import type { ClientOptions } from "./config.js";
import { AttemptError } from "./errors.js";

const CONNECT_TIMEOUT_MS = 2000;
/** Per node. Further requests wait for a turn, since a burst of handshakes would take longer. */
const CONNECTION_COUNT_MAX = 100;
const EARLY_LINES_MEDIA_TYPES = "application/json, application/x-ndjson";
const EARLY_LINE_PREFIX = '{"indexes":';

export interface HttpRequest {
  method: string;
  /** With the query. */
  path: string;
  body?: string;
  /** A long poll, a probe or a merged batch takes no turn. */
  isUnlimited?: boolean;
  /** Gets each line of results that a slow batch sends first. The response's text is the rest. */
  handleEarlyLine?: (line: string) => void;
}

export interface HttpResponse {
  status: number;
  text: string;
}

/** The request was not sent. */
class ConnectError extends Error {}

export class Connections {
  readonly endpoints: readonly URL[];
  /** By node. */
  readonly responseCounts: number[] = [];
  readonly #agent: Agent;
  readonly #unlimitedAgent: Agent;
  // A private name, so that logging a client does not print the token.
  readonly #headers: Record<string, string>;

  constructor({ endpoints, token, ca, removedNodes = [] }: ClientOptions) {
    if (typeof endpoints === "string" || endpoints.length === 0) {
      throw new TypeError("endpoints must be a non-empty array of URLs");
    }
    for (const endpoint of endpoints.filter((endpoint) => !/^https?:\/\//.test(endpoint))) {
      throw new TypeError(`endpoint ${endpoint} must start with http:// or https://`);
    }
    if (!/^[!-~]+$/.test(token))
      throw new TypeError("token must be printable ASCII without spaces");
    this.endpoints = endpoints.map((endpoint) => new URL(endpoint));
    this.#headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };

    const checkIdentity = (host: string, certificate: PeerCertificate) => {
      const names = certificate.subjectaltname?.split(", ") ?? [];
      const node = removedNodes.find((node) => names.includes(`DNS:node-${node}.bursa.invalid`));
      if (node !== undefined) return new Error(`the certificate is that of removed node ${node}`);
      return checkServerIdentity(host, certificate);
    };
    const openSocket = buildConnector({
      ca,
      checkServerIdentity: checkIdentity,
      // A resumed session would skip that check.
      maxCachedSessions: 0,
      timeout: CONNECT_TIMEOUT_MS,
    });
    const connect: buildConnector.connector = (options, callback) => {
      openSocket(options, (...result) => {
        if (result[0] === null) callback(...result);
        else callback(new ConnectError(result[0].message), null);
      });
    };
    this.#agent = new Agent({ connect, connections: CONNECTION_COUNT_MAX });
    this.#unlimitedAgent = new Agent({ connect });
  }

  /** Follows no redirect. Throws `AttemptError` without a complete response. */
  async exchange(index: number, request: HttpRequest, signal: AbortSignal): Promise<HttpResponse> {
    const { origin, pathname } = this.endpoints[index] as URL;
    const path = pathname.replace(/\/$/, "") + request.path;
    const { handleEarlyLine } = request;
    const readResponse = async () => {
      const options = {
        method: request.method,
        body: request.body,
        origin,
        path,
        headers: handleEarlyLine
          ? { ...this.#headers, accept: EARLY_LINES_MEDIA_TYPES }
          : this.#headers,
        signal,
      };
      const agent = request.isUnlimited ? this.#unlimitedAgent : this.#agent;
      const { statusCode, body } = await agent.request(options);
      this.responseCounts[index] = (this.responseCounts[index] ?? 0) + 1;
      const text = handleEarlyLine ? readEarlyLines(body, handleEarlyLine) : body.text();
      return { status: statusCode, text: await text };
    };
    try {
      signal.throwIfAborted();
      return await new Promise((resolve, reject) => {
        // The agent notices an abort only once it has connected.
        signal.addEventListener("abort", () => {
          reject(signal.reason as Error);
        });
        readResponse().then(resolve, reject);
      });
    } catch (error) {
      const detail = error instanceof Error ? error.message : String(error);
      throw new AttemptError(`${origin}: ${detail}`, !(error instanceof ConnectError));
    }
  }

  async close(): Promise<void> {
    await Promise.all([this.#agent.destroy(), this.#unlimitedAgent.destroy()]);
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
