"""The money supply and its audit."""

from collections.abc import Mapping
from uuid import UUID

from bursa._calls.base import create_memo, get_system_account
from bursa._calls.rows import RowCalls
from bursa._models import AccountReference, Audit, TransferResult, Wait
from bursa._request import Request
from bursa._resend import settle_transfers
from bursa._results import ResultReader
from bursa._transport import AUDIT_ATTEMPT_TIMEOUT_SECONDS


class SupplyCalls(RowCalls):
    async def mint_money(
        self,
        id: UUID,
        payee: int,
        amount: int,
        *,
        max_fee: int = 0,
        reference: str | None = None,
        code: int | None = None,
        wait: Wait = "saved",
    ) -> TransferResult:
        return await self._change_supply(
            "/v1/mint",
            get_system_account("issuer", payee),
            id,
            {"to": payee},
            amount,
            max_fee,
            create_memo(reference, code),
            wait,
        )

    async def burn_money(
        self,
        id: UUID,
        payer: AccountReference,
        amount: int,
        *,
        max_fee: int = 0,
        reference: str | None = None,
        code: int | None = None,
        wait: Wait = "saved",
    ) -> TransferResult:
        return await self._change_supply(
            "/v1/burn",
            payer,
            id,
            {"from": payer},
            amount,
            max_fee,
            create_memo(reference, code),
            wait,
        )

    async def collect_fees(
        self,
        id: UUID,
        shard: int,
        payee: int,
        amount: int,
        *,
        max_fee: int = 0,
        reference: str | None = None,
        code: int | None = None,
        wait: Wait = "saved",
    ) -> TransferResult:
        payer, parties = get_system_account(f"fees:{shard}", payee), {"shard": shard, "to": payee}
        return await self._change_supply(
            "/v1/fees/collect",
            payer,
            id,
            parties,
            amount,
            max_fee,
            create_memo(reference, code),
            wait,
        )

    async def run_audit(self) -> Audit:
        request = Request(
            "GET",
            "/v1/audit",
            attempt_timeout=AUDIT_ATTEMPT_TIMEOUT_SECONDS,
            needs_health_check=True,
        )
        return await self._transport.send(request, Audit)

    async def _change_supply(
        self,
        path: str,
        payer: AccountReference,
        id: UUID,
        parties: Mapping[str, AccountReference],
        amount: int,
        max_fee: int,
        memo: Mapping[str, str | int],
        wait: Wait,
    ) -> TransferResult:
        self._transport.require_open()
        body = {"id": id, **parties, "amount": amount, "max_fee": max_fee, **memo}
        accounts = [payer, parties.get("to", "issuer")] if wait == "credited" else [payer]
        request = Request("POST", path, body, {"wait": wait}, shard_keys=accounts)

        async def send_attempt(_indexes: list[int], seconds_left: float) -> list[TransferResult]:
            return await self._transport.send_once(request, ResultReader(None), seconds_left)

        results = await settle_transfers([id], self._transport.schedule_attempts(), send_attempt)
        self._record_result(payer, results[0])
        return results[0]
