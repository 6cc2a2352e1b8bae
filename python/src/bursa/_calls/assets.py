"""Assets, account groups, spending limits and seizures."""

from datetime import datetime
from typing import Literal
from uuid import UUID

from msgspec import Struct

from bursa._calls.base import create_memo, get_account_path, omit_none
from bursa._calls.supply import SupplyCalls
from bursa._models import Account, AccountReference, TransferResult, Wait
from bursa._request import Request
from bursa._slots import list_owner_keys


class Asset(Struct, frozen=True, gc=False):
    id: int
    code: str
    # A major unit is 10 to this power minor units.
    decimals: int
    fee_ceiling: int
    # The payer of its mints.
    issuer_account_name: str


class Limit(Struct, frozen=True, gc=False):
    amount: int
    period: Literal["day", "month"] | str
    # The payments of this period, the open holds and the payroll reservations.
    used: int
    resets_at: datetime


class Limits(Struct, frozen=True, gc=False):
    version: int
    debit_limits: list[Limit]


class _Assets(Struct):
    assets: list[Asset]


class _Accounts(Struct):
    accounts: list[Account]


class AssetCalls(SupplyCalls):
    async def create_asset(
        self, code: str, decimals: int, *, fee_ceiling: int | None = None
    ) -> Asset:
        """Create an asset, or return the one that has this code and these fields."""
        body = {"code": code, "decimals": decimals, "fee_ceiling": fee_ceiling}
        return await self._transport.send(Request("POST", "/v1/assets", body), Asset)

    async def list_assets(self) -> list[Asset]:
        return (await self._transport.send(Request("GET", "/v1/assets"), _Assets)).assets

    async def list_accounts(
        self, *, group: str | None = None, shard: int | None = None
    ) -> list[Account]:
        """Return the accounts of `group`, or the house accounts of `shard`."""
        query, keys = omit_none({"group": group, "shard": shard}), list_owner_keys([], group, shard)
        request = Request("GET", "/v1/accounts", query=query, shard_keys=keys)
        return (await self._transport.send(request, _Accounts)).accounts

    async def get_limits(self, account: int) -> Limits:
        request = Request("GET", f"{get_account_path(account)}/limits")
        return await self._transport.send(request, Limits)

    async def set_limits(self, account: int, *, day: int | None, month: int | None) -> Limits:
        """Replace both spending limits of `account`. `None` removes one."""
        amounts = {"day": day, "month": month}.items()
        limits = [{"period": name, "amount": it} for name, it in amounts if it is not None]

        async def read_version() -> int:
            return (await self.get_limits(account)).version

        return await self._write_at_version(
            Request("PUT", f"{get_account_path(account)}/limits", {"debit_limits": limits}),
            "version",
            read_version,
            lambda request: self._transport.send(request, Limits),
        )

    async def seize_money(
        self,
        id: UUID,
        payer: int,
        payee: AccountReference,
        amount: int,
        *,
        max_fee: int = 0,
        reference: str | None = None,
        code: int | None = None,
        wait: Wait = "saved",
    ) -> TransferResult:
        """Take available money from `payer`, despite a freeze or a spending limit."""
        path, memo = f"{get_account_path(payer)}/seize", create_memo(reference, code)
        return await self._change_supply(
            path, payer, id, {"to": payee}, amount, max_fee, memo, wait
        )
