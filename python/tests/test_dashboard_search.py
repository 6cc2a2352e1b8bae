"""The dashboard's search in headless Chromium."""

import re
from pathlib import Path

import pytest
from dashboard_page import assert_page_fits_320_pixels, assert_search, open_dashboard
from local_cluster import LocalCluster, run_cluster
from playwright.sync_api import Page, Route, expect

from bursa import ApiError, Client, Hold, Transfer, create_transfer_id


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
    with pytest.raises(ApiError):
        client.cancel_transfer(other, transfer.id)
    assert_search(page, f"{other} {transfer.id}", f"Payer{alice}", "StageCredited")
    assert_search(page, "alice", "Balance87.50", "-12.50")
    assert_page_fits_320_pixels(page)
    page.get_by_role("button", name=str(mint_id)).click()
    expect(page.locator("#results")).to_contain_text("Payerissuer")


def test_hold_is_shown_before_and_after_its_capture(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    hold = Hold(1, 2, 5000, expires_in_ms=3_600_000)
    assert client.create_hold(hold).status == "held"
    open_dashboard(page, cluster)
    assert_search(page, f"1 {hold.id}", f"Hold {hold.id}", "Payee2", "Amount50.00", "StageHeld")
    assert_search(page, "1", "Balance10,000.00", "Held50.00")
    assert_search(page, f"issuer {hold.id}", "As payerNo outcome")
    client.capture_hold(1, hold.id, 4200, wait="credited")
    capture_texts = ["Amount42.00", "Captured froma hold of 50.00", "Released8.00", "StageCredited"]
    for account in (1, 2):
        assert_search(page, "nobody", "No account matches")
        assert_search(page, f"{account} {hold.id}", f"Hold {hold.id}", *capture_texts)


def test_cancel_by_the_payee_does_not_stand_for_a_credit_beyond_the_searched_lines(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    transfer = Transfer(5, 6, 100)
    client.send_transfer(transfer, wait="credited")
    with pytest.raises(ApiError):
        client.cancel_transfer(6, transfer.id)
    for _ in range(3):
        client.send_transfers([Transfer(2, 6, 1) for _ in range(7000)], wait="credited")
    open_dashboard(page, cluster)
    expected_texts = ["As payerRejected: cancelled", "As payeeNo credit in its newest"]
    assert_search(page, f"6 {transfer.id}", *expected_texts)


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


def test_short_page_does_not_end_the_statement(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    def shorten_page(route: Route) -> None:
        route.continue_(url=re.sub(r"limit=\d+", "limit=5", route.request.url))

    client.send_transfers([Transfer(1, 2, 1) for _ in range(27)], wait="credited")
    open_dashboard(page, cluster)
    page.route("**/statement?*", shorten_page)
    assert_search(page, "2", "The newest 20 lines")
    page.get_by_role("button", name="Show more").click()
    expect(page.locator("#results")).to_contain_text("The whole statement: 27 lines")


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


def test_external_ids_are_matched_with_their_white_space(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    plain, padded = (account.id for account in client.create_accounts(["alice", "alice "]))
    transfer = Transfer(1, padded, 1250)
    client.send_transfer(transfer, wait="credited")
    open_dashboard(page, cluster)
    assert_search(page, "alice ", f"Account {padded}", "Balance12.50", "External id“alice ”")
    expect(page.locator("#results article")).to_have_count(1)
    assert_search(page, f"alice  {transfer.id}", "StageCredited")
    assert_search(page, f"alice {transfer.id} ", f"Account{plain}", "No credit.")
    assert_search(page, f"{transfer.id} alice ", "StageCredited")
    assert_search(page, " alice", "No account matches")
    assert_search(page, " 7 ", "Account 7")


def test_account_id_above_2_to_the_53_is_exact(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    payee = 2**53 + 1
    transfer = Transfer(1, payee, 5, reference=f'"{payee}\\')
    client.send_transfer(transfer)
    open_dashboard(page, cluster)
    expected_texts = [f"Payee{payee}", f'Reference"{payee}\\', "StageRejected"]
    assert_search(page, f"1 {transfer.id}", *expected_texts)


def test_link_ignores_an_external_id_that_equals_its_account(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    client.create_accounts(["2"])
    transfer = Transfer(2, 1, 5)
    client.send_transfer(transfer, wait="credited")
    open_dashboard(page, cluster)
    assert_search(page, "1", "10,000.05")
    page.get_by_role("button", name=str(transfer.id)).click()
    expect(page.locator("#results")).to_contain_text("StageCredited")
    expect(page.locator("#results")).not_to_contain_text("Searching")
    expect(page.locator("#results article")).to_have_count(1)


def test_balance_is_that_of_the_newest_line(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    def pay_before_statement(route: Route) -> None:
        client.send_transfer(Transfer(1, 7, 250), wait="credited")
        route.continue_()

    open_dashboard(page, cluster)
    page.route("**/statement?*", pay_before_statement)
    assert_search(page, "7", "The whole statement: 1 line")
    assert page.locator("#results dd").first.inner_text() == "10,002.50"


@pytest.mark.parametrize("pattern", ["**/v1/accounts/7", "**/v1/accounts/7/statement?*"])
def test_next_search_aborts_pending_requests(
    page: Page, cluster: LocalCluster, pattern: str
) -> None:
    held_routes: list[Route] = []
    open_dashboard(page, cluster)
    # Otherwise the request's own timeout would abort it too.
    page.evaluate("() => { AbortSignal.timeout = () => new AbortController().signal; }")
    page.route(pattern, lambda route: held_routes.append(route), times=1)
    with page.expect_request(pattern) as request:
        assert_search(page, "7")
    with page.expect_event("requestfailed", lambda failed: failed.url == request.value.url):
        assert_search(page, "8", "Account 8")
    page.unroute(pattern)
    page.go_back()
    expect(page.locator("#results")).to_contain_text("Account 7")
    expect(page.locator("#results")).to_contain_text("The whole statement")


def test_unknown_payer_of_a_transfer_is_named(page: Page, cluster: LocalCluster) -> None:
    open_dashboard(page, cluster)
    assert_search(page, f"999999 {create_transfer_id()}")
    expect(page.locator("#results")).to_have_text("No account matches “999999”.")
