"""The client: one method per operation of the HTTP API."""

import re
import tomllib
from collections.abc import Iterable, Iterator, Mapping
from functools import partial
from itertools import islice
from pathlib import Path
from types import NoneType
from typing import Self, TypeVar
from urllib.parse import quote
from uuid import UUID

from msgspec import Struct

from bursa._errors import ApiError
from bursa._models import (
    Account,
    AccountReference,
    Audit,
    CreatedAccount,
    EventPage,
    Quote,
    Scope,
    Shard,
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
from bursa._transport import Request, Transport

T = TypeVar("T")

DEFAULT_TIMEOUT_SECONDS = 30.0
DEFAULT_PAGE_LENGTH = 1000
STREAM_PAGE_LENGTH = 16_384
BATCH_LENGTH_MAX = 16_384
# JSON escapes can expand a 128-byte external id sixfold, and a body is limited to 4 MiB.
EXTERNAL_ID_BATCH_LENGTH_MAX = 5000


class _Results(Struct):
    results: list[TransferResult]


class _CreatedAccounts(Struct):
    accounts: list[CreatedAccount]


class _FoundAccounts(Struct):
    accounts: list[Account | None]


class _Tokens(Struct):
    tokens: list[Token]


class _Secret(Struct):
    token: str


class Client:
    """A connection to a cluster. Threads may share it.

    A request that fails on one node is resent to the next, for up to `timeout` seconds. After
    that, methods that move money return the status `unknown`, and others raise
    `UnavailableError`. A refused request raises `ApiError`.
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

    def send_transfer(self, transfer: Transfer, *, wait: Wait = "saved") -> TransferResult:
        return self.send_transfers([transfer], wait=wait)[0]

    def send_transfers(
        self, transfers: Iterable[Transfer], *, wait: Wait = "saved"
    ) -> list[TransferResult]:
        """Send any number of transfers, and return one result for each, in order.

        The timeout applies to each batch of 16,384. After an exception, some of the transfers
        may be saved: send the same objects again.
        """
        results = []
        for batch in _split_batches(transfers, BATCH_LENGTH_MAX):
            ids = [transfer.id for transfer in batch]
            send_attempt = partial(self._send_batch_once, batch, wait)
            results += settle_transfers(ids, self._transport.schedule_attempts(), send_attempt)
        return results

    def get_transfer(self, payer: AccountReference, id: UUID) -> TransferResult | None:
        """Return `None` if no outcome is committed yet, which is not final."""
        return self._find(Request("GET", _get_transfer_path(payer, id)), TransferResult)

    def cancel_transfer(self, payer: AccountReference, id: UUID) -> TransferResult:
        """Return the transfer's outcome if it has one, and otherwise reject `id` permanently."""
        request = Request("POST", f"{_get_transfer_path(payer, id)}/cancel")
        return self._transport.send(request, TransferResult)

    def trace_transfer(self, payer: AccountReference, id: UUID) -> Trace | None:
        return self._find(Request("GET", f"{_get_transfer_path(payer, id)}/trace"), Trace)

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
        pages = self._send_external_ids("/v1/accounts/lookup", external_ids, _FoundAccounts)
        return [account for page in pages for account in page.accounts]

    def get_account(self, account: AccountReference) -> Account | None:
        return self._find(Request("GET", _get_account_path(account)), Account)

    def freeze_account(self, account: int) -> Account:
        return self._transport.send(
            Request("POST", f"{_get_account_path(account)}/freeze"), Account
        )

    def unfreeze_account(self, account: int) -> Account:
        return self._transport.send(
            Request("POST", f"{_get_account_path(account)}/unfreeze"), Account
        )

    def get_statement(
        self, account: AccountReference, *, cursor: str = "", limit: int = DEFAULT_PAGE_LENGTH
    ) -> Statement:
        path = f"{_get_account_path(account)}/statement"
        request = Request("GET", path, query={"cursor": cursor, "limit": limit})
        return self._transport.send(request, Statement)

    def iterate_statement(
        self, account: AccountReference, *, cursor: str = ""
    ) -> Iterator[StatementLine]:
        """Yield the account's lines, oldest first, until caught up."""
        while (page := self.get_statement(account, cursor=cursor, limit=STREAM_PAGE_LENGTH)).lines:
            yield from page.lines
            cursor = page.next_cursor

    def mint_money(
        self, id: UUID, payee: int, amount: int, *, max_fee: int = 0, wait: Wait = "saved"
    ) -> TransferResult:
        return self._change_supply("/v1/mint", id, {"to": payee}, amount, max_fee, wait)

    def burn_money(
        self,
        id: UUID,
        payer: AccountReference,
        amount: int,
        *,
        max_fee: int = 0,
        wait: Wait = "saved",
    ) -> TransferResult:
        return self._change_supply("/v1/burn", id, {"from": payer}, amount, max_fee, wait)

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
        parties = {"shard": shard, "to": payee}
        return self._change_supply("/v1/fees/collect", id, parties, amount, max_fee, wait)

    def run_audit(self) -> Audit:
        return self._transport.send(Request("GET", "/v1/audit"), Audit)

    def get_shard(self, shard: int) -> Shard:
        return self._transport.send(Request("GET", f"/v1/shards/{shard:d}"), Shard)

    def get_events(
        self, shard: int, *, cursor: str = "", limit: int = DEFAULT_PAGE_LENGTH
    ) -> EventPage:
        path = f"/v1/shards/{shard:d}/events"
        request = Request("GET", path, query={"cursor": cursor, "limit": limit})
        return self._transport.send(request, EventPage)

    def create_token(
        self, name: str, scope: Scope, *, accounts: Iterable[int] | None = None
    ) -> str:
        """Return the secret. After `UnavailableError`, revoke `name` before another try.

        With `accounts`, the token may debit, read or mint to only those.
        """
        token = Token(name, scope, None if accounts is None else tuple(accounts))
        request = Request("POST", "/v1/tokens", token)
        return self._transport.send(request, _Secret, is_idempotent=False).token

    def list_tokens(self) -> list[Token]:
        return self._transport.send(Request("GET", "/v1/tokens"), _Tokens).tokens

    def revoke_token(self, name: str) -> None:
        """Return once every shard refuses the token. Repeat it after `UnavailableError`.

        Raise `ApiError` with status 404 if there is no such token.
        """
        # httpx would resolve the names "." and ".." as relative paths.
        request = Request("DELETE", f"/v1/tokens/{quote(name, safe='').replace('.', '%2E')}")
        self._transport.send(request, NoneType, is_idempotent=False)

    def _find(self, request: Request, response_type: type[T]) -> T | None:
        try:
            return self._transport.send(request, response_type)
        except ApiError as error:
            if error.status == 404 and error.field in ("id", "uuid"):
                return None
            raise

    def _send_batch_once(
        self, batch: list[Transfer], wait: Wait, indexes: list[int], seconds_left: float
    ) -> list[TransferResult]:
        body = {"transfers": [batch[index] for index in indexes]}
        request = Request("POST", "/v1/transfers", body, {"wait": wait})
        return self._transport.send_once(request, _Results, seconds_left).results

    def _change_supply(
        self,
        path: str,
        id: UUID,
        parties: Mapping[str, AccountReference],
        amount: int,
        max_fee: int,
        wait: Wait,
    ) -> TransferResult:
        body = {"id": id, **parties, "amount": amount, "max_fee": max_fee}
        request = Request("POST", path, body, {"wait": wait})

        def send_attempt(_indexes: list[int], seconds_left: float) -> list[TransferResult]:
            return [self._transport.send_once(request, TransferResult, seconds_left)]

        return settle_transfers([id], self._transport.schedule_attempts(), send_attempt)[0]

    def _send_external_ids(
        self, path: str, external_ids: Iterable[str], response_type: type[T]
    ) -> Iterator[T]:
        if isinstance(external_ids, str):
            raise TypeError(f"external_ids must be a collection of strings, not {external_ids!r}")
        for batch in _split_batches(external_ids, EXTERNAL_ID_BATCH_LENGTH_MAX):
            request = Request("POST", path, {"external_ids": batch})
            yield self._transport.send(request, response_type)


def _get_account_path(account: AccountReference) -> str:
    if not isinstance(account, str):
        return f"/v1/accounts/{account:d}"
    # An external id such as "123" would read another account.
    if not re.fullmatch("issuer|recovery|fees:[0-9]+", account):
        raise ValueError(
            f"account is {account!r}, but must be an int, 'issuer', 'recovery' or 'fees:SHARD'"
        )
    return f"/v1/accounts/{account}"


def _get_transfer_path(payer: AccountReference, id: UUID) -> str:
    return f"{_get_account_path(payer)}/transfers/{quote(str(id), safe='')}"


def _split_batches(items: Iterable[T], length: int) -> Iterator[list[T]]:
    iterator = iter(items)
    while batch := list(islice(iterator, length)):
        yield batch
