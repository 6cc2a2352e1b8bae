/** Iterating over statements and the event feed. */

import { UnavailableError } from "./errors.js";
import type { Transport } from "./transport.js";
import type { AccountReference, Query, Schemas } from "./types.js";

const STREAM_PAGE_LENGTH = 16_384;
const FIRST_DESCENDING_PAGE_LENGTH = 64;

export interface FollowOptions {
  /** Ends the iteration by throwing the signal's reason. */
  signal?: AbortSignal;
}

export type StatementQuery = Query<"get_statement">;
export type FeedQuery = Query<"get_feed">;

export async function getStatement(
  transport: Transport,
  account: AccountReference,
  query: StatementQuery,
  signal?: AbortSignal,
): Promise<Schemas["Statement"]> {
  const hasEnded = Date.parse(query.to ?? "") <= Date.now();
  let page;
  let msLeft = query.wait_ms ?? 0;
  do {
    const waitMs = Math.min(msLeft, transport.longPollMs);
    const parts = {
      path: { id: account },
      query: { ...query, wait_ms: waitMs || undefined },
      signal,
    };
    page = await transport.send("get_statement", parts);
    msLeft -= waitMs;
  } while (msLeft > 0 && page.lines.length === 0 && !page.has_more && !page.is_final);
  // A node whose clock is behind takes the period for an open one. The later pages of "desc" only
  // repeat the `is_final` of the first.
  if (hasEnded && !page.is_final && (query.order !== "desc" || !query.cursor)) {
    throw new UnavailableError(
      `to is ${query.to ?? ""}, which has passed by the local clock, but not by that of the shard ` +
        `of account ${account}; retry later, and check both clocks`,
    );
  }
  return page;
}

export async function* iterateStatement(
  transport: Transport,
  account: AccountReference,
  query: Omit<StatementQuery, "limit" | "wait_ms">,
): AsyncGenerator<Schemas["StatementLine"], void> {
  const [path, isDescending] = [{ id: account }, query.order === "desc"];
  // A reader of the newest lines often stops early, so its pages start short.
  let limit = isDescending ? FIRST_DESCENDING_PAGE_LENGTH : STREAM_PAGE_LENGTH;
  let [cursor, lastHeight] = [
    query.cursor,
    isDescending ? Infinity : (undefined as bigint | undefined),
  ];
  for (;;) {
    const page = await getStatement(transport, account, { ...query, cursor, limit });
    if (page.lines.length === 0 && !page.has_more) return;
    // An account that is being paid never has an empty page.
    lastHeight ??= ((await transport.send("get_account", { path })) as Schemas["Account"]).height;
    for (const line of page.lines) {
      if (line.height > lastHeight) return;
      yield line;
    }
    [cursor, limit] = [page.next_cursor, Math.min(4 * limit, STREAM_PAGE_LENGTH)];
  }
}

export async function* followStatement(
  transport: Transport,
  account: AccountReference,
  { signal, ...query }: Omit<StatementQuery, "order" | "to" | "wait_ms"> & FollowOptions,
): AsyncGenerator<Schemas["Statement"], void> {
  for (;;) {
    const page = await getStatement(
      transport,
      account,
      { ...query, wait_ms: transport.longPollMs },
      signal,
    );
    if (page.lines.length > 0) yield page;
    query = { ...query, cursor: page.next_cursor };
  }
}

export async function getFeed(
  transport: Transport,
  query: FeedQuery,
  signal?: AbortSignal,
): Promise<Schemas["FeedPage"]> {
  // Another node may reach more shards.
  const reader = {
    isValid: (page: Schemas["FeedPage"]) =>
      [page.events, page.unavailable_shards].every(Array.isArray),
    isUnsettled: (page: Schemas["FeedPage"]) => page.unavailable_shards.length > 0,
  };
  let [cursor, msLeft] = [query.cursor, query.wait_ms ?? 0];
  for (;;) {
    // A resend resolves "latest" again, which would skip the events of a failed long poll.
    const waitMs = cursor === "latest" ? 0 : Math.min(msLeft, transport.longPollMs);
    const parts = { query: { ...query, cursor, wait_ms: waitMs }, signal };
    const page = await transport.send("get_feed", parts, reader);
    [cursor, msLeft] = [page.next_cursor, msLeft - waitMs];
    if (page.events.length > 0 || !(msLeft > 0)) return page;
  }
}

export async function followFeed(
  transport: Transport,
  { signal, ...query }: Omit<FeedQuery, "wait_ms"> & FollowOptions,
): Promise<AsyncGenerator<Schemas["FeedPage"], void>> {
  async function* followPages(page: Schemas["FeedPage"]) {
    for (;;) {
      if (page.events.length > 0) yield page;
      const nextQuery = { ...query, cursor: page.next_cursor, wait_ms: transport.longPollMs };
      page = await getFeed(transport, nextQuery, signal);
    }
  }
  return followPages(await getFeed(transport, query, signal));
}

/** Yields the items of every page, until one has no `next_cursor`. */
export async function* iteratePages<Page extends { next_cursor?: string | null }, Item>(
  readPage: (cursor: string | undefined) => Promise<Page>,
  getItems: (page: Page) => Item[],
): AsyncGenerator<Item, void> {
  let cursor;
  do {
    const page = await readPage(cursor);
    yield* getItems(page);
    cursor = page.next_cursor ?? undefined;
  } while (cursor !== undefined);
}
