"""Typed client for the Bursa payment ledger. Amounts are integers in minor units."""

from bursa._client import Client
from bursa._errors import ApiError, BursaError, UnavailableError
from bursa._models import (
    Account,
    AccountReference,
    Audit,
    CreatedAccount,
    Event,
    EventPage,
    Quote,
    Scope,
    Shard,
    Statement,
    StatementLine,
    Status,
    Token,
    Trace,
    Transfer,
    TransferResult,
    Wait,
    create_transfer_id,
)

__all__ = [
    "Account",
    "AccountReference",
    "ApiError",
    "Audit",
    "BursaError",
    "Client",
    "CreatedAccount",
    "Event",
    "EventPage",
    "Quote",
    "Scope",
    "Shard",
    "Statement",
    "StatementLine",
    "Status",
    "Token",
    "Trace",
    "Transfer",
    "TransferResult",
    "UnavailableError",
    "Wait",
    "create_transfer_id",
]
