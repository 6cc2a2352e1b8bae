/** Opening sockets to nodes. */

import type { Socket } from "node:net";
import { checkServerIdentity, type PeerCertificate } from "node:tls";

import { buildConnector } from "undici";

import type { ClientOptions } from "./config.js";
import { resolveHost } from "./resolver.js";

/** It excludes the lookup of the host. */
const CONNECT_TIMEOUT_MS = 2000;

/** The request was not sent. */
export class ConnectError extends Error {}

/** `closeSignal` destroys every socket, also one that undici would leave connecting. */
export function createConnector(
  { ca, removedNodes = [] }: ClientOptions,
  closeSignal: AbortSignal,
): buildConnector.connector {
  const sockets = new Set<Socket>();
  closeSignal.addEventListener("abort", () => {
    for (const socket of sockets) socket.destroy(closeSignal.reason as Error);
  });
  const checkIdentity = (host: string, certificate: PeerCertificate) => {
    const names = certificate.subjectaltname?.split(", ") ?? [];
    const node = removedNodes.find((node) => names.includes(`DNS:node-${node}.bursa.invalid`));
    if (node !== undefined) return new Error(`the certificate is that of removed node ${node}`);
    return checkServerIdentity(host, certificate);
  };
  const openSocket = async (options: buildConnector.Options) => {
    const addresses = await resolveHost(options.hostname);
    closeSignal.throwIfAborted();
    const connect = buildConnector({
      ca,
      checkServerIdentity: checkIdentity,
      // A resumed session would skip that check.
      maxCachedSessions: 0,
      timeout: CONNECT_TIMEOUT_MS,
      autoSelectFamily: true,
      lookup: (_host, _options, callback) => {
        process.nextTick(callback, null, addresses);
      },
    }) as (...parameters: Parameters<buildConnector.connector>) => unknown;
    return new Promise<Socket>((resolve, reject) => {
      const socket = connect(options, (...[error]) => {
        if (error === null) resolve(socket);
        else reject(error);
      }) as Socket;
      sockets.add(socket.once("close", () => sockets.delete(socket)));
    });
  };
  return (options, callback) => {
    openSocket(options).then(
      (socket) => {
        callback(null, socket);
      },
      (error: unknown) => {
        const { message, code } = error as NodeJS.ErrnoException;
        callback(new ConnectError(message || code), null);
      },
    );
  };
}
