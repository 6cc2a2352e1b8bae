"""Accounts."""

from collections.abc import AsyncIterator, Iterable
from typing import Literal, TypeVar

from msgspec import Struct

from bursa._calls.base import BaseCalls, get_account_path, omit_none, split_batches
from bursa._errors import ApiError
from bursa._models import Account, AccountReference, Closure, CreatedAccount
from bursa._request import LOOKUP_PATH, Request
from bursa._slots import list_owner_keys
from bursa._transport import create_unknown_outcome

T = TypeVar("T")

# JSON escapes can expand a 128-byte external id sixfold, and a body is limited to 4 MiB.
EXTERNAL_ID_BATCH_LENGTH_MAX = 5000


class _CreatedAccounts(Struct):
    accounts: list[CreatedAccount]


class _FoundAccounts(Struct):
    accounts: list[Account | None]


class AccountCalls(BaseCalls):
    async def create_account(
        self,
        external_id: str,
        *,
        group: str | None = None,
        shard: int | None = None,
        asset: str | None = None,
    ) -> CreatedAccount:
        """Create the account of this key, or return the one that it has.

        `group` defaults to `external_id`. `shard` makes it a house account of that shard.
        """
        if fields := omit_none({"group": group, "shard": shard, "asset": asset}):
            body, keys = (
                {"external_id": external_id, **fields},
                list_owner_keys([external_id], group, shard),
            )
            request = Request("POST", "/v1/accounts", body, shard_keys=keys)
            return await self._transport.send(request, CreatedAccount)
        return (await self.create_accounts([external_id]))[0]

    async def create_accounts(self, external_ids: Iterable[str]) -> list[CreatedAccount]:
        pages = self._send_external_ids("/v1/accounts/bulk", external_ids, _CreatedAccounts)
        return [account async for page in pages for account in page.accounts]

    async def find_account(
        self, external_id: str, *, group: str | None = None, shard: int | None = None
    ) -> Account | None:
        if fields := omit_none({"group": group, "shard": shard}):
            query, keys = {"external_id": external_id, **fields}, list_owner_keys([], group, shard)
            request = Request("GET", "/v1/accounts", query=query, shard_keys=keys)
            return await self._find(request, Account)
        return (await self.find_accounts([external_id]))[0]

    async def find_accounts(self, external_ids: Iterable[str]) -> list[Account | None]:
        pages = self._send_external_ids(LOOKUP_PATH, external_ids, _FoundAccounts)
        return [account async for page in pages for account in page.accounts]

    async def get_account(self, account: AccountReference) -> Account | None:
        return await self._find(Request("GET", get_account_path(account)), Account)

    async def freeze_account(self, account: int) -> Account:
        request = Request("POST", f"{get_account_path(account)}/freeze")
        return await self._write_account(account, request, Account)

    async def unfreeze_account(self, account: int) -> Account:
        request = Request("POST", f"{get_account_path(account)}/unfreeze")
        return await self._write_account(account, request, Account)

    async def close_account(
        self, account: int, sweep_to: int, *, wait: Literal["closing", "closed"] = "closed"
    ) -> Closure:
        """Close `account` for ever, and move its balance to `sweep_to`. Safe to repeat.

        The result is still "closing" while a hold, a shard or an operator is awaited.
        """
        path = f"{get_account_path(account)}/close"
        request = Request("POST", path, {"sweep_to": sweep_to}, {"wait": wait})
        return await self._write_account(account, request, Closure)

    async def get_closure(self, account: int) -> Closure | None:
        """Return `None` if the account is open or does not exist."""
        return await self._find(Request("GET", f"{get_account_path(account)}/closure"), Closure)

    async def _write_account(self, account: int, request: Request, response_type: type[T]) -> T:
        async def read_version() -> int:
            return (await self._read_account(account)).freeze_version

        return await self._write_at_version(
            request,
            "freeze_version",
            read_version,
            lambda request: self._transport.send(request, response_type),
        )

    async def _send_external_ids(
        self, path: str, external_ids: Iterable[str], response_type: type[T]
    ) -> AsyncIterator[T]:
        if isinstance(external_ids, str):
            raise TypeError(f"external_ids must be a collection of strings, not {external_ids!r}")
        for index, batch in enumerate(split_batches(external_ids, EXTERNAL_ID_BATCH_LENGTH_MAX)):
            request = Request(
                "POST", path, {"external_ids": batch}, shard_keys=list_owner_keys(batch)
            )
            try:
                yield await self._transport.send(request, response_type)
            except ApiError as error:
                if index > 0 and request.is_write:
                    raise create_unknown_outcome(request, error) from error
                raise
