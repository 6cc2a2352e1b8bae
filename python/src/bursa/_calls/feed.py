"""Shards and their events."""

import math
from collections.abc import AsyncIterator, Iterable, Mapping
from functools import partial

from bursa._calls.base import DEFAULT_PAGE_LENGTH, BaseCalls
from bursa._models import EventPage, FeedPage, Shard
from bursa._request import Request
from bursa._transport import FEED_PATH

LATEST_FEED_CURSOR = "latest"


class FeedCalls(BaseCalls):
    async def get_shard(self, shard: int) -> Shard:
        return await self._transport.send(Request("GET", f"/v1/shards/{shard:d}"), Shard)

    async def get_events(
        self, shard: int, *, cursor: str = "", limit: int = DEFAULT_PAGE_LENGTH
    ) -> EventPage:
        path = f"/v1/shards/{shard:d}/events"
        request = Request("GET", path, query={"cursor": cursor, "limit": limit})
        return await self._transport.send(request, EventPage)

    async def get_feed(
        self,
        *,
        cursor: str = "",
        limit: int = DEFAULT_PAGE_LENGTH,
        wait_seconds: float = 0.0,
        shards: Iterable[int] | None = None,
    ) -> FeedPage:
        """Return one page of all shards' events. If there are none, wait for up to `wait_seconds`.

        `cursor` is a `next_cursor`, empty for the first event, or "latest" for only new ones.
        """
        selection = {} if shards is None else {"shards": ",".join(f"{it:d}" for it in shards)}
        for wait_ms, seconds_left in self._schedule_long_polls(wait_seconds):
            query: dict[str, str | int] = {"cursor": cursor, "limit": limit, **selection}
            # A resend resolves "latest" again, which would skip the events of a failed long poll.
            query["wait_ms"] = 0 if cursor == LATEST_FEED_CURSOR else wait_ms
            request = Request("GET", FEED_PATH, query=query)
            page = await self._transport.send(request, FeedPage, wait_seconds=seconds_left)
            if page.unavailable_shards:
                await self._probe_feed(page, selection)
            if page.events:
                break
            cursor = page.next_cursor
        return page

    async def _probe_feed(self, page: FeedPage, selection: Mapping[str, str]) -> None:
        """Look for a node that reaches more shards than the one that sent `page`."""
        await self._transport.probe_other_node(
            Request("GET", FEED_PATH, query={"cursor": page.next_cursor, "limit": 1, **selection}),
            FeedPage,
            lambda other: len(other.unavailable_shards) < len(page.unavailable_shards),
        )

    async def follow_feed(
        self,
        *,
        cursor: str = "",
        limit: int = DEFAULT_PAGE_LENGTH,
        shards: Iterable[int] | None = None,
    ) -> AsyncIterator[FeedPage]:
        """Return an endless iterator over the pages that have events.

        The `cursor` "latest" is resolved before this returns, so no later event is skipped.
        """
        get_page = partial(self.get_feed, limit=limit, shards=None if shards is None else [*shards])

        async def iterate_pages(
            cursor: str, first_page: FeedPage | None = None
        ) -> AsyncIterator[FeedPage]:
            if first_page is not None and first_page.events:
                yield first_page
            while True:
                page = await get_page(cursor=cursor, wait_seconds=math.inf)
                yield page
                cursor = page.next_cursor

        if cursor != LATEST_FEED_CURSOR:
            return iterate_pages(cursor)
        first_page = await get_page(cursor=cursor)
        return iterate_pages(first_page.next_cursor, first_page)
