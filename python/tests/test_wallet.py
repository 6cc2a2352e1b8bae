"""The Python checkout of docs/wallet.md."""

from pathlib import Path
from typing import Any

from local_cluster import run_cluster

from bursa import Client, Hold, Leg, Split, Transfer

GUIDE_PATH = Path(__file__).parents[2] / "docs" / "wallet.md"
# Even accounts are on shard 0.
CUSTOMER, BYSTANDER, COURIER = 0, 1, 3


def test_the_courier_is_paid_although_the_credit_of_the_capture_is_late(
    data_directory: Path,
) -> None:
    guide: dict[str, Any] = {}
    exec(GUIDE_PATH.read_text().split("```python\n")[1].split("```")[0], guide)
    options = "--shards 2 --accounts 4 --initial-balance 10000 --receipt-quota 5"
    with (
        run_cluster(data_directory, options) as cluster,
        Client.from_config(cluster.config_path) as client,
    ):
        shops = client.create_accounts(f"shop-{index}" for index in range(64))
        shop = next(account.id for account in shops if account.id % 2 == 1)
        hold = Hold(CUSTOMER, shop, 5000, expires_in_ms=3_600_000)
        assert client.create_hold(hold).status == "held"
        # These use the quota of the open block, so the capture waits in the backlog.
        client.send_transfers(Transfer(CUSTOMER, BYSTANDER, 1) for _ in range(7))

        guide["ship_order"](client, hold, 4200, Split(shop, [Leg(COURIER, 500)]))
        accounts = [client.get_account(account) for account in (shop, COURIER)]
        assert [account and account.balance for account in accounts] == [3700, 10_500]
