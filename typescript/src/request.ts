/** The operations of the OpenAPI document as HTTP requests. */

import type { HttpRequest } from "./connections.js";
import { ROUTES } from "./generated/routes.js";
import { checkNumber, encodeJson, type Shape } from "./json.js";
import type { OperationId, RequestParts } from "./types.js";

/** A node retries internally for 10 s, so one that is silent for longer has failed. */
const ATTEMPT_TIMEOUT_MS = 12_000;
/** These make several such reads in series. */
const LONG_ATTEMPT_TIMEOUTS_MS: Partial<Record<OperationId, number>> = {
  get_feed: 32_000,
  get_payroll: 32_000,
  commit_payroll: 32_000,
  run_audit: 62_000,
};
const READS_WITH_BODY: readonly OperationId[] = ["find_accounts"];
/** A repetition would fail, or lose the first response's secret. */
const NON_IDEMPOTENT_WRITES: readonly OperationId[] = ["create_token", "revoke_token"];
/** An external id such as "123" would name another account. */
const ACCOUNT_NAME = /^(issuer|recovery|fees)([:@]|$)/;

export interface Request extends HttpRequest {
  shape?: Shape;
  isWrite: boolean;
  isIdempotent: boolean;
  attemptTimeoutMs: number;
  /** The `wait_ms` of a long poll, which extends every timeout. */
  holdMs: number;
  signal?: AbortSignal;
}

type Parameters = Record<string, string | number | bigint | boolean | undefined>;

export function createRequest<Id extends OperationId>(id: Id, parts: RequestParts<Id>): Request {
  const route: { method: string; path: string; shape?: Shape } = ROUTES[id];
  const [pathValues, query] = [parts.path ?? {}, parts.query ?? {}] as [Parameters, Parameters];
  const path = route.path.replace(/\{(\w+)\}/g, (_, name: string) => {
    const value = checkNumber(name, pathValues[name]);
    if (name === "id" && typeof value === "string" && !ACCOUNT_NAME.test(value)) {
      throw new TypeError(
        `account is "${value}", but must be an integer or a system account's name`,
      );
    }
    // A proxy would resolve "." and ".." as relative paths.
    return encodeURIComponent(String(value)).replaceAll(".", "%2E");
  });
  const search = new URLSearchParams();
  for (const [name, value] of Object.entries(query)) {
    if (value !== undefined) search.set(name, String(checkNumber(name, value)));
  }
  return {
    method: route.method,
    path: search.size > 0 ? `${path}?${search.toString()}` : path,
    body: parts.body === undefined ? undefined : encodeJson(parts.body),
    shape: route.shape,
    isWrite: route.method !== "GET" && !READS_WITH_BODY.includes(id),
    isIdempotent: !NON_IDEMPOTENT_WRITES.includes(id),
    attemptTimeoutMs: LONG_ATTEMPT_TIMEOUTS_MS[id] ?? ATTEMPT_TIMEOUT_MS,
    holdMs: Math.max(Number(query.wait_ms ?? 0), 0),
    signal: parts.signal,
  };
}
