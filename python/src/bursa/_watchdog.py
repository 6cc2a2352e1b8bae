"""Leaving a failed node before its requests time out.

A paused node and a slow shard both send nothing, so no timeout suits both. A request therefore
stays on its node until another node is in a better state. See journal/client-failover.md.
"""

import asyncio
import time
from collections.abc import Callable, Coroutine
from enum import IntEnum
from typing import Any, TypeVar

from bursa._errors import AttemptError
from bursa._runner import Runner

T = TypeVar("T")

CHECK_INTERVAL_SECONDS = 0.5
# They are probed at once, since a zone's nodes fail together.
CANDIDATE_COUNT_MAX = 8


class Readiness(IntEnum):
    SILENT = 0
    UNREADY = 1
    READY = 2


class Watchdog:
    def __init__(
        self,
        node_count: int,
        runner: Runner,
        probe_readiness: Callable[[int], Coroutine[Any, Any, Readiness]],
        leave_node: Callable[[int, int], None],
    ) -> None:
        self._node_count = node_count
        self._runner = runner
        self._probe_readiness = probe_readiness
        self._leave_node = leave_node
        self._candidate_offset = 0
        self._response_counts = [0] * node_count
        # By node, the check that its requests share, and its start time.
        self._checks: dict[int, tuple[asyncio.Task[bool], float]] = {}

    async def watch_request(
        self, index: int, request: Coroutine[Any, Any, T], is_idempotent: bool
    ) -> T:
        """Abandon an idempotent `request` once a check has found a better node than `index`."""
        if self._node_count == 1:
            return await request
        response = self._runner.start_task(request)
        try:
            while not (await asyncio.wait([response], timeout=CHECK_INTERVAL_SECONDS))[0]:
                check = self.start_check(index)
                await asyncio.wait([response, check], return_when=asyncio.FIRST_COMPLETED)
                if not response.done() and check.result() and is_idempotent:
                    raise AttemptError("the node is silent or not ready")
            value = response.result()
            self._response_counts[index] += 1
            return value
        except asyncio.CancelledError:
            # Otherwise callers with short deadlines would never leave a silent node.
            self.start_check(index)
            raise
        finally:
            response.cancel()

    def start_check(self, index: int) -> asyncio.Task[bool]:
        """The check outlives its requests. Its result is whether it has left node `index`."""
        check, start_time = self._checks.get(index, (None, 0.0))
        if not check or (check.done() and time.monotonic() >= start_time + CHECK_INTERVAL_SECONDS):
            check = self._runner.start_task(self._check_node(index))
            self._checks[index] = check, time.monotonic()
        return check

    async def _check_node(self, index: int) -> bool:
        response_count = self._response_counts[index]
        own_probe = self._runner.start_task(self._probe_readiness(index))
        await asyncio.wait([own_probe], timeout=CHECK_INTERVAL_SECONDS / 2)
        if own_probe.done() and own_probe.result() == Readiness.READY:
            return False
        best_candidate = self._runner.start_task(self._find_best_candidate(index))
        if (own_readiness := await own_probe) == Readiness.READY:
            return False
        readiness, candidate = await best_candidate
        # A probe also times out while this process is busy.
        has_responded = self._response_counts[index] > response_count
        if readiness <= own_readiness or (own_readiness == Readiness.SILENT and has_responded):
            return False
        self._leave_node(index, candidate)
        return True

    async def _find_best_candidate(self, index: int) -> tuple[Readiness, int]:
        async def probe_candidate(candidate: int) -> tuple[Readiness, int]:
            return await self._probe_readiness(candidate), candidate

        probes = []
        for _ in range(min(CANDIDATE_COUNT_MAX, self._node_count - 1)):
            self._candidate_offset = self._candidate_offset % (self._node_count - 1) + 1
            candidate = (index + self._candidate_offset) % self._node_count
            probes.append(self._runner.start_task(probe_candidate(candidate)))
        best = Readiness.SILENT, index
        while probes and best[0] != Readiness.READY:
            finished, _ = await asyncio.wait(probes, return_when=asyncio.FIRST_COMPLETED)
            best = max(best, *(probe.result() for probe in finished))
            probes = [probe for probe in probes if probe not in finished]
        return best
