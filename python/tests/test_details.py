"""References, refunds and splits."""

from bursa import Client, Leg, Split, Transfer, create_transfer_id


def test_split_is_traced_and_each_leg_is_refunded_up_to_its_amount(client: Client) -> None:
    keys = [str(create_transfer_id()) for _ in range(3)]
    buyer, seller, platform = (account.id for account in client.create_accounts(keys))
    client.mint_money(create_transfer_id(), buyer, 1000, wait="credited")
    split = Split(buyer, [Leg(seller, 950), Leg(platform, 50)], reference="order <7>")
    results = client.send_transfers([split, split], wait="credited")
    assert [(it.status, it.replayed) for it in results] == [("credited", False), ("credited", True)]

    trace = client.trace_transfer(buyer, split.id)
    assert trace is not None
    assert (trace.amount, trace.reference) == (1000, "order <7>")
    assert [(leg.leg_index, leg.payee) for leg in trace.legs] == [(0, seller), (1, platform)]

    refunds = [Transfer(seller, buyer, 500, refund_of=split.id) for _ in range(2)]
    results = client.send_transfers(refunds, wait="credited")
    assert [result.reason for result in results] == [None, "refund_exceeds_original"]
    lines = client.get_statement(seller).lines
    expected = [("order <7>", None, 2), (None, split.id, None)]
    assert [(line.reference, line.refund_of, line.leg_count) for line in lines] == expected


def test_batch_of_long_references_is_split_below_the_body_limit(client: Client) -> None:
    payer = client.create_account(str(create_transfer_id())).id
    transfers = [Transfer(payer, payer, 1, reference="\x01" * 64) for _ in range(9000)]
    assert {result.reason for result in client.send_transfers(transfers)} == {"same_account"}
