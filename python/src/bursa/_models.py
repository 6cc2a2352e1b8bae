"""Requests and responses. docs/reference/api.md describes each field.

They form no reference cycles, so `gc=False` spares the collector from scanning large pages.
A later server may add fields and enumeration values, so a response's enumerations take any string.
"""

import os
import time
from collections.abc import Sequence
from typing import Literal
from uuid import UUID

from msgspec import Struct, field

AccountStatus = Literal["open", "closing", "closed"]
Order = Literal["asc", "desc"]
Wait = Literal["saved", "credited"]
Status = Literal["saved", "credited", "rejected", "retry_later", "unknown", "held", "voided"]
HoldState = Literal["held", "captured", "voided", "expired"]
Scope = Literal["read", "transfer", "admin", "mint", "metrics"]
# An id, or the name of a system account: "issuer", "recovery" or "fees:SHARD". For an asset
# after the first, the name ends with "@" and its id.
AccountReference = int | str

_VERSION_AND_VARIANT_MASK = 0xF << 76 | 0x3 << 62
_VERSION_AND_VARIANT = 0x7 << 76 | 0x2 << 62


def create_transfer_id() -> UUID:
    """Return a new time-ordered id (UUID version 7), the kind that the ledger checks fastest."""
    bits = time.time_ns() // 1_000_000 << 80 | int.from_bytes(os.urandom(10))
    return UUID(int=bits & ~_VERSION_AND_VARIANT_MASK | _VERSION_AND_VARIANT)


class Transfer(Struct, frozen=True, gc=False, omit_defaults=True):
    """A payment. Its id is fixed at construction, so sending it again never pays twice.

    With `refund_of`, it pays back part or all of that transfer from `payee` to `payer`.
    """

    payer: int = field(name="from")
    payee: int = field(name="to")
    amount: int
    max_fee: int = 0
    id: UUID = field(default_factory=create_transfer_id)
    reference: str | None = None
    refund_of: UUID | None = None
    code: int | None = None


class Leg(Struct, frozen=True, gc=False):
    payee: int = field(name="to")
    amount: int


class Split(Struct, frozen=True, gc=False, omit_defaults=True):
    """A payment to up to 16 payees, of which all legs are saved or none. `max_fee` is for all."""

    payer: int = field(name="from")
    legs: Sequence[Leg]
    max_fee: int = 0
    id: UUID = field(default_factory=create_transfer_id)
    reference: str | None = None
    code: int | None = None


class Source(Struct, frozen=True, gc=False, omit_defaults=True):
    """An account that a posting draws on, for at most `max`."""

    account: int
    max: int | None = None


class Posting(Struct, frozen=True, gc=False):
    """One payment of a transaction."""

    payer: int = field(name="from")
    payee: int = field(name="to")
    amount: int


class SourcedPosting(Struct, frozen=True, gc=False):
    """A posting of which each source pays what it can before the next one is drawn on."""

    sources: Sequence[Source]
    payee: int = field(name="to")
    amount: int


class Transaction(Struct, frozen=True, gc=False, omit_defaults=True):
    """Up to 16 postings, which are saved in order, or none is. `max_fee` is for all."""

    postings: Sequence[Posting | SourcedPosting]
    max_fee: int = 0
    id: UUID = field(default_factory=create_transfer_id)
    reference: str | None = None
    code: int | None = None

    def __post_init__(self) -> None:
        if not self.postings:
            raise ValueError("postings is empty, but a transaction needs at least one")
        if any(isinstance(it, SourcedPosting) and not it.sources for it in self.postings):
            raise ValueError("sources is empty, but a posting needs at least one")

    @property
    def payer(self) -> int:
        """The first payer, under which the transaction is looked up and cancelled."""
        first = self.postings[0]
        return first.payer if isinstance(first, Posting) else first.sources[0].account


class TransferResult(Struct, frozen=True, gc=False):
    id: UUID
    status: Status | str
    reason: str | None = None
    fee: int | None = None
    sequence: int | None = None
    current_fee: int | None = None
    retry_after_ms: int | None = None
    replayed: bool = False
    # With the status `held`: the hold's current state, and its expiry while it is open.
    state: HoldState | str | None = None
    expires_at_ms: int | None = None
    # With the reason `refused`: the node's error, if this client has it.
    detail: str | None = None

    @property
    def is_paid(self) -> bool:
        """Whether the debit is committed, so that the payee is or will be credited."""
        return self.status in ("saved", "credited")


class Hold(Struct, frozen=True, gc=False, omit_defaults=True):
    """A reservation. Its id is fixed at construction, so sending it again never reserves twice."""

    payer: int = field(name="from")
    payee: int = field(name="to")
    amount: int
    expires_in_ms: int
    id: UUID = field(default_factory=create_transfer_id)
    reference: str | None = None
    code: int | None = None


class Capture(Struct, frozen=True, gc=False, omit_defaults=True):
    """The payment of the hold `id`. Without an `amount`, it pays the whole hold.

    `legs` are paid in place of the hold's payee. `reference` and `code` default to the hold's.
    """

    payer: int = field(name="from")
    id: UUID
    amount: int | None = None
    max_fee: int = 0
    legs: Sequence[Leg] | None = None
    reference: str | None = None
    code: int | None = None


class HoldStatus(Struct, frozen=True, gc=False):
    id: UUID
    payer: int = field(name="from")
    payee: int = field(name="to")
    amount: int
    state: HoldState | str
    expires_at_ms: int | None = None
    captured_amount: int | None = None
    capture: TransferResult | None = None
    reference: str | None = None
    code: int | None = None


class _Details(Struct, frozen=True, gc=False, kw_only=True):
    reference: str | None = None
    refund_of: UUID | None = None
    code: int | None = None
    # For a posting of a transaction, or a leg of a split or a capture, its index from 0.
    leg_index: int | None = None
    leg_count: int | None = None
    # The account that the id is scoped to, if that is not the payer.
    first_payer: int | None = None
    # A later source has paid the rest of the posting.
    is_partial: bool = False
    # An admin has taken the money.
    is_seizure: bool = False


class Trace(_Details, frozen=True, gc=False):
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
    legs: tuple["Trace", ...] = ()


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
    # The part of `balance` that open holds reserve.
    held: int = 0
    status: AccountStatus | str = "open"
    # Counts the account's freezes and unfreezes.
    freeze_version: int = 0
    # What the account owes the recovery account for shortfalls. Its next funds repay that.
    debt: int = 0
    asset: str = "default"
    # None for a house account, and for an account without an external id.
    group: str | None = None
    house: bool = False

    @property
    def available(self) -> int:
        """What transfers, fees and new holds may spend."""
        return max(self.balance - self.held - self.debt, 0)


class CreatedAccount(Struct, frozen=True, gc=False):
    id: int
    external_id: str
    replayed: bool
    status: AccountStatus | str = "open"
    asset: str = "default"
    # None for a house account, and for an account without an external id.
    group: str | None = None
    house: bool = False


class Closure(Struct, frozen=True, gc=False):
    """The progress of an account's closure, which is complete once `status` is "closed"."""

    account: int
    status: AccountStatus | str
    sweep_to: int
    swept: int
    balance: int
    held: int
    pending_shards: list[int]
    blocked_by: Literal["account_frozen", "sweep_target_closed"] | str | None


class _Movement(_Details, frozen=True, gc=False):
    height: int
    unix_ms: int
    id: UUID
    payer: int = field(name="from")
    payee: int = field(name="to")
    amount: int
    fee: int


class StatementLine(_Movement, frozen=True, gc=False):
    kind: Literal["debit", "credit", "fee"] | str
    balance: int
    # That of the line's event in the feed. Nodes before 0.4.0 send none.
    event_id: str | None = None
    payer_name: str | None = field(name="from_name", default=None)
    payee_name: str | None = field(name="to_name", default=None)


class Statement(Struct, frozen=True, gc=False):
    """One page. No lines means caught up, or the start of the history if the order is "desc".

    In either order, `opening_balance` precedes the oldest line and `closing_balance` follows the
    newest.
    """

    opening_balance: int
    closing_balance: int
    lines: list[StatementLine]
    next_cursor: str
    # The shard has reached `end`, so the period can gain no line.
    is_final: bool = False
    # The page is short only because a filtered search has stopped early.
    has_more: bool = False


class Event(_Movement, frozen=True, gc=False):
    # Unique in the cluster, and the same on every read.
    event_id: str
    kind: str
    sequence: int | None
    reason: str | None = None
    payer_name: str | None = field(name="from_name", default=None)
    payee_name: str | None = field(name="to_name", default=None)
    asset_id: int = 0


class EventPage(Struct, frozen=True, gc=False):
    """One page. No events means caught up."""

    events: list[Event]
    next_cursor: str


class FeedEvent(Event, frozen=True, gc=False, kw_only=True):
    shard: int
    # The record's position in the shard's history. The halves of a local transfer share it.
    index: int


class FeedPage(Struct, frozen=True, gc=False):
    """One page of all shards' events. Later pages have those of `unavailable_shards`."""

    events: list[FeedEvent]
    next_cursor: str
    unavailable_shards: list[int]

    @property
    def is_caught_up(self) -> bool:
        """Whether the reader has seen every event that was committed before its call."""
        return not self.events and not self.unavailable_shards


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


class _Totals(Struct, frozen=True, gc=False):
    supply: int
    balances: int
    fees: int
    in_flight: int
    recovery_adjustment: int
    ok: bool
    closed_balances: int = 0


class AssetAudit(_Totals, frozen=True, gc=False, kw_only=True):
    code: str
    decimals: int


class Audit(_Totals, frozen=True, gc=False):
    """The totals are of the first asset, but `ok` covers all."""

    assets: tuple[AssetAudit, ...] = ()


class Token(Struct, frozen=True, gc=False, omit_defaults=True):
    name: str
    scope: Scope | str
    # The only accounts that the token may debit, read or mint to. None is all.
    accounts: tuple[int, ...] | None = None
