"""Leaving a failed node before its requests time out.

A paused node and a slow shard both send nothing, so no timeout suits both. A request therefore
stays on its node until another node is in a better state. See journal/client-failover.md.
"""

import asyncio
from collections.abc import Callable, Coroutine
from enum import IntEnum
from typing import Any

import httpx

CHECK_INTERVAL_SECONDS = 0.5
CANDIDATE_COUNT_MAX = 2


class Readiness(IntEnum):
    SILENT = 0
    UNREADY = 1
    READY = 2


class Watchdog:
    def __init__(
        self, node_count: int, probe_readiness: Callable[[int], Coroutine[Any, Any, Readiness]]
    ) -> None:
        self._node_count = node_count
        self._probe_readiness = probe_readiness
        self._candidate_offset = 0
        self._response_counts = [0] * node_count
        # All open requests of a node share one check per interval.
        self._checks: dict[int, asyncio.Task[int | None]] = {}

    async def watch_request(
        self, index: int, request: Coroutine[Any, Any, httpx.Response], hold_seconds: float
    ) -> httpx.Response | int:
        """Return the response of node `index`, or cancel `request` and return a better node.

        A healthy node may hold the request for `hold_seconds`.
        """
        if self._node_count == 1:
            return await request
        response = asyncio.create_task(request)
        try:
            await asyncio.wait([response], timeout=hold_seconds + CHECK_INTERVAL_SECONDS)
            delay = 0.0
            while not response.done():
                check = self._checks.get(index)
                if check is None or check.done():
                    check = self._checks[index] = asyncio.create_task(
                        self._check_node(index, delay)
                    )
                await asyncio.wait([response, check], return_when=asyncio.FIRST_COMPLETED)
                if not response.done() and (better_index := check.result()) is not None:
                    return better_index
                delay = CHECK_INTERVAL_SECONDS
            result = response.result()
            self._response_counts[index] += 1
            return result
        finally:
            response.cancel()

    async def close(self) -> None:
        for check in self._checks.values():
            check.cancel()
        await asyncio.gather(*self._checks.values(), return_exceptions=True)

    async def _check_node(self, index: int, delay: float) -> int | None:
        await asyncio.sleep(delay)
        response_count = self._response_counts[index]
        own_readiness = await self._probe_readiness(index)
        if own_readiness == Readiness.READY:
            return None
        for _ in range(min(CANDIDATE_COUNT_MAX, self._node_count - 1)):
            self._candidate_offset = self._candidate_offset % (self._node_count - 1) + 1
            candidate = (index + self._candidate_offset) % self._node_count
            if await self._probe_readiness(candidate) > own_readiness:
                # A probe also times out while this process is busy.
                has_responded = self._response_counts[index] > response_count
                return None if own_readiness == Readiness.SILENT and has_responded else candidate
        return None
