"""The client: one method per operation of the HTTP API."""

import math
import re
import time
import tomllib
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import replace
from datetime import UTC, datetime
from functools import partial
from itertools import chain, islice
from pathlib import Path
from types import NoneType
from typing import Literal, Self, TypeVar
from urllib.parse import quote
from uuid import UUID

from msgspec import Struct, field

from bursa._errors import ApiError, UnavailableError
from bursa._models import (
    Account,
    AccountReference,
    Audit,
    Capture,
    Closure,
    CreatedAccount,
    EventPage,
    FeedPage,
    Hold,
    HoldStatus,
    Order,
    Quote,
    Scope,
    Shard,
    Split,
    Statement,
    StatementLine,
    Token,
    Trace,
    Transfer,
    TransferResult,
    Wait,
)
from bursa._resend import settle_transfers
from bursa._tls import create_tls_context
from bursa._transport import (
    AUDIT_ATTEMPT_TIMEOUT_SECONDS,
    FEED_PATH,
    LOOKUP_PATH,
    Request,
    Transport,
    create_unknown_outcome,
)

T = TypeVar("T")

DEFAULT_TIMEOUT_SECONDS = 30.0
DEFAULT_PAGE_LENGTH = 1000
STREAM_PAGE_LENGTH = 16_384
FIRST_DESCENDING_PAGE_LENGTH = 64
# A longer wait takes several requests, so that a silent node is noticed.
LONG_POLL_SECONDS_MAX = 5.0
LATEST_FEED_CURSOR = "latest"
BATCH_LENGTH_MAX = 16_384
# JSON escapes can expand a 128-byte external id sixfold, and a body is limited to 4 MiB.
EXTERNAL_ID_BATCH_LENGTH_MAX = 5000
# The same for transfers with an escaped reference and 16 legs.
DETAILED_BATCH_LENGTH_MAX = 2048
UNSETTLED_ID_COUNT_MAX = 65_536


class _Results(Struct):
    results: list[TransferResult]


class _Void(Struct):
    payer: int = field(name="from")
    id: UUID


_Row = Transfer | Split | Hold | Capture | _Void


class _CreatedAccounts(Struct):
    accounts: list[CreatedAccount]


class _FoundAccounts(Struct):
    accounts: list[Account | None]


class _Tokens(Struct):
    tokens: list[Token]
    map_version: int


class _PastBalance(Struct):
    balance: int


class _Secret(Struct):
    token: str


class Client:
    """A connection to a cluster. Threads may share it, and forked processes may inherit it.

    A request that fails on one node is resent to the next, for up to `timeout` seconds. After
    that, methods that move money return the status `unknown`, and others raise
    `UnavailableError`. A refused request raises `ApiError`, unless the call may have taken effect.
    """

    def __init__(
        self,
        endpoints: list[str],
        token: str,
        *,
        ca_file: str | Path | None = None,
        removed_nodes: Iterable[int] = (),
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        tls_context = create_tls_context(ca_file, removed_nodes)
        self._transport = Transport(endpoints, token, tls_context, timeout)
        self._long_poll_seconds = min(LONG_POLL_SECONDS_MAX, timeout / 4)
        # The payers and ids that this client has sent without a final result, oldest first.
        self._unsettled_ids: deque[tuple[AccountReference, str]] = deque(
            maxlen=UNSETTLED_ID_COUNT_MAX
        )

    @classmethod
    def from_config(cls, path: str | Path, *, timeout: float = DEFAULT_TIMEOUT_SECONDS) -> Self:
        """Create a client from the `client.toml` that `bursa init` wrote."""
        config = tomllib.loads(Path(path).read_text(encoding="utf-8"))
        ca_file = Path(path).parent / config["ca_file"] if "ca_file" in config else None
        return cls(
            config["endpoints"],
            config["token"],
            ca_file=ca_file,
            removed_nodes=config.get("removed_nodes", ()),
            timeout=timeout,
        )

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def send_transfer(self, transfer: Transfer | Split, *, wait: Wait = "saved") -> TransferResult:
        return self.send_transfers([transfer], wait=wait)[0]

    def send_transfers(
        self, transfers: Iterable[Transfer | Split], *, wait: Wait = "saved"
    ) -> list[TransferResult]:
        """Send any number of transfers, and return one result for each, in order.

        The timeout applies to each batch of 16,384. `ApiError` means that nothing was saved. A
        refusal that follows other results ends the call with the remaining ones `unknown`.
        """
        return self._send_rows("/v1/transfers", "transfers", transfers, wait)

    def get_transfer(self, payer: AccountReference, id: UUID) -> TransferResult | None:
        """Return `None` if no outcome is committed yet, which is not final."""
        return self._find(Request("GET", _get_transfer_path(payer, id)), TransferResult)

    def cancel_transfer(
        self, payer: AccountReference, id: UUID, *, as_payer: bool = False
    ) -> TransferResult:
        """Return the transfer's outcome if it has one, and otherwise reject `id` permanently.

        `as_payer` asserts that `payer` is not the payee, which skips the search of every shard and
        of its statement. It is implied if this client has returned `unknown` or `retry_later` for
        that payer and id.
        """
        # Another thread may append during the comparisons, but not during the copy.
        as_payer = as_payer or (payer, str(id)) in self._unsettled_ids.copy()
        query = {"as_payer": "true"} if as_payer else {}
        request = Request("POST", f"{_get_transfer_path(payer, id)}/cancel", query=query)
        return self._transport.send(request, TransferResult)

    def trace_transfer(self, payer: AccountReference, id: UUID) -> Trace | None:
        return self._find(Request("GET", f"{_get_transfer_path(payer, id)}/trace"), Trace)

    def create_hold(self, hold: Hold) -> TransferResult:
        return self.create_holds([hold])[0]

    def create_holds(self, holds: Iterable[Hold]) -> list[TransferResult]:
        """Reserve funds. The status of each hold that was created is `held`."""
        return self._send_rows("/v1/holds", "holds", holds, "saved")

    def capture_hold(
        self,
        payer: int,
        id: UUID,
        amount: int | None = None,
        *,
        max_fee: int = 0,
        wait: Wait = "saved",
    ) -> TransferResult:
        """Pay `amount`, or else the whole hold, and release the rest."""
        return self.capture_holds([Capture(payer, id, amount, max_fee)], wait=wait)[0]

    def capture_holds(
        self, captures: Iterable[Capture], *, wait: Wait = "saved"
    ) -> list[TransferResult]:
        return self._send_rows("/v1/holds/capture", "captures", captures, wait)

    def void_hold(self, payer: int, id: UUID) -> TransferResult:
        return self.void_holds([(payer, id)])[0]

    def void_holds(self, holds: Iterable[tuple[int, UUID]]) -> list[TransferResult]:
        """Release the holds of these payers and ids. The status of each is then `voided`."""
        voids = (_Void(payer, id) for payer, id in holds)
        return self._send_rows("/v1/holds/void", "voids", voids, "saved")

    def get_hold(self, payer: int, id: UUID) -> HoldStatus | None:
        """Return `None` if the hold is not created yet, which is not final."""
        path = f"{_get_account_path(payer)}/holds/{quote(str(id), safe='')}"
        return self._find(Request("GET", path), HoldStatus)

    def get_quote(self, payer: AccountReference, payee: AccountReference) -> Quote:
        request = Request("GET", "/v1/quote", query={"from": payer, "to": payee})
        return self._transport.send(request, Quote)

    def create_account(self, external_id: str) -> CreatedAccount:
        """Create the account of `external_id`, or return the one that it has."""
        return self.create_accounts([external_id])[0]

    def create_accounts(self, external_ids: Iterable[str]) -> list[CreatedAccount]:
        pages = self._send_external_ids("/v1/accounts/bulk", external_ids, _CreatedAccounts)
        return [account for page in pages for account in page.accounts]

    def find_account(self, external_id: str) -> Account | None:
        return self.find_accounts([external_id])[0]

    def find_accounts(self, external_ids: Iterable[str]) -> list[Account | None]:
        pages = self._send_external_ids(LOOKUP_PATH, external_ids, _FoundAccounts)
        return [account for page in pages for account in page.accounts]

    def get_account(self, account: AccountReference) -> Account | None:
        return self._find(Request("GET", _get_account_path(account)), Account)

    def get_balance_as_of(self, account: AccountReference, as_of: datetime) -> int | None:
        """Return the balance after every line at or before `as_of`, which must have passed."""
        query = {"as_of": _format_time("as_of", as_of)}
        found = self._find(Request("GET", _get_account_path(account), query=query), _PastBalance)
        return None if found is None else found.balance

    def freeze_account(self, account: int) -> Account:
        request = Request("POST", f"{_get_account_path(account)}/freeze")
        return self._write_account(account, request, Account)

    def unfreeze_account(self, account: int) -> Account:
        request = Request("POST", f"{_get_account_path(account)}/unfreeze")
        return self._write_account(account, request, Account)

    def close_account(
        self, account: int, sweep_to: int, *, wait: Literal["closing", "closed"] = "closed"
    ) -> Closure:
        """Close `account` for ever, and move its balance to `sweep_to`. Safe to repeat.

        The result is still "closing" while a hold, a shard or an operator is awaited.
        """
        path = f"{_get_account_path(account)}/close"
        request = Request("POST", path, {"sweep_to": sweep_to}, {"wait": wait})
        return self._write_account(account, request, Closure)

    def get_closure(self, account: int) -> Closure | None:
        """Return `None` if the account is open or does not exist."""
        return self._find(Request("GET", f"{_get_account_path(account)}/closure"), Closure)

    def get_statement(
        self,
        account: AccountReference,
        *,
        cursor: str = "",
        limit: int = DEFAULT_PAGE_LENGTH,
        order: Order = "asc",
        start: datetime | None = None,
        end: datetime | None = None,
    ) -> Statement:
        """Return one page of the lines at or after `start` and before `end`.

        `cursor` is the `next_cursor` of a page with the same `order`, `start` and `end`.
        """
        has_ended = end is not None and _has_passed("end", end)
        query: dict[str, str | int] = {"cursor": cursor, "limit": limit, "order": order}
        if start is not None:
            query["from"] = _format_time("start", start)
        if end is not None:
            query["to"] = _format_time("end", end)
        request = Request("GET", f"{_get_account_path(account)}/statement", query=query)
        page = self._transport.send(request, Statement)
        # A node whose clock is behind takes the period for an open one. The later pages of "desc"
        # only repeat the `is_final` of the first.
        if has_ended and not page.is_final and (order == "asc" or not cursor):
            raise UnavailableError(
                f"end is {end}, which has passed by the local clock, but not by that of the "
                f"shard of account {account}; retry later, and check both clocks"
            )
        return page

    def iterate_statement(
        self,
        account: AccountReference,
        *,
        cursor: str = "",
        order: Order = "asc",
        start: datetime | None = None,
        end: datetime | None = None,
    ) -> Iterator[StatementLine]:
        """Yield the lines that the account has now, oldest first or with "desc" newest first."""
        # A reader of the newest lines often stops early, so its pages start short.
        limit = STREAM_PAGE_LENGTH if order == "asc" else FIRST_DESCENDING_PAGE_LENGTH
        get_page = partial(self.get_statement, account, order=order, start=start, end=end)
        last_height: float | None = None if order == "asc" else math.inf
        while (page := get_page(cursor=cursor, limit=limit)).lines:
            # An account that is being paid never has an empty page.
            if last_height is None:
                last_height = self._read_account(account).height
            for line in page.lines:
                if line.height > last_height:
                    return
                yield line
            cursor, limit = page.next_cursor, min(4 * limit, STREAM_PAGE_LENGTH)

    def mint_money(
        self, id: UUID, payee: int, amount: int, *, max_fee: int = 0, wait: Wait = "saved"
    ) -> TransferResult:
        return self._change_supply("/v1/mint", "issuer", id, {"to": payee}, amount, max_fee, wait)

    def burn_money(
        self,
        id: UUID,
        payer: AccountReference,
        amount: int,
        *,
        max_fee: int = 0,
        wait: Wait = "saved",
    ) -> TransferResult:
        return self._change_supply("/v1/burn", payer, id, {"from": payer}, amount, max_fee, wait)

    def collect_fees(
        self,
        id: UUID,
        shard: int,
        payee: int,
        amount: int,
        *,
        max_fee: int = 0,
        wait: Wait = "saved",
    ) -> TransferResult:
        payer, parties = f"fees:{shard}", {"shard": shard, "to": payee}
        return self._change_supply("/v1/fees/collect", payer, id, parties, amount, max_fee, wait)

    def run_audit(self) -> Audit:
        request = Request(
            "GET",
            "/v1/audit",
            attempt_timeout=AUDIT_ATTEMPT_TIMEOUT_SECONDS,
            needs_health_check=True,
        )
        return self._transport.send(request, Audit)

    def get_shard(self, shard: int) -> Shard:
        return self._transport.send(Request("GET", f"/v1/shards/{shard:d}"), Shard)

    def get_events(
        self, shard: int, *, cursor: str = "", limit: int = DEFAULT_PAGE_LENGTH
    ) -> EventPage:
        path = f"/v1/shards/{shard:d}/events"
        request = Request("GET", path, query={"cursor": cursor, "limit": limit})
        return self._transport.send(request, EventPage)

    def get_feed(
        self, *, cursor: str = "", limit: int = DEFAULT_PAGE_LENGTH, wait_seconds: float = 0.0
    ) -> FeedPage:
        """Return one page of all shards' events. If there are none, wait for up to `wait_seconds`.

        `cursor` is a `next_cursor`, empty for the first event, or "latest" for only new ones.
        """
        if not wait_seconds >= 0:
            raise ValueError(f"wait_seconds must not be negative, but is {wait_seconds!r}")
        deadline = time.monotonic() + wait_seconds
        while True:
            wait_ms = round(1000 * min(wait_seconds, self._long_poll_seconds))
            if cursor == LATEST_FEED_CURSOR:
                # A resend resolves it again, which would skip the events of a failed long poll.
                wait_ms = 0
            query: dict[str, str | int] = {"cursor": cursor, "limit": limit, "wait_ms": wait_ms}
            request = Request("GET", FEED_PATH, query=query)
            page = self._transport.send(request, FeedPage, wait_seconds=wait_seconds)
            if page.unavailable_shards:
                self._probe_feed(page)
            cursor, wait_seconds = page.next_cursor, deadline - time.monotonic()
            if page.events or wait_seconds <= 0:
                return page

    def _probe_feed(self, page: FeedPage) -> None:
        """Look for a node that reaches more shards than the one that sent `page`."""
        self._transport.probe_other_node(
            Request("GET", FEED_PATH, query={"cursor": page.next_cursor, "limit": 1}),
            FeedPage,
            lambda other: len(other.unavailable_shards) < len(page.unavailable_shards),
        )

    def follow_feed(
        self, *, cursor: str = "", limit: int = DEFAULT_PAGE_LENGTH
    ) -> Iterator[FeedPage]:
        """Return an endless iterator over the pages that have events.

        The `cursor` "latest" is resolved before this returns, so no later event is skipped.
        """

        def iterate_pages(cursor: str, first_page: FeedPage | None = None) -> Iterator[FeedPage]:
            if first_page is not None and first_page.events:
                yield first_page
            while True:
                page = self.get_feed(cursor=cursor, limit=limit, wait_seconds=math.inf)
                yield page
                cursor = page.next_cursor

        if cursor != LATEST_FEED_CURSOR:
            return iterate_pages(cursor)
        first_page = self.get_feed(cursor=cursor, limit=limit)
        return iterate_pages(first_page.next_cursor, first_page)

    def create_token(self, name: str, scope: Scope, accounts: Iterable[int] | None = None) -> str:
        """Return the secret. After `UnavailableError`, revoke `name` before another try.

        With `accounts`, the token may debit, read or mint to only those.
        """
        token = Token(name, scope, None if accounts is None else tuple(accounts))
        request = Request("POST", "/v1/tokens", token)
        return self._write_tokens(request, _Secret).token

    def list_tokens(self) -> list[Token]:
        return self._read_tokens().tokens

    def revoke_token(self, name: str) -> None:
        """Return once every shard refuses the token. Repeat it after `UnavailableError`.

        For an `admin` or `metrics` token, every node must refuse it too.
        Raise `ApiError` with status 404 if there is no such token.
        """
        # httpx would resolve the names "." and ".." as relative paths.
        request = Request("DELETE", f"/v1/tokens/{quote(name, safe='').replace('.', '%2E')}")
        self._write_tokens(request, NoneType)

    def _read_account(self, account: AccountReference) -> Account:
        return self._transport.send(Request("GET", _get_account_path(account)), Account)

    def _read_tokens(self) -> _Tokens:
        return self._transport.send(Request("GET", "/v1/tokens"), _Tokens)

    def _write_account(self, account: int, request: Request, response_type: type[T]) -> T:
        return self._write_at_version(
            request,
            "freeze_version",
            lambda: self._read_account(account).freeze_version,
            lambda request: self._transport.send(request, response_type),
        )

    def _write_tokens(self, request: Request, response_type: type[T]) -> T:
        return self._write_at_version(
            request,
            "map_version",
            lambda: self._read_tokens().map_version,
            lambda request: self._transport.send(request, response_type, is_idempotent=False),
        )

    def _write_at_version(
        self,
        request: Request,
        parameter: str,
        read_version: Callable[[], int],
        send_request: Callable[[Request], T],
    ) -> T:
        """Send `request` with the current version, so that a delayed copy changes nothing."""
        for _ in self._transport.schedule_attempts():
            query = {**request.query, parameter: read_version()}
            try:
                return send_request(replace(request, query=query))
            except ApiError as error:
                if (error.status, error.field) != (409, parameter):
                    raise
        raise UnavailableError(f"{request.method} {request.path}: {parameter} kept changing")

    def _find(self, request: Request, response_type: type[T]) -> T | None:
        try:
            return self._transport.send(request, response_type)
        except ApiError as error:
            if error.status == 404 and error.field in ("id", "uuid"):
                return None
            raise

    def _send_rows(
        self, path: str, key: str, rows: Iterable[_Row], wait: Wait
    ) -> list[TransferResult]:
        def send_once(
            batch: list[_Row], indexes: list[int], seconds_left: float
        ) -> list[TransferResult]:
            body = {key: [batch[index] for index in indexes]}
            request = Request("POST", path, body, {"wait": wait})
            return self._transport.send_once(
                request, _Results, seconds_left, lambda it: any(map(_is_unknown, it.results))
            ).results

        results: list[TransferResult] = []
        batches = _split_rows(rows)
        for batch in batches:
            ids, attempts = [row.id for row in batch], self._transport.schedule_attempts()
            try:
                batch_results = settle_transfers(ids, attempts, partial(send_once, batch))
            except ApiError:
                if not results:
                    raise
                batch.extend(chain.from_iterable(batches))
                batch_results = [TransferResult(row.id, "unknown", "timeout") for row in batch]
            self._record_results((row.payer for row in batch), batch_results)
            results += batch_results
        return results

    def _record_results(
        self, payers: Iterable[AccountReference], results: list[TransferResult]
    ) -> None:
        for payer, result in zip(payers, results, strict=True):
            if result.status in ("unknown", "retry_later"):
                self._unsettled_ids.append((payer, str(result.id)))

    def _change_supply(
        self,
        path: str,
        payer: AccountReference,
        id: UUID,
        parties: Mapping[str, AccountReference],
        amount: int,
        max_fee: int,
        wait: Wait,
    ) -> TransferResult:
        body = {"id": id, **parties, "amount": amount, "max_fee": max_fee}
        request = Request("POST", path, body, {"wait": wait})

        def send_attempt(_indexes: list[int], seconds_left: float) -> list[TransferResult]:
            return [self._transport.send_once(request, TransferResult, seconds_left, _is_unknown)]

        results = settle_transfers([id], self._transport.schedule_attempts(), send_attempt)
        self._record_results([payer], results)
        return results[0]

    def _send_external_ids(
        self, path: str, external_ids: Iterable[str], response_type: type[T]
    ) -> Iterator[T]:
        if isinstance(external_ids, str):
            raise TypeError(f"external_ids must be a collection of strings, not {external_ids!r}")
        for index, batch in enumerate(_split_batches(external_ids, EXTERNAL_ID_BATCH_LENGTH_MAX)):
            request = Request("POST", path, {"external_ids": batch})
            try:
                yield self._transport.send(request, response_type)
            except ApiError as error:
                if index > 0 and request.is_write:
                    raise create_unknown_outcome(request, error) from error
                raise


def _is_unknown(result: TransferResult) -> bool:
    return result.status == "unknown"


def _get_account_path(account: AccountReference) -> str:
    if not isinstance(account, str):
        return f"/v1/accounts/{account:d}"
    # An external id such as "123" would read another account.
    if not re.fullmatch("issuer|recovery|fees:[0-9]+", account):
        raise ValueError(
            f"account is {account!r}, but must be an int, 'issuer', 'recovery' or 'fees:SHARD'"
        )
    return f"/v1/accounts/{account}"


def _format_time(name: str, value: datetime) -> str:
    if value.utcoffset() is None:
        raise ValueError(f"{name} is {value!r}, but must have a time zone")
    return value.astimezone(UTC).isoformat()


def _has_passed(name: str, value: datetime) -> bool:
    return datetime.fromisoformat(_format_time(name, value)) <= datetime.now(UTC)


def _get_transfer_path(payer: AccountReference, id: UUID) -> str:
    return f"{_get_account_path(payer)}/transfers/{quote(str(id), safe='')}"


def _split_rows(rows: Iterable[_Row]) -> Iterator[list[_Row]]:
    for batch in _split_batches(rows, BATCH_LENGTH_MAX):
        is_detailed = any(
            row.reference if isinstance(row, Transfer) else isinstance(row, Split) for row in batch
        )
        yield from _split_batches(batch, DETAILED_BATCH_LENGTH_MAX) if is_detailed else [batch]


def _split_batches(items: Iterable[T], length: int) -> Iterator[list[T]]:
    iterator = iter(items)
    while batch := list(islice(iterator, length)):
        yield batch
