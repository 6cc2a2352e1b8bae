/** The operations of the OpenAPI document as HTTP requests. */

import type { HttpRequest } from "./connections.js";
import { ROUTES } from "./generated/routes.js";
import { checkNumber, encodeJson, type Shape } from "./json.js";
import { type AccountNames, listOwnerKeys, type ShardKey } from "./slots.js";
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
  /** A long poll or a merged batch takes no slot. */
  isUnlimited: boolean;
  /** The node keeps the progress of an attempt that has timed out. */
  isResumable: boolean;
  /** What it waits for. */
  shardKeys: readonly ShardKey[];
  /** Includes `holdMs`. */
  attemptTimeoutMs: number;
  /** The `wait_ms` of a long poll, which extends every timeout. */
  holdMs: number;
  signal?: AbortSignal;
}

/** Interprets the responses to one attempt. A hedged attempt has two. */
export interface ResponseReader<T> {
  /** It may also throw for an invalid output. */
  isValid?(output: T): boolean;
  /** Whether the next attempt should go to another node. */
  isUnsettled?(output: T): boolean;
  /** Returns whether a second copy of the request may be sent now. */
  startHedge?(): boolean;
  /** Whether `output` stays true, whatever happens to another copy of the request. */
  isFinal?(output: T): boolean;
  /** Combines the responses to both copies, if neither is final. */
  mergeOutputs?(first: T, second: T): T;
}

type Parameters = Record<string, string | number | bigint | boolean | null | undefined>;

export function createRequest<Id extends OperationId>(id: Id, parts: RequestParts<Id>): Request {
  const route: { method: string; path: string; shape?: Shape } = ROUTES[id];
  const [pathValues, query] = [parts.path ?? {}, parts.query ?? {}] as [Parameters, Parameters];
  const path = route.path.replace(/\{(\w+)\}/g, (_, name: string) => {
    const value = checkNumber(name, pathValues[name]);
    if (value === undefined || value === null)
      throw new TypeError(`${name} is ${value}, but is required`);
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
    if (value !== undefined && value !== null) search.set(name, String(checkNumber(name, value)));
  }
  const holdMs = Math.max(Number(query.wait_ms ?? 0), 0);
  const accounts = [
    pathValues.id,
    pathValues.index,
    ...(id === "get_quote" ? [query.from, query.to] : []),
  ];
  const names = { ...query, ...parts.body } as AccountNames;
  return {
    method: route.method,
    path: search.size > 0 ? `${path}?${search.toString()}` : path,
    body: parts.body === undefined ? undefined : encodeJson(parts.body),
    shape: route.shape,
    isWrite: route.method !== "GET" && !READS_WITH_BODY.includes(id),
    isIdempotent: !NON_IDEMPOTENT_WRITES.includes(id),
    isUnlimited: holdMs > 0,
    isResumable: id === "cancel_transfer" && !query.as_payer,
    shardKeys: [
      ...(accounts.filter((it) => it !== undefined) as ShardKey[]),
      ...listOwnerKeys(names),
    ],
    attemptTimeoutMs: (LONG_ATTEMPT_TIMEOUTS_MS[id] ?? ATTEMPT_TIMEOUT_MS) + holdMs,
    holdMs,
    signal: parts.signal,
  };
}
