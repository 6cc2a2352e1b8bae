"""Shards and their events."""

import math
import time
from collections.abc import AsyncIterator

from bursa._calls.base import DEFAULT_PAGE_LENGTH, BaseCalls
from bursa._models import EventPage, FeedPage, Shard
from bursa._transport import FEED_PATH, Request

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
        self, *, cursor: str = "", limit: int = DEFAULT_PAGE_LENGTH, wait_seconds: float = 0.0
    ) -> FeedPage:
        """Return one page of all shards' events. If there are none, wait for up to `wait_seconds`.

        `cursor` is a `next_cursor`, empty for the first event, or "latest" for only new ones.
        """
        if not wait_seconds >= 0:
            raise ValueError(f"wait_seconds must not be negative, but is {wait_seconds!r}")
        deadline = time.monotonic() + wait_seconds
        while True:
            wait_ms = round(1000 * min(wait_seconds, self._transport.long_poll_seconds))
            if cursor == LATEST_FEED_CURSOR:
                # A resend resolves it again, which would skip the events of a failed long poll.
                wait_ms = 0
            query: dict[str, str | int] = {"cursor": cursor, "limit": limit, "wait_ms": wait_ms}
            request = Request("GET", FEED_PATH, query=query)
            page = await self._transport.send(request, FeedPage, wait_seconds=wait_seconds)
            if page.unavailable_shards:
                await self._probe_feed(page)
            cursor, wait_seconds = page.next_cursor, deadline - time.monotonic()
            if page.events or wait_seconds <= 0:
                return page

    async def _probe_feed(self, page: FeedPage) -> None:
        """Look for a node that reaches more shards than the one that sent `page`."""
        await self._transport.probe_other_node(
            Request("GET", FEED_PATH, query={"cursor": page.next_cursor, "limit": 1}),
            FeedPage,
            lambda other: len(other.unavailable_shards) < len(page.unavailable_shards),
        )

    async def follow_feed(
        self, *, cursor: str = "", limit: int = DEFAULT_PAGE_LENGTH
    ) -> AsyncIterator[FeedPage]:
        """Return an endless iterator over the pages that have events.

        The `cursor` "latest" is resolved before this returns, so no later event is skipped.
        """

        async def iterate_pages(
            cursor: str, first_page: FeedPage | None = None
        ) -> AsyncIterator[FeedPage]:
            if first_page is not None and first_page.events:
                yield first_page
            while True:
                page = await self.get_feed(cursor=cursor, limit=limit, wait_seconds=math.inf)
                yield page
                cursor = page.next_cursor

        if cursor != LATEST_FEED_CURSOR:
            return iterate_pages(cursor)
        first_page = await self.get_feed(cursor=cursor, limit=limit)
        return iterate_pages(first_page.next_cursor, first_page)
