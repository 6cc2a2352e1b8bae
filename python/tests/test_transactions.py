"""Transactions, captures with legs, codes and lists of holds."""

from itertools import count

import pytest
from local_cluster import LocalCluster

from bursa import (
    ApiError,
    Client,
    Hold,
    Leg,
    Order,
    Posting,
    Source,
    SourcedPosting,
    Transaction,
    Transfer,
    create_transfer_id,
)

HOUR_MS = 3_600_000


def create_account(client: Client, balance: int = 0, group: str | None = None) -> int:
    account = client.create_account(str(create_transfer_id()), group=group).id
    if balance:
        client.mint_money(create_transfer_id(), account, balance, wait="credited")
    return account


def connect_limited(cluster: LocalCluster, client: Client, accounts: list[int]) -> Client:
    token = client.create_token(
        f"limited-{accounts[0]}-{len(accounts)}", "transfer", accounts=accounts
    )
    return Client(cluster.endpoints, token)


def test_transaction_is_shown_on_the_statement_of_each_payer(client: Client) -> None:
    bonus, cash = (create_account(client, balance, "ann") for balance in (30, 500))
    shop, courier = create_account(client), create_account(client)
    postings: list[Posting | SourcedPosting] = [
        SourcedPosting([Source(bonus), Source(cash)], shop, 100),
        Posting(cash, courier, 5),
    ]
    order = Transaction(postings, reference="order 7", code=0)
    results = client.send_transactions([order, order], wait="credited")
    assert [(it.status, it.replayed) for it in results] == [("credited", False), ("credited", True)]

    lines = client.get_statement(shop).lines
    assert [(it.payer, it.amount, it.first_payer, it.is_partial) for it in lines] == [
        (bonus, 30, None, True),
        (cash, 70, bonus, False),
    ]
    lines = client.get_statement(cash, code=0).lines
    assert [(it.leg_index, it.balance, it.reference) for it in lines] == [
        (0, 430, "order 7"),
        (1, 425, "order 7"),
    ]
    trace = client.trace_transfer(order.payer, order.id)
    assert trace is not None
    assert [leg.amount for leg in trace.legs] == [30, 70, 5]
    assert client.cancel_transfer(order.payer, order.id).status == "credited"
    with pytest.raises(ApiError, match=f"name its first payer, {bonus}"):
        client.cancel_transfer(cash, order.id)


def test_limited_token_needs_every_payer(cluster: LocalCluster, client: Client) -> None:
    bonus, cash = (create_account(client, 100, "ann") for _ in range(2))
    order = Transaction(
        [SourcedPosting([Source(bonus, 1), Source(cash)], create_account(client), 5)]
    )
    with (
        connect_limited(cluster, client, [bonus]) as first_only,
        connect_limited(cluster, client, [bonus, cash]) as both,
    ):
        with pytest.raises(ApiError, match=f"{cash} is not one of them"):
            first_only.send_transaction(order)
        assert both.send_transaction(order).is_paid
        assert both.trace_transfer(bonus, order.id) is not None
        assert (result := first_only.get_transfer(bonus, order.id))
        assert result.is_paid
        with pytest.raises(ApiError, match="limited to certain accounts"):
            first_only.trace_transfer(bonus, order.id)


def test_capture_pays_its_legs_with_the_memo_of_its_hold(client: Client) -> None:
    payer, shop, courier = (
        create_account(client, 100),
        create_account(client),
        create_account(client),
    )
    hold = Hold(payer, shop, 80, HOUR_MS, reference="card 1234", code=5411)
    assert client.create_hold(hold).status == "held"
    legs = [Leg(shop, 60), Leg(courier, 7)]
    with pytest.raises(ApiError, match="amount: must be absent, or 67"):
        client.capture_hold(payer, hold.id, 60, legs=legs)
    assert client.capture_hold(payer, hold.id, legs=legs, wait="credited").status == "credited"

    status = client.get_hold(payer, hold.id)
    assert status
    assert (status.captured_amount, status.code) == (67, 5411)
    [line] = client.get_statement(courier).lines
    assert (line.amount, line.reference, line.code) == (7, "card 1234", 5411)
    assert (account := client.get_account(payer))
    assert account.available == 33


def test_open_holds_are_listed_and_their_payee_reads_only_its_own(
    cluster: LocalCluster, client: Client
) -> None:
    payer, shop, other = (
        create_account(client, 5000),
        create_account(client),
        create_account(client),
    )
    holds = [Hold(payer, other if index else shop, 1, HOUR_MS) for index in range(2002)]
    client.create_holds(holds)
    client.void_hold(payer, holds.pop().id)
    assert [hold.id for hold in client.iterate_holds(payer)] == sorted(hold.id for hold in holds)

    with connect_limited(cluster, client, [shop]) as payee:
        for state in ("held", "captured"):
            assert (status := payee.get_hold(payer, holds[0].id))
            assert status.state == state
            client.capture_hold(payer, holds[0].id)
        for hidden_id in (holds[1].id, create_transfer_id()):
            with pytest.raises(ApiError, match=f"{payer} is not one of them"):
                payee.get_hold(payer, hidden_id)
        with pytest.raises(ApiError, match=f"{payer} is not one of them"):
            list(payee.iterate_holds(payer))


@pytest.mark.parametrize("order", ["asc", "desc"])
def test_filtered_pages_have_each_match_once(client: Client, order: Order) -> None:
    payer, payee = create_account(client, group="ann"), create_account(client, group="ann")
    client.mint_money(
        create_transfer_id(), payer, 10**9, reference="top-up", code=1, wait="credited"
    )
    # Whole pages of the search have no match.
    matches = {0, 1, 2, 17_000, 51_000, 51_001}
    for first in range(0, 52_000, 13_000):
        indexes = range(first, first + 13_000)
        client.send_transfers(
            Transfer(
                payer,
                payee,
                index + 1 if index in matches else 1,
                code=7 if index in matches else None,
            )
            for index in indexes
        )
    amounts: list[int] = []
    cursor = ""
    for page_count in count():
        page = client.get_statement(payer, code=7, limit=2, order=order, cursor=cursor)
        assert len(page.lines) <= 2
        assert page_count <= len(matches)
        if not page.lines:
            break
        amounts, cursor = [*amounts, *(line.amount for line in page.lines)], page.next_cursor
    assert amounts == sorted((index + 1 for index in matches), reverse=order == "desc")
    assert [
        line.code for line in client.iterate_statement(payer, reference="top-up", order=order)
    ] == [1]
    assert client.get_statement(payer, reference="top-up", code=7, order=order).lines == []
