"""Tokens."""

from collections.abc import Iterable
from dataclasses import replace
from types import NoneType
from typing import TypeVar
from urllib.parse import quote

from msgspec import Struct

from bursa._calls.base import BaseCalls
from bursa._models import Scope, Token
from bursa._request import Request

T = TypeVar("T")


class _Tokens(Struct):
    tokens: list[Token]
    map_version: int


class _Secret(Struct):
    token: str


class TokenCalls(BaseCalls):
    async def create_token(
        self, name: str, scope: Scope, accounts: Iterable[int] | None = None
    ) -> str:
        """Return the secret. After `UnavailableError`, revoke `name` before another try.

        With `accounts`, the token may debit, read or mint to only those.
        """
        token = Token(name, scope, None if accounts is None else tuple(accounts))
        request = Request("POST", "/v1/tokens", token)
        return (await self._write_tokens(request, _Secret)).token

    async def list_tokens(self) -> list[Token]:
        return (await self._read_tokens()).tokens

    async def revoke_token(self, name: str) -> None:
        """Return once every shard refuses the token. Repeat it after `UnavailableError`.

        For an `admin` or `metrics` token, every node must refuse it too.
        Raise `ApiError` with status 404 if there is no such token.
        """
        # httpx would resolve the names "." and ".." as relative paths.
        request = Request("DELETE", f"/v1/tokens/{quote(name, safe='').replace('.', '%2E')}")
        await self._write_tokens(request, NoneType)

    async def _read_tokens(self) -> _Tokens:
        return await self._transport.send(Request("GET", "/v1/tokens"), _Tokens)

    async def _write_tokens(self, request: Request, response_type: type[T]) -> T:
        async def read_version() -> int:
            return (await self._read_tokens()).map_version

        return await self._write_at_version(
            replace(request, is_idempotent=False),
            "map_version",
            read_version,
            lambda request: self._transport.send(request, response_type),
        )
