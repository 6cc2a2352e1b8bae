"""The dashboard's search in headless Chromium."""

from pathlib import Path

import pytest
from dashboard_page import assert_page_fits_320_pixels, open_dashboard
from local_cluster import LocalCluster, run_cluster
from playwright.sync_api import Page, Route, expect

from bursa import Client, Transfer, create_transfer_id


def assert_search(page: Page, text: str, *expected_texts: str) -> None:
    page.get_by_role("searchbox").fill(text)
    page.keyboard.press("Enter")
    for expected_text in expected_texts:
        expect(page.locator("#results")).to_contain_text(expected_text)


def test_finds_accounts_and_transfers(page: Page, cluster: LocalCluster, client: Client) -> None:
    markup = "<img src=x> & b"
    alice, seven, other = (account.id for account in client.create_accounts(["alice", "7", markup]))
    mint_id, transfer = create_transfer_id(), Transfer(alice, other, 1250)
    client.mint_money(mint_id, alice, 10_000, wait="credited")
    client.send_transfer(transfer, wait="credited")
    open_dashboard(page, cluster)

    assert_search(page, "7", "Account 7", f"Account {seven}")
    assert_search(page, markup, f"External id{markup}", "Balance12.50")
    assert_search(page, "fees:3", "Account fees:3")
    assert_search(page, "nobody", "No account matches")
    assert_search(page, str(transfer.id), "needs its payer")
    assert_search(page, f"@alice {transfer.id}", "StageCredited", "Amount12.50")
    assert_search(page, f"{transfer.id} 7", "As payerNo outcome", "As payeeNo credit.")
    assert_search(page, f"{other} {str(transfer.id).upper()}", f"Payer{alice}", "StageCredited")
    assert_search(page, "alice", "Balance87.50", "-12.50")
    assert_page_fits_320_pixels(page)
    page.get_by_role("button", name=str(mint_id)).click()
    expect(page.locator("#results")).to_contain_text("Payerissuer")


def test_long_statement_starts_with_the_newest_line(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    markup = "<img src=x onerror=alert(1)>"
    oldest, newest = Transfer(1, 2, 700), Transfer(2, 1, 900, reference=markup)
    for transfers in [[oldest], [Transfer(1, 2, 1) for _ in range(5810)], [newest]]:
        client.send_transfers(transfers, wait="credited")
    open_dashboard(page, cluster)
    rows = page.locator("#results tbody tr")

    assert_search(page, "2", "The newest 20 lines")
    expected_cells = ["debit", "1", "-9.00", "0.00", "10,056.10", str(newest.id), markup]
    assert rows.first.locator("td").all_text_contents()[1:] == expected_cells
    page.get_by_role("button", name="Show more").click()
    expect(rows).to_have_count(40)
    expect(page.get_by_role("button", name="Show more")).to_be_focused()
    expect(rows.last.locator("td").nth(5)).to_have_text("10,064.72")
    assert_search(page, f"2 {oldest.id}", "Payer1", "Amount7.00", "StageCredited")


def test_trace_opens_in_view_and_back_returns_to_its_line(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    client.send_transfers([Transfer(1, 2, 1) for _ in range(70)], wait="credited")
    open_dashboard(page, cluster)
    results, rows = page.locator("#results"), page.locator("#results tbody tr")
    assert_search(page, "2", "The newest 20 lines")
    for row_count in [40, 70]:
        page.get_by_role("button", name="Show more").click()
        expect(rows).to_have_count(row_count)
    expect(results).to_contain_text("The whole statement: 70 lines")

    link = rows.last.get_by_role("button").last
    heading = page.get_by_role("heading", name=f"Transfer {link.inner_text()}")
    link.click()
    expect(heading).to_be_in_viewport()
    expect(results).to_be_focused()

    page.go_back()
    expect(rows).to_have_count(70)
    expect(link).to_be_in_viewport()
    expect(link).to_be_focused()
    expect(page.get_by_role("searchbox")).to_have_value("2")
    page.go_forward()
    expect(heading).to_be_in_viewport()
    page.go_back()
    page.go_back()
    expect(results).to_be_hidden()
    expect(page.get_by_role("status")).to_have_text("All shards serving")


@pytest.mark.parametrize("width", [320, 390, 768, 1001])
def test_no_amount_is_clipped(page: Page, data_directory: Path, width: int) -> None:
    with run_cluster(
        data_directory, f"--shards 2 --accounts 4 --initial-balance {10**17}"
    ) as cluster:
        with Client.from_config(cluster.config_path) as client:
            transfers = [Transfer(1, 2, 1250), Transfer(2, 1, 100_000), Transfer(1, 2, 10**16)]
            client.send_transfers(transfers, wait="credited")
        page.set_viewport_size({"width": width, "height": 844})
        open_dashboard(page, cluster)
        assert_search(page, "1", "-12.50", "1,000.00", "-100,000,000,000,000.00")
        expect(page.locator("#audit")).to_have_text("Balanced")
        clipped_texts = page.locator("td, dd").evaluate_all(
            """(cells) => cells.filter((cell) => {
                const range = document.createRange();
                range.selectNodeContents(cell);
                const panel = cell.closest(".scroll, .panel").getBoundingClientRect();
                return range.getBoundingClientRect().right > Math.min(panel.right, innerWidth) + 1;
            }).map((cell) => cell.textContent)"""
        )
        assert clipped_texts == []


def test_serving_shard_is_searched_while_others_are_down(page: Page, data_directory: Path) -> None:
    options = "--shards 12 --accounts 24 --initial-balance 1000"
    with run_cluster(data_directory, options, node_count=6) as cluster:
        placement: list[list[int]] = cluster.get_path("/v1/cluster").json()["placement"]
        live_nodes = next(nodes for nodes in placement if 0 in nodes)
        shards = [
            shard for shard, nodes in enumerate(placement) if len({*nodes} & {*live_nodes}) > 1
        ]
        transfers = [Transfer(shard, shard + 12, 125) for shard in shards]
        with Client.from_config(cluster.config_path) as client:
            client.send_transfers(transfers)
        open_dashboard(page, cluster)
        for node in set(range(6)) - set(live_nodes):
            cluster.kill_node(node)
        expect(page.get_by_role("status")).to_contain_text("Payments are stopped on")

        for transfer in transfers:
            assert_search(page, f"{transfer.payer}", f"Account {transfer.payer}", "-1.25")
            assert_search(page, f"{transfer.payer} {transfer.id}", "StageCredited")
        stopped_shard = min(set(range(12)) - set(shards))
        assert_search(page, f"{stopped_shard}", f"The lookup of account {stopped_shard} failed")
        expect(page.locator("#results")).not_to_contain_text("No account matches")


def test_result_waits_for_no_other_lookup(page: Page, cluster: LocalCluster) -> None:
    held_routes: list[Route] = []
    open_dashboard(page, cluster)
    page.route("**/v1/accounts?*", lambda route: held_routes.append(route))
    page.route("**/statement?*", lambda route: route.fulfill(status=503, json={"detail": "down"}))
    assert_search(page, "7", "Balance10,000.00", "statement could not be read: down", "Searching")
    held_routes[0].fulfill(status=503, json={"detail": "no leader"})
    expect(page.locator("#results")).to_contain_text("external id “7” failed: no leader")
    expect(page.locator("#results")).to_contain_text("Balance10,000.00")
