"""Holds."""

from collections.abc import Iterable
from urllib.parse import quote
from uuid import UUID

from msgspec import Struct, field

from bursa._calls.base import get_account_path
from bursa._calls.rows import RowCalls
from bursa._models import Capture, Hold, HoldStatus, TransferResult, Wait
from bursa._transport import Request


class _Void(Struct):
    payer: int = field(name="from")
    id: UUID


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
        max_fee: int = 0,
        wait: Wait = "saved",
    ) -> TransferResult:
        """Pay `amount`, or else the whole hold, and release the rest."""
        return (await self.capture_holds([Capture(payer, id, amount, max_fee)], wait=wait))[0]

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
