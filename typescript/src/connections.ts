/** Single HTTP exchanges with nodes. */

import { checkServerIdentity, type PeerCertificate } from "node:tls";

import { Agent, buildConnector } from "undici";

import type { ClientOptions } from "./config.js";
import { AttemptError } from "./errors.js";

const CONNECT_TIMEOUT_MS = 2000;

export interface HttpRequest {
  method: string;
  /** With the query. */
  path: string;
  body?: string;
}

export interface HttpResponse {
  status: number;
  text: string;
}

/** The request was not sent. */
class ConnectError extends Error {}

export class Connections {
  readonly endpoints: readonly URL[];
  readonly #agent: Agent;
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
    const connect = buildConnector({
      ca,
      checkServerIdentity: checkIdentity,
      // A resumed session would skip that check.
      maxCachedSessions: 0,
      timeout: CONNECT_TIMEOUT_MS,
    });
    this.#agent = new Agent({
      connect: (options, callback) => {
        connect(options, (...result) => {
          if (result[0] === null) callback(...result);
          else callback(new ConnectError(result[0].message), null);
        });
      },
    });
  }

  /** Follows no redirect. Throws `AttemptError` without a complete response. */
  async exchange(index: number, request: HttpRequest, signal: AbortSignal): Promise<HttpResponse> {
    const { origin, pathname } = this.endpoints[index] as URL;
    const path = pathname.replace(/\/$/, "") + request.path;
    const readResponse = async () => {
      const options = { ...request, origin, path, headers: this.#headers, signal };
      const { statusCode, body } = await this.#agent.request(options);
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

  close(): Promise<void> {
    return this.#agent.destroy();
  }
}
