"""HTTP requests with failover between nodes."""

import asyncio
import random
import re
import ssl
import time
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import TypeVar

import httpx
import msgspec

from bursa._connection import Connection
from bursa._errors import ApiError, AttemptError, ClosedError, UnavailableError
from bursa._io_loop import find_io_loop, get_io_loop
from bursa._nodes import Nodes
from bursa._pool import ConnectionPool
from bursa._request import ATTEMPT_TIMEOUT_SECONDS, Request, ResponseReader
from bursa._runner import Runner

T = TypeVar("T")

# A feed page can take two confirmations of a shard's head and a read, each of up to 10 s.
FEED_ATTEMPT_TIMEOUT_SECONDS = 32.0
# An audit takes up to five serial reads of 10 s, and can start again within its first 10 s.
AUDIT_ATTEMPT_TIMEOUT_SECONDS = 62.0
# A longer wait takes several requests, so that a silent node is noticed.
LONG_POLL_SECONDS_MAX = 5.0
FIRST_DELAY_SECONDS = 0.01
DELAY_SECONDS_MAX = 0.5
FEED_PATH = "/v1/events"


class AttemptSchedule:
    """Yields the seconds left for each attempt, with jittered backoff, until the timeout.

    A client's `close` ends it too, but never before the first attempt.
    """

    def __init__(self, timeout: float, runner: Runner) -> None:
        self._timeout = timeout
        self._runner = runner
        self._retry_after_seconds = 0.0

    def postpone_next(self, seconds: float) -> None:
        """Make the next attempt wait for at least `seconds`, or drop it if that is too long."""
        self._retry_after_seconds = max(self._retry_after_seconds, seconds)

    def restart(self, timeout: float) -> "AttemptSchedule":
        """Return a schedule of `timeout` seconds whose first attempt is immediate."""
        return AttemptSchedule(timeout, self._runner)

    async def __aiter__(self) -> AsyncIterator[float]:
        deadline = time.monotonic() + self._timeout
        yield self._timeout
        backoff = FIRST_DELAY_SECONDS
        while time.monotonic() + self._retry_after_seconds + backoff < deadline:
            delay = self._retry_after_seconds + random.uniform(backoff / 2, backoff)
            try:
                await self._runner.run(partial(asyncio.sleep, delay))
            except ClosedError:
                return
            self._retry_after_seconds = 0.0
            yield max(deadline - time.monotonic(), FIRST_DELAY_SECONDS)
            backoff = min(2 * backoff, DELAY_SECONDS_MAX)


class Transport:
    """Resends requests. Its coroutines run on the caller's thread."""

    def __init__(
        self,
        endpoints: Sequence[str],
        token: str,
        tls_context: ssl.SSLContext,
        timeout: float,
        runner: Runner,
    ) -> None:
        if isinstance(endpoints, str) or not endpoints:
            raise ValueError(f"endpoints must be a non-empty list of URLs, not {endpoints!r}")
        for endpoint in endpoints:
            _check_endpoint(endpoint)
        if not re.fullmatch("[!-~]+", token):
            raise ValueError("token must be printable ASCII without spaces or line breaks")
        if not timeout > 0:
            raise ValueError(f"timeout must be positive, not {timeout!r}")
        self._endpoints = [endpoint.rstrip("/") for endpoint in endpoints]
        self._token = token
        self._timeout = timeout
        self._create_connection: Callable[[], httpx.AsyncBaseTransport] = partial(
            Connection, tls_context
        )
        self._nodes: Nodes | None = None
        self.runner = runner
        self.long_poll_seconds = min(LONG_POLL_SECONDS_MAX, timeout / 4)

    def _get_nodes(self) -> Nodes:
        """Must be called on the I/O loop."""
        # On an inherited socket, a forked process could read another's response.
        if self._nodes is None or self._nodes.loop is not get_io_loop():
            pool = ConnectionPool(self._create_connection)
            self._nodes = Nodes(self._endpoints, self._token, pool, self.runner)
            self.runner.start_task(_load_hosts(self._nodes.endpoints))
        return self._nodes

    async def close(self) -> None:
        self.runner.is_closed = True
        if find_io_loop() is not None:
            await self.runner.run_on_io_loop(self._close_connections)

    async def _close_connections(self) -> None:
        async def run_close() -> None:
            await self.runner.cancel_tasks()
            if self._nodes is not None and self._nodes.loop is get_io_loop():
                await self._nodes.pool.close()

        await asyncio.shield(run_close())

    def require_open(self) -> None:
        if self.runner.is_closed:
            raise ClosedError

    def schedule_attempts(self) -> AttemptSchedule:
        return AttemptSchedule(self._timeout, self.runner)

    async def send(
        self,
        request: Request,
        response_type: type[T],
        *,
        wait_seconds: float = 0.0,
    ) -> T:
        """Send `request` until a node answers.

        A refusal covers only its own attempt, so after a write that may have arrived it is raised
        as `UnavailableError`. A feed request's last attempt may end up to `wait_seconds` late.
        """
        self.require_open()
        errors: list[AttemptError] = []
        start_time = time.monotonic()
        async for seconds_left in self.schedule_attempts():
            if request.path == FEED_PATH and _is_failover_exhausted(start_time, seconds_left):
                request = replace(request, attempt_timeout=FEED_ATTEMPT_TIMEOUT_SECONDS)
                seconds_left = min(seconds_left + wait_seconds, self._timeout)
            try:
                return await self.send_once(request, ResponseReader(response_type), seconds_left)
            except ApiError as error:
                # A cancel that names the payee has that outcome on every attempt.
                is_outcome = (error.status, error.field) == (httpx.codes.CONFLICT, "id")
                if request.is_write and not is_outcome and any(it.was_sent for it in errors):
                    raise create_unknown_outcome(request, error) from error
                raise
            except AttemptError as error:
                errors.append(error)
                if error.was_sent and not request.is_idempotent:
                    break
        # The deadline may have cut the last attempt short, so its timeout alone hides the cause.
        details = "; then ".join(dict.fromkeys(map(str, errors[-2:])))
        raise UnavailableError(f"{request.method} {request.path}: {details}") from errors[-1]

    async def send_once(
        self, request: Request, reader: ResponseReader[T], seconds_left: float
    ) -> T:
        # The caller may change its arguments while the I/O loop reads them.
        if request.body is not None:
            request = replace(request, body=msgspec.Raw(msgspec.json.encode(request.body)))
        try:
            return await self.runner.run(
                lambda: self._get_nodes().run_attempt(request, reader, seconds_left)
            )
        except ClosedError as error:
            raise AttemptError(str(error)) from None

    async def probe_other_node(
        self, request: Request, response_type: type[T], is_better: Callable[[T], bool]
    ) -> None:
        reader = ResponseReader(response_type)
        with suppress(ClosedError):
            await self.runner.run(
                lambda: self._get_nodes().probe_other_node(request, reader, is_better)
            )


async def _load_hosts(endpoints: Sequence[str]) -> None:
    """Look up every host in advance, so that a failover waits for no nameserver."""
    await get_io_loop().resolver.load_hosts(httpx.URL(it).raw_host for it in endpoints)


def _check_endpoint(endpoint: str) -> None:
    if not endpoint.startswith(("http://", "https://")):
        raise ValueError(f"endpoint {endpoint!r} must start with http:// or https://")
    with suppress(httpx.InvalidURL):
        if (url := httpx.URL(endpoint)).host and 0 <= (url.port or 0) < 2**16:
            return
    raise ValueError(f"endpoint {endpoint!r} must have a valid host and port")


def _is_failover_exhausted(start_time: float, seconds_left: float) -> bool:
    """Whether no resend could follow a timeout, or two silent nodes have been skipped by now.

    Until then attempts are short, since slow shards are indistinguishable from a silent node.
    """
    is_last_attempt = seconds_left <= ATTEMPT_TIMEOUT_SECONDS + DELAY_SECONDS_MAX
    return is_last_attempt or time.monotonic() - start_time >= 2 * ATTEMPT_TIMEOUT_SECONDS


def create_unknown_outcome(request: Request, refusal: ApiError) -> UnavailableError:
    return UnavailableError(
        f"{request.method} {request.path}: an earlier request may have taken effect; then {refusal}"
    )
