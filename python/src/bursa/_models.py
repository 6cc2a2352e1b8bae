"""Requests and responses. docs/api.md describes each field.

They form no reference cycles, so `gc=False` spares the collector from scanning large pages.
"""

import os
import time
from typing import Literal
from uuid import UUID

from msgspec import Struct, field

Wait = Literal["saved", "credited"]
Status = Literal["saved", "credited", "rejected", "retry_later", "unknown"]
Scope = Literal["read", "transfer", "admin", "mint", "metrics"]
# An id, or the name of a system account: "issuer", "recovery" or "fees:SHARD".
AccountReference = int | str

_VERSION_AND_VARIANT_MASK = 0xF << 76 | 0x3 << 62
_VERSION_AND_VARIANT = 0x7 << 76 | 0x2 << 62


def create_transfer_id() -> UUID:
    """Return a new time-ordered id (UUID version 7), the kind that the ledger checks fastest."""
    bits = time.time_ns() // 1_000_000 << 80 | int.from_bytes(os.urandom(10))
    return UUID(int=bits & ~_VERSION_AND_VARIANT_MASK | _VERSION_AND_VARIANT)


class Transfer(Struct, frozen=True, gc=False):
    """A payment. Its id is fixed at construction, so sending it again never pays twice."""

    payer: int = field(name="from")
    payee: int = field(name="to")
    amount: int
    max_fee: int = 0
    id: UUID = field(default_factory=create_transfer_id)


class TransferResult(Struct, frozen=True, gc=False):
    id: UUID
    status: Status
    reason: str | None = None
    fee: int | None = None
    sequence: int | None = None
    current_fee: int | None = None
    retry_after_ms: int | None = None
    replayed: bool = False

    @property
    def is_paid(self) -> bool:
        """Whether the debit is committed, so that the payee is or will be credited."""
        return self.status in ("saved", "credited")


class Trace(Struct, frozen=True, gc=False):
    result: TransferResult
    stage: str
    payer: int = field(name="from")
    payee: int = field(name="to")
    amount: int
    source_shard: int
    destination_shard: int
    receipts_ahead: int | None
    blocks_left_max: int | None
    payer_name: str | None = field(name="from_name", default=None)
    payee_name: str | None = field(name="to_name", default=None)


class Quote(Struct, frozen=True, gc=False):
    fee: int
    expected_delay_blocks: int
    expected_delay_ms: int
    delay_bound_blocks: int


class Account(Struct, frozen=True, gc=False):
    id: int
    balance: int
    frozen: bool
    external_id: str | None
    height: int
    name: str | None = None


class CreatedAccount(Struct, frozen=True, gc=False):
    id: int
    external_id: str
    replayed: bool


class _Movement(Struct, frozen=True, gc=False):
    height: int
    unix_ms: int
    id: UUID
    payer: int = field(name="from")
    payee: int = field(name="to")
    amount: int
    fee: int


class StatementLine(_Movement, frozen=True, gc=False):
    kind: Literal["debit", "credit", "fee"]
    balance: int
    payer_name: str | None = field(name="from_name", default=None)
    payee_name: str | None = field(name="to_name", default=None)


class Statement(Struct, frozen=True, gc=False):
    """One page. No lines means caught up."""

    opening_balance: int
    closing_balance: int
    lines: list[StatementLine]
    next_cursor: str


class Event(_Movement, frozen=True, gc=False):
    kind: str
    sequence: int | None
    reason: str | None = None
    payer_name: str | None = field(name="from_name", default=None)
    payee_name: str | None = field(name="to_name", default=None)


class EventPage(Struct, frozen=True, gc=False):
    """One page. No events means caught up."""

    events: list[Event]
    next_cursor: str


class Shard(Struct, frozen=True, gc=False):
    index: int
    leader: int
    height: int
    backlog: int
    base_fee: int
    receipt_quota: int
    delay_bound_blocks: int
    fee_account: int
    fee_balance: int


class Audit(Struct, frozen=True, gc=False):
    supply: int
    balances: int
    fees: int
    in_flight: int
    recovery_adjustment: int
    ok: bool


class Token(Struct, frozen=True, gc=False, omit_defaults=True):
    name: str
    scope: Scope
    # The only accounts that the token may debit, read or mint to. None is all.
    accounts: tuple[int, ...] | None = None
