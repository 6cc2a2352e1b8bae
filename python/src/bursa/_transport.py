"""HTTP requests with failover between nodes."""

import os
import random
import ssl
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from typing import TypeVar

import httpx
import msgspec

from bursa._errors import ApiError, UnavailableError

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
FIRST_DELAY_SECONDS = 0.01
DELAY_SECONDS_MAX = 0.5
LOOKUP_PATH = "/v1/accounts/lookup"
FEED_PATH = "/v1/events"
HEALTH_PATH = "/healthz"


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

    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        self._retry_after_seconds = 0.0

    def postpone_next(self, seconds: float) -> None:
        """Make the next attempt wait for at least `seconds`, or drop it if that is too long."""
        self._retry_after_seconds = max(self._retry_after_seconds, seconds)

    def __iter__(self) -> Iterator[float]:
        deadline = time.monotonic() + self._timeout
        yield self._timeout
        backoff = FIRST_DELAY_SECONDS
        while time.monotonic() + self._retry_after_seconds + backoff < deadline:
            time.sleep(self._retry_after_seconds + random.uniform(backoff / 2, backoff))
            self._retry_after_seconds = 0.0
            yield max(deadline - time.monotonic(), FIRST_DELAY_SECONDS)
            backoff = min(2 * backoff, DELAY_SECONDS_MAX)


class _Problem(msgspec.Struct):
    detail: str
    field: str | None = None


class Transport:
    """Uses one node until an attempt fails, and then the next."""

    def __init__(
        self, endpoints: Sequence[str], token: str, tls_context: ssl.SSLContext, timeout: float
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
        self._create_http_client = partial(
            httpx.Client,
            headers={"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
            verify=tls_context,
            # A proxy from the environment would see the token of a plain HTTP request.
            trust_env=False,
        )
        self._http = self._create_http_client()
        self._process_id = os.getpid()

    def close(self) -> None:
        self._get_http_client().close()

    def _get_http_client(self) -> httpx.Client:
        """Return this process's pool. On an inherited socket, it could read another's response."""
        if self._process_id != os.getpid() and not self._http.is_closed:
            # The inherited pool is not closed, since a thread of the parent may have held its lock.
            self._http = self._create_http_client()
            self._process_id = os.getpid()
        return self._http

    def schedule_attempts(self) -> AttemptSchedule:
        return AttemptSchedule(self._timeout)

    def send(
        self,
        request: Request,
        response_type: type[T],
        *,
        is_idempotent: bool = True,
        wait_seconds: float = 0.0,
    ) -> T:
        """Send `request` until a node answers. Unless idempotent, it reaches at most one node.

        A refusal covers only its own attempt, so after a write that may have arrived it is raised
        as `UnavailableError`. A feed request's last attempt may end up to `wait_seconds` late.
        """
        errors: list[AttemptError] = []
        start_time = time.monotonic()
        for seconds_left in self.schedule_attempts():
            if request.path == FEED_PATH and _is_failover_exhausted(start_time, seconds_left):
                request = replace(request, attempt_timeout=FEED_ATTEMPT_TIMEOUT_SECONDS)
                seconds_left = min(seconds_left + wait_seconds, self._timeout)
            try:
                return self.send_once(request, response_type, seconds_left)
            except ApiError as error:
                # A cancel that names the payee has that outcome on every attempt.
                is_outcome = (error.status, error.field) == (httpx.codes.CONFLICT, "id")
                if request.is_write and not is_outcome and any(it.was_sent for it in errors):
                    raise create_unknown_outcome(request, error) from error
                raise
            except AttemptError as error:
                errors.append(error)
                request = replace(request, is_resumed=error.is_resumable)
                if error.was_sent and not is_idempotent:
                    break
        # The deadline may have cut the last attempt short, so its timeout alone hides the cause.
        details = "; then ".join(dict.fromkeys(map(str, errors[-2:])))
        raise UnavailableError(f"{request.method} {request.path}: {details}") from errors[-1]

    def send_once(
        self,
        request: Request,
        response_type: type[T],
        seconds_left: float,
        is_unsettled: Callable[[T], bool] = lambda _: False,
    ) -> T:
        """A response that `is_unsettled` is returned, but the next attempt goes to another node."""
        index = self._endpoint_index
        next_index = (index + 1) % len(self._endpoints)
        try:
            value = self._fetch_value(index, request, response_type, seconds_left)
        except AttemptError as error:
            if not error.is_resumable:
                self._endpoint_index = next_index
            raise
        if is_unsettled(value):
            self._endpoint_index = next_index
        return value

    def probe_other_node(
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
            if is_better(self._fetch_value(index, request, response_type, PROBE_TIMEOUT_SECONDS)):
                self._endpoint_index = index

    def _fetch_value(
        self, index: int, request: Request, response_type: type[T], seconds_left: float
    ) -> T:
        if request.needs_health_check:
            deadline = time.monotonic() + seconds_left
            self._exchange(self._endpoints[index], Request("GET", HEALTH_PATH), seconds_left)
            seconds_left = max(deadline - time.monotonic(), FIRST_DELAY_SECONDS)
        response = self._exchange(self._endpoints[index], request, seconds_left)
        if not response.is_success:
            problem = _decode_problem(response)
            raise ApiError(response.status_code, problem.detail, problem.field)
        # Lax mode converts the decimal strings of amounts to integers.
        return msgspec.json.decode(response.content or b"null", type=response_type, strict=False)

    def _exchange(self, endpoint: str, request: Request, seconds_left: float) -> httpx.Response:
        timeout = min(seconds_left, request.attempt_timeout)
        try:
            response = self._get_http_client().request(
                request.method,
                endpoint + request.path,
                params=request.query or None,
                content=None if request.body is None else msgspec.json.encode(request.body),
                timeout=httpx.Timeout(timeout, connect=min(timeout, CONNECT_TIMEOUT_SECONDS)),
            )
        except httpx.TransportError as error:
            was_sent = not isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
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
