"""HTTP requests with failover between nodes."""

import asyncio
import os
import random
import ssl
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, TypeVar

import httpx
import msgspec

from bursa._errors import ApiError, UnavailableError
from bursa._pool import EARLY_LINE_EXTENSION, UNLIMITED_EXTENSION, ConnectionPool
from bursa._runner import Runner
from bursa._watchdog import Readiness, Watchdog

T = TypeVar("T")

CONNECT_TIMEOUT_SECONDS = 2.0
# A node retries internally for 10 s, so one that is silent for longer has failed.
ATTEMPT_TIMEOUT_SECONDS = 12.0
# A feed page can take two confirmations of a shard's head and a read, each of up to 10 s.
FEED_ATTEMPT_TIMEOUT_SECONDS = 32.0
# An audit takes up to five serial reads of 10 s, and can start again within its first 10 s.
AUDIT_ATTEMPT_TIMEOUT_SECONDS = 62.0
PROBE_TIMEOUT_SECONDS = 0.5
PROBE_INTERVAL_SECONDS = 5.0
# A longer wait takes several requests, so that a silent node is noticed.
LONG_POLL_SECONDS_MAX = 5.0
READINESS_TIMEOUT_SECONDS = 0.75
FIRST_DELAY_SECONDS = 0.01
DELAY_SECONDS_MAX = 0.5
LOOKUP_PATH = "/v1/accounts/lookup"
FEED_PATH = "/v1/events"
HEALTH_PATH = "/healthz"
READINESS_PATH = "/readyz"
EARLY_LINES_MEDIA_TYPES = "application/json, application/x-ndjson"


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    body: object = None
    query: Mapping[str, str | int] = field(default_factory=dict)
    attempt_timeout: float = ATTEMPT_TIMEOUT_SECONDS
    # Each attempt first asks whether the node responds, so a silent one costs no `attempt_timeout`.
    needs_health_check: bool = False
    # The node has answered the previous attempt, and has kept its progress.
    is_resumed: bool = False
    # Otherwise it reaches at most one node.
    is_idempotent: bool = True
    # Gets each line of results that a slow batch sends before its response.
    handle_early_line: Callable[[bytes], None] | None = None
    # It does not wait for the pool's limit of open requests.
    is_unlimited: bool = False

    @property
    def is_write(self) -> bool:
        return self.method != "GET" and self.path != LOOKUP_PATH


class AttemptError(UnavailableError):
    """One attempt failed in a way that another node, or a later attempt, may not."""

    def __init__(self, detail: str, was_sent: bool = True, is_resumable: bool = False) -> None:
        super().__init__(detail)
        self.was_sent = was_sent
        # The node keeps the attempt's progress, so another node would start again.
        self.is_resumable = is_resumable


class AttemptSchedule:
    """Yields the seconds left for each attempt, with jittered backoff, until the timeout."""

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
            await self._runner.run(asyncio.sleep(delay))
            self._retry_after_seconds = 0.0
            yield max(deadline - time.monotonic(), FIRST_DELAY_SECONDS)
            backoff = min(2 * backoff, DELAY_SECONDS_MAX)


class _Problem(msgspec.Struct):
    detail: str
    field: str | None = None


class Transport:
    """Uses one node until an attempt fails, and then the next."""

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
            if not endpoint.startswith(("http://", "https://")):
                raise ValueError(f"endpoint {endpoint!r} must start with http:// or https://")
        if not timeout > 0:
            raise ValueError(f"timeout must be positive, not {timeout!r}")
        self._endpoints = [endpoint.rstrip("/") for endpoint in endpoints]
        self._endpoint_index = random.randrange(len(endpoints))
        self._probe_offset = 0
        self._next_probe_time = time.monotonic()
        self._timeout = timeout
        self._runner = runner
        self._tls_context = tls_context
        self.long_poll_seconds = min(LONG_POLL_SECONDS_MAX, timeout / 4)
        self._create_http_client = partial(
            httpx.AsyncClient,
            headers={"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
            # A proxy from the environment would see the token of a plain HTTP request.
            trust_env=False,
        )
        self._create_process_state()

    def _create_process_state(self) -> None:
        self._http = self._create_http_client(transport=ConnectionPool(self._tls_context))
        self._watchdog = Watchdog(len(self._endpoints), self._probe_readiness)
        self._process_id = os.getpid()

    async def close(self) -> None:
        await self.run_on_loop(self._close_connections())

    async def _close_connections(self) -> None:
        await self._watchdog.close()
        await self._http.aclose()

    async def run_on_loop(self, coroutine: Coroutine[Any, Any, T]) -> T:
        """Run `coroutine`, which may suspend, on the event loop that owns the connections."""
        if self._process_id != os.getpid() and not self._http.is_closed:
            # On an inherited socket, a forked process could read another's response.
            self._create_process_state()
        return await self._runner.run(coroutine)

    def schedule_attempts(self) -> AttemptSchedule:
        return AttemptSchedule(self._timeout, self._runner)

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
        errors: list[AttemptError] = []
        start_time = time.monotonic()
        async for seconds_left in self.schedule_attempts():
            if request.path == FEED_PATH and _is_failover_exhausted(start_time, seconds_left):
                request = replace(request, attempt_timeout=FEED_ATTEMPT_TIMEOUT_SECONDS)
                seconds_left = min(seconds_left + wait_seconds, self._timeout)
            try:
                return await self.send_once(request, response_type, seconds_left)
            except ApiError as error:
                # A cancel that names the payee has that outcome on every attempt.
                is_outcome = (error.status, error.field) == (httpx.codes.CONFLICT, "id")
                if request.is_write and not is_outcome and any(it.was_sent for it in errors):
                    raise create_unknown_outcome(request, error) from error
                raise
            except AttemptError as error:
                errors.append(error)
                request = replace(request, is_resumed=error.is_resumable)
                if error.was_sent and not request.is_idempotent:
                    break
        # The deadline may have cut the last attempt short, so its timeout alone hides the cause.
        details = "; then ".join(dict.fromkeys(map(str, errors[-2:])))
        raise UnavailableError(f"{request.method} {request.path}: {details}") from errors[-1]

    async def send_once(
        self,
        request: Request,
        response_type: type[T],
        seconds_left: float,
        is_unsettled: Callable[[T], bool] = lambda _: False,
    ) -> T:
        """A response that `is_unsettled` is returned, but the next attempt goes to another node."""
        index = self._endpoint_index
        try:
            value = await self._fetch_value(index, request, response_type, seconds_left)
        except AttemptError as error:
            if not error.is_resumable:
                self._leave_node(index)
            raise
        if is_unsettled(value):
            self._leave_node(index)
        return value

    def _leave_node(self, index: int, next_index: int | None = None) -> None:
        """Of the concurrent attempts that fail on a node, only the first selects the next."""
        if self._endpoint_index == index:
            following_index = (index + 1) % len(self._endpoints)
            self._endpoint_index = following_index if next_index is None else next_index

    async def probe_other_node(
        self, request: Request, response_type: type[T], is_better: Callable[[T], bool]
    ) -> None:
        """Switch to another node if its response `is_better`, at most once per probe interval.

        A switch without a probe would make every thread wait for each silent node.
        """
        other_count = len(self._endpoints) - 1
        if other_count == 0 or time.monotonic() < self._next_probe_time:
            return
        self._next_probe_time = time.monotonic() + PROBE_INTERVAL_SECONDS
        self._probe_offset = self._probe_offset % other_count + 1
        index = (self._endpoint_index + self._probe_offset) % len(self._endpoints)
        with suppress(AttemptError, ApiError):
            if is_better(
                await self._fetch_value(index, request, response_type, PROBE_TIMEOUT_SECONDS)
            ):
                self._endpoint_index = index

    async def _fetch_value(
        self, index: int, request: Request, response_type: type[T], seconds_left: float
    ) -> T:
        if request.needs_health_check:
            deadline = time.monotonic() + seconds_left
            await self._exchange(index, Request("GET", HEALTH_PATH), seconds_left)
            seconds_left = max(deadline - time.monotonic(), FIRST_DELAY_SECONDS)
        response = await self._exchange(index, request, seconds_left)
        if not response.is_success:
            problem = _decode_problem(response)
            raise ApiError(response.status_code, problem.detail, problem.field)
        try:
            # Lax mode converts the decimal strings of amounts to integers.
            content = response.content or b"null"
            return msgspec.json.decode(content, type=response_type, strict=False)
        except msgspec.DecodeError as error:
            # A proxy may truncate a response, or replace it, after the request has taken effect.
            raise AttemptError(f"{self._endpoints[index]}: invalid response: {error}") from error

    async def _probe_readiness(self, index: int) -> Readiness:
        url = self._endpoints[index] + READINESS_PATH
        try:
            async with asyncio.timeout(READINESS_TIMEOUT_SECONDS):
                response = await self._http.get(url, extensions={UNLIMITED_EXTENSION: True})
        except (httpx.TransportError, TimeoutError):
            return Readiness.SILENT
        return Readiness.READY if response.is_success else Readiness.UNREADY

    async def _send_watched(
        self, index: int, request: Request, http_request: httpx.Request
    ) -> httpx.Response:
        """Abandon an idempotent request once another node is in a better state than its own."""
        if not request.is_idempotent:
            return await self._http.send(http_request)
        hold_seconds = int(request.query.get("wait_ms", 0)) / 1000
        outcome = await self._watchdog.watch_request(
            index, self._http.send(http_request), hold_seconds
        )
        if isinstance(outcome, httpx.Response):
            return outcome
        self._leave_node(index, outcome)
        raise AttemptError(f"{self._endpoints[index]}: the node is silent or not ready")

    async def _exchange(self, index: int, request: Request, seconds_left: float) -> httpx.Response:
        endpoint, timeout = self._endpoints[index], min(seconds_left, request.attempt_timeout)
        http_request = self._http.build_request(
            request.method,
            endpoint + request.path,
            params=request.query or None,
            content=None if request.body is None else msgspec.json.encode(request.body),
            timeout=httpx.Timeout(timeout, connect=min(timeout, CONNECT_TIMEOUT_SECONDS)),
            headers={"Accept": EARLY_LINES_MEDIA_TYPES} if request.handle_early_line else None,
            extensions={
                UNLIMITED_EXTENSION: request.is_unlimited or bool(request.query.get("wait_ms")),
                EARLY_LINE_EXTENSION: request.handle_early_line,
            },
        )
        try:
            response = await self.run_on_loop(self._send_watched(index, request, http_request))
        except httpx.TransportError as error:
            was_sent = not isinstance(
                error, httpx.ConnectError | httpx.ConnectTimeout | httpx.PoolTimeout
            )
            # A timeout below `attempt_timeout` does not show that the node has become silent.
            is_truncated = (
                isinstance(error, httpx.ReadTimeout) and timeout < request.attempt_timeout
            )
            is_resumable = request.is_resumed and is_truncated
            raise AttemptError(f"{endpoint}: {error!r}", was_sent, is_resumable) from error
        if response.is_server_error or response.status_code == httpx.codes.REQUEST_TIMEOUT:
            problem = _decode_problem(response)
            is_resumable = problem.field == "as_payer"
            raise AttemptError(f"{endpoint}: {problem.detail}", is_resumable=is_resumable)
        return response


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


def _decode_problem(response: httpx.Response) -> _Problem:
    try:
        return msgspec.json.decode(response.content, type=_Problem)
    except msgspec.DecodeError:
        # A load balancer's error page.
        return _Problem(response.reason_phrase)
