/** Iterating over statements and the event feed. */

import type { Transport } from "./transport.js";
import type { AccountReference, Query, Schemas } from "./types.js";

/** A longer wait takes several requests, so that a silent node is noticed. */
const LONG_POLL_MS = 5000;
const STREAM_PAGE_LENGTH = 16_384;
const FIRST_DESCENDING_PAGE_LENGTH = 64;

export interface FollowOptions {
  /** Ends the iteration by throwing the signal's reason. */
  signal?: AbortSignal;
}

export type StatementQuery = Query<"get_statement">;
export type FeedQuery = Query<"get_feed">;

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
    const page = await transport.send("get_statement", {
      path,
      query: { ...query, cursor, limit },
    });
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
    const parts = { path: { id: account }, query: { ...query, wait_ms: LONG_POLL_MS }, signal };
    const page = await transport.send("get_statement", parts);
    if (page.lines.length > 0) yield page;
    query = { ...query, cursor: page.next_cursor };
  }
}

export async function getFeed(
  transport: Transport,
  query: FeedQuery,
  signal?: AbortSignal,
): Promise<Schemas["FeedPage"]> {
  if (query.cursor === "latest" && query.wait_ms) {
    // A resend resolves it again, which would skip the events of a failed long poll.
    const page = await getFeed(transport, { ...query, wait_ms: 0 }, signal);
    if (page.events.length > 0) return page;
    query = { ...query, cursor: page.next_cursor };
  }
  // Another node may reach more shards.
  return transport.send(
    "get_feed",
    { query, signal },
    (page) => page.unavailable_shards.length > 0,
  );
}

export async function followFeed(
  transport: Transport,
  { signal, ...query }: Omit<FeedQuery, "wait_ms"> & FollowOptions,
): Promise<AsyncGenerator<Schemas["FeedPage"], void>> {
  async function* followPages(page: Schemas["FeedPage"]) {
    for (;;) {
      if (page.events.length > 0) yield page;
      const nextQuery = { ...query, cursor: page.next_cursor, wait_ms: LONG_POLL_MS };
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
