"""Assets, groups, limits and seizures through the client and the dashboard."""

from dashboard_page import assert_search, open_dashboard
from local_cluster import LocalCluster
from msgspec.structs import replace
from playwright.sync_api import Page, expect

from bursa import Client, Transfer, create_transfer_id


def test_a_later_asset_is_minted_limited_and_seized(client: Client) -> None:
    asset = client.create_asset("JPY", 0)
    assert client.list_assets()[1] == asset
    payer = client.create_account("yen", group="ann", asset="JPY").id
    house = client.create_account("yen", shard=2, asset="JPY")
    assert (house.asset, house.group, house.house) == ("JPY", None, True)
    # Two reads differ in their height if a block ends between them.
    [listed], found = client.list_accounts(group="ann"), client.find_account("yen", group="ann")
    assert found is not None
    assert (replace(listed, height=found.height), found.id) == (found, payer)
    assert client.find_account("yen", shard=1) is None
    mint_id = create_transfer_id()
    client.mint_money(mint_id, payer, 500, wait="credited")
    assert client.get_transfer(asset.issuer_account_name, mint_id) is not None

    client.set_limits(payer, day=None, month=100)
    transfers = [
        Transfer(payer, 1, 1),
        Transfer(payer, house.id, 101),
        Transfer(payer, house.id, 9),
    ]
    results = client.send_transfers(transfers, wait="credited")
    assert [result.reason for result in results] == ["asset_mismatch", "limit_exceeded", None]
    client.freeze_account(payer)
    assert client.seize_money(create_transfer_id(), payer, house.id, 400).is_paid
    assert client.get_limits(payer).debit_limits[0].used == 9
    assert client.get_statement(payer).lines[-1].is_seizure
    assert (client.run_audit().assets[1].supply, client.run_audit().ok) == (500, True)


def test_the_dashboard_shows_each_asset_with_its_decimals(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    client.create_asset("BTC", 8)
    account, mint_id = client.create_account("ann", asset="BTC").id, create_transfer_id()
    client.mint_money(mint_id, account, 150_000_000, wait="credited")
    open_dashboard(page, cluster)
    expect(page.locator("#money")).to_contain_text("BTC: Supply1.50000000")
    assert_search(page, "ann", "Balance1.50000000", "AssetBTC")
    assert_search(page, f"issuer@1 {mint_id}", "Amount1.50000000")
    assert_search(page, "1", "Balance10,000.00")
