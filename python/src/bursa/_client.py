"""The two clients. Each call is defined once, in `_calls`."""

import tomllib
from abc import ABC, abstractmethod
from collections.abc import Iterable
from pathlib import Path
from typing import ClassVar, Self

from bursa._blocking import (
    make_blocking,
    make_blocking_iterator,
    make_blocking_subscription,
    run_blocking,
)
from bursa._calls import Calls
from bursa._runner import BlockingRunner, Runner
from bursa._tls import create_tls_context
from bursa._transport import Transport

DEFAULT_TIMEOUT_SECONDS = 30.0


class _BaseClient(ABC):
    _runner_type: ClassVar[type[Runner]]

    def __init__(
        self,
        endpoints: list[str],
        token: str,
        *,
        ca_file: str | Path | None = None,
        removed_nodes: Iterable[int] = (),
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> None:
        tls_context = create_tls_context(ca_file, removed_nodes)
        self._transport = Transport(endpoints, token, tls_context, timeout, self._runner_type())
        self._create_calls()

    @abstractmethod
    def _create_calls(self) -> None: ...

    @classmethod
    def from_config(cls, path: str | Path, *, timeout: float = DEFAULT_TIMEOUT_SECONDS) -> Self:
        """Create a client from the `client.toml` that `bursa init` wrote."""
        config = tomllib.loads(Path(path).read_text(encoding="utf-8"))
        ca_file = Path(path).parent / config["ca_file"] if "ca_file" in config else None
        return cls(
            config["endpoints"],
            config["token"],
            ca_file=ca_file,
            removed_nodes=config.get("removed_nodes", ()),
            timeout=timeout,
        )


class AsyncClient(_BaseClient, Calls):
    """A connection to a cluster for the tasks of any asyncio event loops. See `Client`."""

    _runner_type = Runner

    def _create_calls(self) -> None:
        Calls.__init__(self, self._transport)

    async def close(self) -> None:
        """End open calls as their timeout would."""
        await self._transport.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()


class Client(_BaseClient):
    """A connection to a cluster. Threads may share it, and forked processes may inherit it.

    A request that fails on one node is resent to the next, for up to `timeout` seconds. After
    that, methods that move money return the status `unknown`, and others raise
    `UnavailableError`. A refused request raises `ApiError`, unless the call may have taken effect.
    """

    _runner_type = BlockingRunner

    def _create_calls(self) -> None:
        self._calls = Calls(self._transport)

    def close(self) -> None:
        """End open calls as their timeout would."""
        run_blocking(self._transport.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    send_transfer = make_blocking(Calls.send_transfer)
    send_transfers = make_blocking(Calls.send_transfers)
    send_transaction = make_blocking(Calls.send_transaction)
    send_transactions = make_blocking(Calls.send_transactions)
    get_transfer = make_blocking(Calls.get_transfer)
    cancel_transfer = make_blocking(Calls.cancel_transfer)
    trace_transfer = make_blocking(Calls.trace_transfer)
    get_quote = make_blocking(Calls.get_quote)

    create_hold = make_blocking(Calls.create_hold)
    create_holds = make_blocking(Calls.create_holds)
    capture_hold = make_blocking(Calls.capture_hold)
    capture_holds = make_blocking(Calls.capture_holds)
    void_hold = make_blocking(Calls.void_hold)
    void_holds = make_blocking(Calls.void_holds)
    get_hold = make_blocking(Calls.get_hold)
    iterate_holds = make_blocking_iterator(Calls.iterate_holds)

    open_payroll = make_blocking(Calls.open_payroll)
    upload_payroll_rows = make_blocking(Calls.upload_payroll_rows)
    commit_payroll = make_blocking(Calls.commit_payroll)
    get_payroll = make_blocking(Calls.get_payroll)
    wait_for_payroll = make_blocking(Calls.wait_for_payroll)
    iterate_payroll_rows = make_blocking_iterator(Calls.iterate_payroll_rows)
    cancel_payroll = make_blocking(Calls.cancel_payroll)

    create_account = make_blocking(Calls.create_account)
    create_accounts = make_blocking(Calls.create_accounts)
    find_account = make_blocking(Calls.find_account)
    find_accounts = make_blocking(Calls.find_accounts)
    get_account = make_blocking(Calls.get_account)
    freeze_account = make_blocking(Calls.freeze_account)
    unfreeze_account = make_blocking(Calls.unfreeze_account)
    close_account = make_blocking(Calls.close_account)
    get_closure = make_blocking(Calls.get_closure)

    create_asset = make_blocking(Calls.create_asset)
    list_assets = make_blocking(Calls.list_assets)
    list_accounts = make_blocking(Calls.list_accounts)
    get_limits = make_blocking(Calls.get_limits)
    set_limits = make_blocking(Calls.set_limits)
    seize_money = make_blocking(Calls.seize_money)

    get_balance_as_of = make_blocking(Calls.get_balance_as_of)
    get_statement = make_blocking(Calls.get_statement)
    iterate_statement = make_blocking_iterator(Calls.iterate_statement)

    mint_money = make_blocking(Calls.mint_money)
    burn_money = make_blocking(Calls.burn_money)
    collect_fees = make_blocking(Calls.collect_fees)
    run_audit = make_blocking(Calls.run_audit)

    get_shard = make_blocking(Calls.get_shard)
    get_events = make_blocking(Calls.get_events)
    get_feed = make_blocking(Calls.get_feed)
    follow_feed = make_blocking_subscription(Calls.follow_feed)

    create_token = make_blocking(Calls.create_token)
    list_tokens = make_blocking(Calls.list_tokens)
    revoke_token = make_blocking(Calls.revoke_token)
