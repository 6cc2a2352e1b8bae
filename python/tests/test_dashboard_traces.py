"""What the dashboard and `bursa trace` say of each kind of payment."""

from datetime import UTC, datetime, timedelta
from uuid import UUID

from dashboard_page import assert_search, open_dashboard, sign_in
from local_cluster import LocalCluster
from playwright.sync_api import Page, Route, expect

from bursa import (
    Client,
    Hold,
    PayrollRow,
    Posting,
    Source,
    SourcedPosting,
    Transaction,
    Transfer,
    create_transfer_id,
)


def create_member(client: Client, external_id: str, balance: int) -> int:
    account = client.create_account(external_id, group="ann").id
    client.mint_money(create_transfer_id(), account, balance, wait="credited")
    return account


def assert_trace(cluster: LocalCluster, payer: int, id: UUID, *expected_texts: str) -> None:
    process = cluster.run_command(f"trace {payer} {id}")
    output = " ".join((process.stdout + process.stderr).split())
    assert [text for text in expected_texts if text not in output] == [], output


def test_every_payer_finds_a_transaction_with_what_each_has_paid(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    bonus, cash, card = (
        create_member(client, name, balance)
        for name, balance in [("bonus", 30), ("cash", 500), ("card", 500)]
    )
    sources = [Source(bonus), Source(cash), Source(card)]
    order = Transaction([SourcedPosting(sources, 1, 100), Posting(cash, 2, 5)])
    assert client.send_transactions([order], wait="credited")[0].status == "credited"
    open_dashboard(page, cluster)
    for account in (cash, card, bonus, 2):
        assert_search(page, "nobody", "No account matches")
        totals = [f"Payer{bonus} paid 0.30", f"Payer{cash} paid 0.75"]
        assert_search(page, f"{account} {order.id}", *totals, f"to 2: Credited, paid by {cash}")
    for payer in (cash, card, bonus):
        assert_trace(cluster, payer, order.id, "paid 0.30", "paid 0.75", f"paid by {cash}")


def test_rejected_transaction_names_its_other_postings(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    bonus, cash = create_member(client, "bonus", 30), create_member(client, "cash", 30)
    order = Transaction([Posting(bonus, 1, 10), Posting(cash, 2, 900)])
    assert client.send_transactions([order])[0].reason == "insufficient_funds"
    open_dashboard(page, cluster)
    assert_search(page, f"{cash} {order.id}", "First payee1", "Total9.10", "Legs2, none paid")
    assert_trace(cluster, bonus, order.id, "amount 9.10", "legs 2, none paid")


def test_seizure_sweep_and_voided_hold_are_not_shown_as_payments(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    seizure_id, payment = create_transfer_id(), Transfer(1, 2, 5)
    hold = Hold(1, 2, 5000, expires_in_ms=3_600_000)
    client.seize_money(seizure_id, 1, 2, 700)
    client.send_transfer(payment, wait="credited")
    client.create_hold(hold)
    client.void_hold(1, hold.id)
    assert client.close_account(1, 2).status == "closed"
    sweep_id = client.get_statement(1).lines[-1].id
    open_dashboard(page, cluster)
    assert_search(page, f"1 {seizure_id}", f"Seizure {seizure_id}")
    assert_search(page, f"2 {sweep_id}", f"Sweep {sweep_id}")
    assert_search(page, f"1 {payment.id}", f"Transfer {payment.id}")
    assert_search(page, f"1 {hold.id}", "StageVoided")
    assert_search(page, "2", "credit (seizure)")
    assert_trace(cluster, 1, seizure_id, "kind seizure")
    assert_trace(cluster, 1, sweep_id, "kind sweep")
    assert_trace(cluster, 1, hold.id, "hold voided")


def test_row_of_a_scheduled_payroll_is_still_to_be_paid(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    execute_at = datetime.now(UTC) + timedelta(days=3)
    client.open_payroll(0, "june", row_count=2, expected_total=1400, execute_at=execute_at)
    client.upload_payroll_rows(0, "june", [PayrollRow(f"r{n}", 700, account=n) for n in (1, 2)])
    assert client.commit_payroll(0, "june").state == "scheduled"
    id = list(client.iterate_payroll_rows(0, "june"))[-1].id
    assert id is not None
    open_dashboard(page, cluster)
    assert_search(page, f"0 {id}", "Payrolljune", "Still to be paid")
    assert_trace(cluster, 0, id, 'still to be paid by the scheduled payroll "june"')
    assert_trace(cluster, 0, UUID(int=id.int ^ 1), "no outcome yet")
    client.cancel_payroll(0, "june")
    assert_trace(cluster, 0, id, "no outcome yet")


def test_finds_the_accounts_of_groups(page: Page, cluster: LocalCluster, client: Client) -> None:
    cash = create_member(client, "cash", 500)
    house = client.create_account("float", shard=2).id
    transfer = Transfer(cash, 1, 125)
    client.send_transfer(transfer, wait="credited")
    open_dashboard(page, cluster)
    assert_search(page, "ann", f"cash{cash}: 3.75")
    assert_search(page, "group:ann/@cash", f"Account {cash}", "Groupann")
    assert_search(page, "shard:2/@float", f"Account {house}")
    assert_search(page, f"group:ann/@cash {transfer.id}", "Amount1.25", "StageCredited")


def test_fee_of_a_shard_names_its_asset_if_there_are_several(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    open_dashboard(page, cluster)
    fee = page.locator("#shards td[data-label=Fee]").first
    expect(fee).to_have_text("0.00")
    client.create_asset("JPY", 0)
    expect(fee).to_have_text("0.00 default")
    assert "0.00 default" in cluster.run_command("queues --to 1").stdout


def test_silent_node_does_not_keep_the_totals_and_hot_accounts_of_a_revoked_token(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    held_routes: list[Route] = []
    payer = {"account": 77, "share": 1, "transfers_per_second": 9}
    shards = [{"shard": 1, "payers": [payer], "payees": []}]
    page.route("**/v1/hot-accounts", lambda route: route.fulfill(json={"shards": shards}))
    sign_in(page, cluster.endpoints[0], client.create_token("reader", "read"))
    expect(page.locator("#money")).to_contain_text("Supply")
    expect(page.locator(".hot-account")).to_have_count(1)
    page.route("**/v1/**", lambda route: held_routes.append(route))
    client.revoke_token("reader")
    expect(page.locator("#money")).to_be_empty()
    expect(page.locator(".hot-account")).to_have_count(0)
