/** Single HTTP exchanges with nodes. */

import { checkServerIdentity, type PeerCertificate } from "node:tls";

import { Agent, buildConnector } from "undici";

import type { ClientOptions } from "./config.js";
import { AttemptError } from "./errors.js";

const CONNECT_TIMEOUT_MS = 2000;
/** Per node. Further requests wait for a turn, since a burst of handshakes would take longer. */
const CONNECTION_COUNT_MAX = 100;

export interface HttpRequest {
  method: string;
  /** With the query. */
  path: string;
  body?: string;
  /** A long poll or a probe takes no turn. */
  isUnlimited?: boolean;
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
    const readResponse = async () => {
      const options = {
        method: request.method,
        body: request.body,
        origin,
        path,
        headers: this.#headers,
        signal,
      };
      const agent = request.isUnlimited ? this.#unlimitedAgent : this.#agent;
      const { statusCode, body } = await agent.request(options);
      this.responseCounts[index] = (this.responseCounts[index] ?? 0) + 1;
      return { status: statusCode, text: await body.text() };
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
