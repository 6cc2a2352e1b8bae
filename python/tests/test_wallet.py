"""Runs the Python code of docs/wallet.md."""

from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from threading import Event
from types import ModuleType
from typing import Any, NamedTuple

from local_cluster import run_cluster, wait_until

from bursa import Client, Hold, Transaction, Transfer, create_transfer_id

GUIDE_PATH = Path(__file__).parents[2] / "docs" / "wallet.md"
CUSTOMER_COUNT = 12
DESK_YEN = 10_000_000


def load_guide() -> Any:
    module = ModuleType(__name__)
    blocks = GUIDE_PATH.read_text().split("```python\n")[1:]
    exec("".join(block.split("```")[0] for block in blocks), vars(module))
    return module


guide = load_guide()


class Marketplace(NamedTuple):
    shop: int
    courier: int
    platform: int
    shard_count: int


def get_balances(client: Client, accounts: Iterable[int]) -> list[int | None]:
    return [account.balance if account else None for account in map(client.get_account, accounts)]


def serve_customer(client: Client, marketplace: Marketplace, name: str) -> None:
    shop, courier, platform, shard_count = marketplace
    customer = guide.sign_up(client, name)
    for account, amount in zip(customer, [10_000, 700, 5_000], strict=False):
        assert guide.top_up(client, create_transfer_id(), account, amount).status == "credited"

    hold = guide.build_reservation(customer, shop, 5_000, f"{name}/held")
    assert guide.settle_call(partial(client.create_hold, hold)).status == "held"
    assert guide.ship_order(client, hold, 4_000, courier, platform).status == "credited"
    assert get_balances(client, customer) == [5_700, 700, 5_000, 0]

    def settle_transaction(transaction: Transaction) -> str:
        result = guide.settle_transaction(client, transaction)
        return str(result.reason or result.status)

    # Only two of these racing orders are funded, and they share the bonus.
    orders = [guide.build_order(customer, shop, 2_000, courier, f"{name}/{n}") for n in range(3)]
    with ThreadPoolExecutor() as executor:
        outcomes = list(executor.map(settle_transaction, orders))
    assert sorted(outcomes) == ["credited", "credited", "insufficient_funds"]
    assert get_balances(client, customer) == [1_800, 0, 5_000, 0]

    exchange = guide.build_exchange(client, customer, shard_count, 1_000, DESK_YEN + 1)
    assert settle_transaction(exchange) == "insufficient_funds"
    exchange = guide.build_exchange(client, customer, shard_count, 1_000, 1_600)
    assert settle_transaction(exchange) == "credited"

    credit_order = guide.build_credit_order(customer, shop, 3_000, f"{name}/credit")
    assert settle_transaction(credit_order) == "credited"
    assert get_balances(client, customer) == [0, 0, 2_800, 1_600]

    for expected_reason in (None, "refund_exceeds_original"):
        for refund in guide.build_refunds(client, credit_order, shop):
            result = guide.settle_call(partial(client.send_transfer, refund, wait="credited"))
            assert result.reason == expected_reason
    assert get_balances(client, customer) == [800, 0, 5_000, 1_600]


def sum_credits_by_order(client: Client, account: int) -> Counter[str | None]:
    totals = Counter[str | None]()
    for line in client.iterate_statement(account, code=guide.ORDER):
        totals[line.reference] += line.amount
    return totals


def test_no_order_is_half_paid_when_a_leader_is_killed(data_directory: Path) -> None:
    with (
        run_cluster(data_directory, "--asset EUR") as cluster,
        Client.from_config(cluster.config_path) as client,
    ):
        shard_count = len(cluster.get_path("/v1/status").json()["shards"])
        shop, courier, platform = (
            client.create_account(name, shard=shard % shard_count).id
            for shard, name in enumerate(["shop", "courier", "platform"])
        )
        client.create_asset("JPY", decimals=0)
        for shard in range(shard_count):
            _, desk_yen = guide.get_exchange_desk(client, shard)
            guide.top_up(client, create_transfer_id(), desk_yen, DESK_YEN)
        marketplace = Marketplace(shop, courier, platform, shard_count)
        names: list[str] = []
        is_stopped = Event()

        def serve_customers() -> None:
            while not is_stopped.is_set():
                name = str(create_transfer_id())
                serve_customer(client, marketplace, name)
                names.append(name)

        def wait_for_customers() -> None:
            count = len(names) + CUSTOMER_COUNT
            wait_until(lambda: len(names) >= count or any(it.done() for it in workers))

        with ThreadPoolExecutor(CUSTOMER_COUNT) as executor:
            workers = [executor.submit(serve_customers) for _ in range(CUSTOMER_COUNT)]
            try:
                wait_for_customers()
                status = cluster.get_path("/v1/status").json()
                leader = status["shards"][shop % shard_count]["leader"]
                cluster.kill_node(leader)
                wait_for_customers()
                cluster.start_node(leader)
                wait_for_customers()
            finally:
                is_stopped.set()
            for worker in workers:
                worker.result()

        sales, deliveries, fees = (sum_credits_by_order(client, it) for it in marketplace[:3])
        payments = Counter(
            (sales[it], deliveries[it], fees[it]) for it in sales | deliveries | fees
        )
        count = len(names)
        assert payments == {
            (3_800, 300, 200): count,
            (2_000, 300, 0): 2 * count,
            (3_000, 0, 0): count,
        }
        assert guide.get_trial_balance(client) == {
            "EUR": (15_700 * count,) * 2,
            "JPY": (DESK_YEN * shard_count,) * 2,
        }


def test_shipping_waits_for_a_late_credit(data_directory: Path) -> None:
    # Even accounts are on shard 0.
    customer, bystander, courier, platform, shop = 0, 1, 2, 4, 3
    options = "--shards 2 --accounts 6 --initial-balance 10000 --receipt-quota 5"
    with (
        run_cluster(data_directory, options) as cluster,
        Client.from_config(cluster.config_path) as client,
    ):
        hold = Hold(customer, shop, 5000, expires_in_ms=3_600_000)
        assert client.create_hold(hold).status == "held"
        # These use the quota of the open block, so the capture waits in the backlog.
        client.send_transfers(Transfer(customer, bystander, 1) for _ in range(7))

        assert guide.ship_order(client, hold, 4000, courier, platform).status == "credited"
        assert get_balances(client, [shop, courier, platform]) == [13_800, 10_300, 10_200]


def test_an_order_whose_fee_rounds_to_zero_ships(data_directory: Path) -> None:
    customer, shop, courier, platform = range(4)
    with (
        run_cluster(data_directory, "--shards 1 --accounts 4 --initial-balance 1000") as cluster,
        Client.from_config(cluster.config_path) as client,
    ):
        hold = Hold(customer, shop, 500, expires_in_ms=3_600_000)
        assert client.create_hold(hold).status == "held"
        assert guide.ship_order(client, hold, 19, courier, platform).status == "credited"
        assert get_balances(client, [shop, courier, platform]) == [1019, 1300, 1000]
