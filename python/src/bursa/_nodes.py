"""One attempt at a request, on the I/O loop."""

import asyncio
import random
import time
from collections.abc import Callable, Sequence
from contextlib import AsyncExitStack, suppress
from typing import TypeVar

import httpx
import msgspec

from bursa._connection import EARLY_LINE_EXTENSION
from bursa._errors import ApiError, AttemptError
from bursa._hedge import send_hedged
from bursa._pool import ConnectionPool
from bursa._request import Request, ResponseReader
from bursa._runner import Runner
from bursa._slots import Queue, Slots, select_queue
from bursa._watchdog import Readiness, Watchdog

T = TypeVar("T")

CONNECT_TIMEOUT_SECONDS = 2.0
READINESS_TIMEOUT_SECONDS = 0.75
PROBE_TIMEOUT_SECONDS = 0.5
PROBE_INTERVAL_SECONDS = 5.0
TIMEOUT_SECONDS_MIN = 0.01
# A replicated cluster has more nodes, so a list of this length may name load balancers.
BALANCER_COUNT_MAX = 2
# With fewer open requests, their shards do not matter.
UNCONTENDED_SLOT_COUNT_MAX = 32
EARLY_LINES_MEDIA_TYPES = "application/json, application/x-ndjson"
HEALTH_REQUEST = Request("GET", "/healthz")
READINESS_REQUEST = Request("GET", "/readyz")
CLUSTER_REQUEST = Request("GET", "/v1/cluster", is_unlimited=True)
CLUSTER_TIMEOUT_SECONDS = 3.0
CLUSTER_ATTEMPT_COUNT_MAX = 8


class _Problem(msgspec.Struct):
    detail: str
    field: str | None = None


class _Cluster(msgspec.Struct):
    shard_count: int


class Nodes:
    """Uses one node until an attempt fails, and then another. Belongs to one process."""

    def __init__(
        self, endpoints: Sequence[str], token: str, pool: ConnectionPool, runner: Runner
    ) -> None:
        # Neighbors in the list often share a zone.
        self.endpoints = random.sample(endpoints, len(endpoints))
        self.loop = asyncio.get_running_loop()
        self.pool = pool
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._runner = runner
        self._index = 0
        self._slots = Slots()
        self._watchdog = Watchdog(len(endpoints), runner, self._probe_readiness, self._leave_node)
        self._probe_offset = 0
        self._next_probe_time = time.monotonic()
        self._shard_count: int | None = None
        self._shard_count_task: asyncio.Task[None] | None = None

    async def run_attempt(
        self, request: Request, reader: ResponseReader[T], seconds_left: float
    ) -> T:
        deadline = time.monotonic() + seconds_left
        async with AsyncExitStack() as stack:
            if not request.is_unlimited and not request.hold_seconds:
                timeout = min(seconds_left, request.attempt_timeout)
                slot = self._slots.hold_slot(await self._select_queue(request), timeout)
                try:
                    await stack.enter_async_context(slot)
                except TimeoutError:
                    raise AttemptError("too many open requests", was_sent=False) from None
            index = self._index
            try:
                value = await self._watchdog.watch_request(
                    index,
                    self._fetch_hedged(index, request, reader, deadline),
                    request.is_idempotent,
                )
            except AttemptError as error:
                if not error.is_resumable:
                    self._leave_node(index)
                error.args = (f"{self.endpoints[index]}: {error}",)
                raise
        if reader.is_unsettled(value):
            self._leave_node(index)
        return value

    async def probe_other_node(
        self, request: Request, reader: ResponseReader[T], is_better: Callable[[T], bool]
    ) -> None:
        """Switch to another node if its response `is_better`, at most once per probe interval.

        A switch without a probe would make every thread wait for each silent node.
        """
        if time.monotonic() < self._next_probe_time:
            return
        self._next_probe_time = time.monotonic() + PROBE_INTERVAL_SECONDS
        self._probe_offset = self._probe_offset % max(len(self.endpoints) - 1, 1) + 1
        own_index, deadline = self._index, time.monotonic() + PROBE_TIMEOUT_SECONDS
        index = (own_index + self._probe_offset) % len(self.endpoints)
        if index == own_index:
            # A new connection to a balancer may reach another node.
            self.pool.reset_endpoint(index)
            return
        with suppress(AttemptError, ApiError):
            if is_better(await self._fetch_value(index, request, reader, deadline)):
                self._leave_node(own_index, index)

    def _leave_node(self, index: int, next_index: int | None = None) -> None:
        """Of the concurrent attempts that fail on a node, only the first selects the next."""
        self.pool.reset_endpoint(index)
        if self._index == index:
            self._index = (index + 1) % len(self.endpoints) if next_index is None else next_index

    async def _select_queue(self, request: Request) -> Queue:
        if self._shard_count is None and self._slots.used_count >= UNCONTENDED_SLOT_COUNT_MAX:
            if self._shard_count_task is None:
                self._shard_count_task = self._runner.start_task(self._load_shard_count())
            await asyncio.wait([self._shard_count_task])
        return select_queue(request.list_shard_keys(), self._shard_count)

    async def _load_shard_count(self) -> None:
        """A node that has lost a shard's majority may refuse it, so several are asked."""
        deadline = time.monotonic() + CLUSTER_TIMEOUT_SECONDS
        for _ in range(CLUSTER_ATTEMPT_COUNT_MAX):
            if (seconds_left := deadline - time.monotonic()) > 0:
                with suppress(AttemptError, ApiError):
                    reader = ResponseReader(_Cluster)
                    cluster = await self.run_attempt(CLUSTER_REQUEST, reader, seconds_left)
                    self._shard_count = cluster.shard_count
                    return
        self.loop.call_later(PROBE_INTERVAL_SECONDS, setattr, self, "_shard_count_task", None)

    async def _fetch_hedged(
        self, index: int, request: Request, reader: ResponseReader[T], deadline: float
    ) -> T:
        async def send_copy(claim_copy: Callable[[], bool]) -> T:
            with self.pool.borrow_connection(index, is_new=True) as connection:
                # Unlike the watchdog's, this probe needs no early verdict.
                response = await self._exchange(connection, index, READINESS_REQUEST, deadline)
                if not response.is_success or not claim_copy():
                    raise AttemptError("the copy was not sent", was_sent=False)
                response = await self._exchange(connection, index, request, deadline, reader)
            return _read_value(response, reader)

        original = self._fetch_value(index, request, reader, deadline)
        if len(self.endpoints) > BALANCER_COUNT_MAX or not request.is_idempotent:
            return await original
        value, is_unanswered = await send_hedged(request, reader, self._runner, original, send_copy)
        if is_unanswered:
            self.pool.reset_endpoint(index)
        return value

    async def _fetch_value(
        self, index: int, request: Request, reader: ResponseReader[T], deadline: float
    ) -> T:
        with self.pool.borrow_connection(index) as connection:
            if request.needs_health_check:
                await self._exchange(connection, index, HEALTH_REQUEST, deadline)
            response = await self._exchange(connection, index, request, deadline, reader)
        return _read_value(response, reader)

    async def _probe_readiness(self, index: int) -> Readiness:
        deadline = time.monotonic() + READINESS_TIMEOUT_SECONDS
        try:
            with self.pool.borrow_connection(index) as connection:
                response = await self._exchange(connection, index, READINESS_REQUEST, deadline)
        except AttemptError:
            return Readiness.SILENT
        return Readiness.READY if response.is_success else Readiness.UNREADY

    async def _exchange(
        self,
        connection: httpx.AsyncBaseTransport,
        index: int,
        request: Request,
        deadline: float,
        reader: ResponseReader[T] | None = None,
    ) -> httpx.Response:
        timeout = min(
            max(deadline - time.monotonic(), TIMEOUT_SECONDS_MIN), request.attempt_timeout
        )
        handle_early_line = reader.handle_early_line if reader else None
        http_request = httpx.Request(
            request.method,
            self.endpoints[index] + request.path,
            params=request.query or None,
            content=None if request.body is None else msgspec.json.encode(request.body),
            headers=self._headers
            | ({"Accept": EARLY_LINES_MEDIA_TYPES} if handle_early_line else {}),
            extensions={
                "timeout": {"connect": CONNECT_TIMEOUT_SECONDS, "read": timeout},
                EARLY_LINE_EXTENSION: handle_early_line,
            },
        )
        try:
            return await connection.handle_async_request(http_request)
        except httpx.TransportError as error:
            # A timeout below `attempt_timeout` does not show that the node has become silent.
            is_resumable = (
                request.is_resumable
                and isinstance(error, httpx.ReadTimeout)
                and timeout < request.attempt_timeout
            )
            if is_resumable:
                self._watchdog.start_check(index)
            was_sent = not isinstance(error, httpx.ConnectError)
            raise AttemptError(repr(error), was_sent, is_resumable) from error


def _read_value(response: httpx.Response, reader: ResponseReader[T]) -> T:
    if response.is_success:
        try:
            return reader.decode_content(response.content)
        except (msgspec.DecodeError, ValueError) as error:
            # A proxy may truncate a response, or replace it, after the request has taken effect.
            raise AttemptError(f"invalid response: {error}") from None
    try:
        problem = msgspec.json.decode(response.content, type=_Problem)
    except (msgspec.DecodeError, ValueError):
        # A load balancer's error page.
        problem = _Problem(response.reason_phrase or f"status {response.status_code}")
    if response.is_client_error and response.status_code != httpx.codes.REQUEST_TIMEOUT:
        raise ApiError(response.status_code, problem.detail, problem.field)
    raise AttemptError(problem.detail, is_resumable=problem.field == "as_payer")
