"""Holds."""

from collections.abc import AsyncIterator, Iterable, Sequence
from urllib.parse import quote
from uuid import UUID

from msgspec import Struct, field

from bursa._calls.base import get_account_path
from bursa._calls.rows import RowCalls
from bursa._models import Capture, Hold, HoldStatus, Leg, TransferResult, Wait
from bursa._request import Request


class _Void(Struct):
    payer: int = field(name="from")
    id: UUID


class _HoldPage(Struct):
    holds: list[HoldStatus]
    next_cursor: str | None


class HoldCalls(RowCalls):
    async def create_hold(self, hold: Hold) -> TransferResult:
        return (await self.create_holds([hold]))[0]

    async def create_holds(self, holds: Iterable[Hold]) -> list[TransferResult]:
        """Reserve funds. The status of each hold that was created is `held`."""
        return await self._send_rows("/v1/holds", "holds", holds, "saved")

    async def capture_hold(
        self,
        payer: int,
        id: UUID,
        amount: int | None = None,
        *,
        legs: Sequence[Leg] | None = None,
        reference: str | None = None,
        code: int | None = None,
        max_fee: int = 0,
        wait: Wait = "saved",
    ) -> TransferResult:
        """Pay `legs`, `amount` or else the whole hold, and release the rest."""
        capture = Capture(payer, id, amount, max_fee, legs, reference, code)
        return (await self.capture_holds([capture], wait=wait))[0]

    async def capture_holds(
        self, captures: Iterable[Capture], *, wait: Wait = "saved"
    ) -> list[TransferResult]:
        return await self._send_rows("/v1/holds/capture", "captures", captures, wait)

    async def void_hold(self, payer: int, id: UUID) -> TransferResult:
        return (await self.void_holds([(payer, id)]))[0]

    async def void_holds(self, holds: Iterable[tuple[int, UUID]]) -> list[TransferResult]:
        """Release the holds of these payers and ids. The status of each is then `voided`."""
        voids = (_Void(payer, id) for payer, id in holds)
        return await self._send_rows("/v1/holds/void", "voids", voids, "saved")

    async def get_hold(self, payer: int, id: UUID) -> HoldStatus | None:
        """Return `None` if the hold is not created yet, which is not final."""
        path = f"{get_account_path(payer)}/holds/{quote(str(id), safe='')}"
        return await self._find(Request("GET", path), HoldStatus)

    async def iterate_holds(self, payer: int) -> AsyncIterator[HoldStatus]:
        """Yield the open holds of `payer`, by ascending id."""
        cursor: str | None = ""
        while cursor is not None:
            request = Request("GET", f"{get_account_path(payer)}/holds", query={"cursor": cursor})
            page = await self._transport.send(request, _HoldPage)
            for hold in page.holds:
                yield hold
            cursor = page.next_cursor
