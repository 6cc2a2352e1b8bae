"""The operations of the HTTP API, as coroutines that both clients run.

A call awaits only its transport and other calls, since `Client` runs it without an event loop.
"""

from bursa._calls.accounts import AccountCalls
from bursa._calls.assets import AssetCalls
from bursa._calls.feed import FeedCalls
from bursa._calls.holds import HoldCalls
from bursa._calls.payrolls import PayrollCalls
from bursa._calls.statements import StatementCalls
from bursa._calls.supply import SupplyCalls
from bursa._calls.tokens import TokenCalls
from bursa._calls.transfers import TransferCalls


class Calls(
    AccountCalls,
    AssetCalls,
    FeedCalls,
    HoldCalls,
    PayrollCalls,
    StatementCalls,
    SupplyCalls,
    TokenCalls,
    TransferCalls,
):
    pass
