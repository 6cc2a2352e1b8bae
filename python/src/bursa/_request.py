"""A request, and the meaning of its response."""

import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Generic, TypeVar

import msgspec

from bursa._models import AccountReference

T = TypeVar("T")

# A node retries internally for 10 s, so one that is silent for longer has failed.
ATTEMPT_TIMEOUT_SECONDS = 12.0
LOOKUP_PATH = "/v1/accounts/lookup"


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    body: object = None
    query: Mapping[str, str | int] = field(default_factory=dict)
    attempt_timeout: float = ATTEMPT_TIMEOUT_SECONDS
    # Each attempt first asks whether the node responds, so a silent one costs no `attempt_timeout`.
    needs_health_check: bool = False
    # The node keeps the progress of an attempt that has timed out.
    is_resumable: bool = False
    # Otherwise it reaches at most one node.
    is_idempotent: bool = True
    # It takes no slot. Neither does a long poll.
    is_unlimited: bool = False
    # What it waits for besides the account or the shard in its path. See `select_queue`.
    shard_keys: Sequence[AccountReference] = ()

    @property
    def is_write(self) -> bool:
        return self.method != "GET" and self.path != LOOKUP_PATH

    @property
    def hold_seconds(self) -> float:
        """How long a healthy node may hold a long poll."""
        return int(self.query.get("wait_ms", 0)) / 1000

    def list_shard_keys(self) -> list[AccountReference]:
        match = re.match("/v1/(?:accounts|shards)/([0-9]+|issuer|recovery|fees:[0-9]+)", self.path)
        return [*(match.groups() if match else ()), *self.shard_keys]


class ResponseReader(Generic[T]):
    """Reads the responses to one attempt, on the I/O loop. A hedged attempt has two."""

    # Gets each line of results that a slow batch sends before its response.
    handle_early_line: Callable[[bytes], None] | None = None

    def __init__(self, response_type: type[T]) -> None:
        self._response_type = response_type

    def decode_content(self, content: bytes) -> T:
        # Lax mode converts the decimal strings of amounts to integers.
        return msgspec.json.decode(content or b"null", type=self._response_type, strict=False)

    def is_unsettled(self, value: T) -> bool:
        """Whether the next attempt should go to another node."""
        return False

    def start_hedge(self) -> bool:
        """Return whether a second copy of the request may be sent now."""
        return True

    def is_final(self, value: T) -> bool:
        """Whether `value` stays true, whatever happens to another copy of the request."""
        return True

    def merge_values(self, first: T, second: T) -> T:
        """Combine the responses to both copies, if neither is final."""
        raise NotImplementedError
