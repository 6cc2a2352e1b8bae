"""The client against real clusters."""

import asyncio
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
from local_cluster import LocalCluster, run_cluster, wait_until

from bursa import (
    ApiError,
    AsyncClient,
    Client,
    Token,
    Transfer,
    UnavailableError,
    create_transfer_id,
)

INITIAL_BALANCE = 1_000_000


def get_balance(client: Client, account_id: int) -> int:
    account = client.get_account(account_id)
    assert account is not None
    return account.balance


def test_empty_tls_cluster_works_from_mint_to_audit(data_directory: Path) -> None:
    with (
        run_cluster(data_directory, "--shards 4 --tls") as cluster,
        Client.from_config(cluster.config_path) as client,
    ):
        alice, bob = (account.id for account in client.create_accounts(["alice", "böb/?&"]))
        assert client.create_account("alice").replayed
        found = client.find_accounts(["böb/?&", "nobody"])
        assert [account and account.id for account in found] == [bob, None]

        minted = 2**62 + 1  # Not representable as a float.
        mint_id = create_transfer_id()
        assert not client.mint_money(mint_id, alice, minted, wait="credited").replayed
        assert client.mint_money(mint_id, alice, minted).replayed
        assert client.send_transfer(Transfer(alice, bob, 1250), wait="credited").is_paid
        assert client.burn_money(create_transfer_id(), bob, 250, wait="credited").is_paid

        lines = [(line.kind, line.amount, line.balance) for line in client.iterate_statement(bob)]
        assert lines == [("credit", 1250, 1250), ("debit", 250, 1000)]
        assert get_balance(client, alice) == minted - 1250
        audit = client.run_audit()
        assert (audit.ok, audit.supply) == (True, minted - 250)


def test_closed_account_is_swept_and_refused(client: Client) -> None:
    assert client.get_closure(0) is None
    assert client.close_account(0, 1, wait="closing").status == "closing"
    wait_until(lambda: client.close_account(0, 1).status == "closed")
    closure = client.get_closure(0)
    assert closure is not None
    assert (closure.swept, closure.pending_shards) == (INITIAL_BALANCE, [])
    assert get_balance(client, 1) == 2 * INITIAL_BALANCE
    assert client.send_transfer(Transfer(2, 0, 5)).reason == "account_closed"
    with pytest.raises(ApiError) as error:
        client.close_account(2, 0)
    assert (error.value.status, error.value.field) == (409, "sweep_to")


def test_transfer_is_found_traced_and_cancelled(client: Client) -> None:
    transfer = Transfer(0, 1, 5)
    assert client.get_transfer(0, transfer.id) is None
    assert client.get_quote(0, 1).fee == 0
    assert client.send_transfer(transfer, wait="credited").sequence == 0
    trace = client.trace_transfer(0, transfer.id)
    assert trace is not None
    assert (trace.stage, trace.payee, trace.amount) == ("credited", 1, 5)
    assert client.cancel_transfer(0, transfer.id).status == "credited"
    assert [(event.kind, event.id) for event in client.get_events(1).events] == [
        ("credit", transfer.id)
    ]
    client.send_transfer(Transfer(0, 4, 5))
    feed_ids = [event.event_id for event in client.get_feed().events]
    shard_ids = {event.event_id for shard in (0, 1) for event in client.get_events(shard).events}
    assert (len(feed_ids), len(shard_ids), set(feed_ids)) == (4, 4, shard_ids)

    cancelled = Transfer(0, 1, 5)
    client.cancel_transfer(0, cancelled.id)
    assert client.send_transfer(cancelled).reason == "cancelled"

    with pytest.raises(ApiError, match="is the payee"):
        client.cancel_transfer(1, transfer.id)
    assert client.cancel_transfer(1, transfer.id, as_payer=True).reason == "cancelled"


def test_system_accounts_are_named(client: Client) -> None:
    mint_id = create_transfer_id()
    client.mint_money(mint_id, 1, 5, wait="credited")
    assert client.cancel_transfer("issuer", mint_id).is_paid
    (line,) = client.iterate_statement("issuer")
    assert (line.id, line.payer_name, line.payee_name) == (mint_id, "issuer", None)
    fee_account = client.get_account("fees:3")
    assert fee_account is not None
    assert (fee_account.id, fee_account.name) == (client.get_shard(3).fee_account, "fees:3")
    with pytest.raises(ValueError, match="must be an int"):
        client.get_account("1")


def test_cursor_of_another_shard_is_refused(client: Client) -> None:
    with pytest.raises(ApiError, match="not a next_cursor of the events of shard 1"):
        client.get_events(1, cursor=client.get_events(0).next_cursor)


def test_admin_operations(client: Client, cluster: LocalCluster) -> None:
    assert client.freeze_account(3).frozen
    assert client.send_transfer(Transfer(3, 4, 1)).reason == "account_frozen"
    assert not client.unfreeze_account(3).frozen
    assert client.get_shard(2).fee_balance == 0
    assert client.collect_fees(create_transfer_id(), 2, 3, 1).reason == "insufficient_funds"

    with Client(cluster.endpoints[:1], cluster.token) as admin:
        token = admin.create_token("..", "read")
        assert Token("..", "read") in admin.list_tokens()
        with Client(cluster.endpoints[:1], token) as reader:
            assert reader.get_account(100) is None
            with pytest.raises(ApiError, match="HTTP 403"):
                reader.send_transfer(Transfer(0, 1, 1))
            admin.revoke_token("..")
            with pytest.raises(ApiError, match="HTTP 401"):
                reader.get_account(0)


def test_malformed_transfer_names_the_field(client: Client) -> None:
    with pytest.raises(ApiError) as error:
        client.send_transfers([Transfer(0, 1, 1), Transfer(0, 1, -1)])
    assert (error.value.status, error.value.field) == (400, "transfers[1].amount")
    assert get_balance(client, 0) == INITIAL_BALANCE


def test_node_failures_pay_nobody_twice(client: Client, cluster: LocalCluster) -> None:
    transfers = [Transfer(1 + index % 99, 0, 1) for index in range(60_000)]

    def send_until_paid() -> None:
        unpaid = transfers
        while unpaid:
            batch, unpaid = unpaid[:500], unpaid[500:]
            for transfer, result in zip(batch, client.send_transfers(batch), strict=True):
                assert result.id == transfer.id
                assert result.is_paid or result.status == "retry_later"
                if not result.is_paid:
                    unpaid.append(transfer)

    with ThreadPoolExecutor() as executor:
        # Two senders race with the same ids, and every node is the client's endpoint at some time.
        senders = [executor.submit(send_until_paid) for _ in range(2)]
        for node in range(len(cluster.endpoints)):
            paid_count = 5000 * (node + 1)
            wait_until(lambda: get_balance(client, 0) >= INITIAL_BALANCE + paid_count)  # noqa: B023
            cluster.kill_node(node)
            cluster.start_node(node)
        for sender in senders:
            sender.result()

    results = client.send_transfers(transfers, wait="credited")
    assert all(result.status == "credited" and result.replayed for result in results)
    assert get_balance(client, 0) == INITIAL_BALANCE + len(transfers)
    assert client.run_audit().ok


def test_outage_gives_unknown_and_is_settled_afterwards(cluster: LocalCluster) -> None:
    transfer = Transfer(0, 1, 7)
    cluster.kill_node(1)
    cluster.kill_node(2)
    with Client(cluster.endpoints, cluster.token, timeout=1) as client:
        assert client.send_transfer(transfer).status == "unknown"
        with pytest.raises(UnavailableError):
            client.get_account(0)

    cluster.start_node(1)
    cluster.start_node(2)
    with Client(cluster.endpoints, cluster.token) as client:
        result = client.cancel_transfer(0, transfer.id)
        assert client.send_transfer(transfer).is_paid == result.is_paid
        assert get_balance(client, 0) == INITIAL_BALANCE - 7 * result.is_paid


def test_a_token_is_limited_to_its_accounts(cluster: LocalCluster, client: Client) -> None:
    secret = client.create_token("employer", "transfer", [1])
    assert Token("employer", "transfer", (1,)) in client.list_tokens()
    endpoints = tomllib.loads(cluster.config_path.read_text())["endpoints"]
    with Client(endpoints, secret) as employer:
        assert employer.send_transfer(Transfer(1, 2, 5), wait="credited").status == "credited"
        with pytest.raises(ApiError, match="2 is not one of them"):
            employer.send_transfer(Transfer(2, 1, 5))
        client.revoke_token("employer")
        with pytest.raises(ApiError, match="revoked"):
            employer.get_account(1)


def test_the_certificate_of_a_removed_node_is_refused(data_directory: Path) -> None:
    with run_cluster(data_directory, "--shards 1 --accounts 2 --tls") as cluster:
        config = tomllib.loads(cluster.config_path.read_text())
        ca_file = data_directory / config["ca_file"]
        connect = partial(Client, config["endpoints"][:1], config["token"], ca_file=ca_file)
        with connect(removed_nodes=[1]) as client:
            assert client.get_account(0) is not None
        with (
            connect(removed_nodes=[0], timeout=0.1) as client,
            pytest.raises(UnavailableError, match="removed node 0"),
        ):
            client.get_account(0)


def test_statement_is_read_newest_first(client: Client) -> None:
    client.send_transfers([Transfer(1, 2, amount) for amount in range(1, 401)], wait="credited")
    expected = list(client.iterate_statement(2))[::-1]
    assert len(expected) == 400
    assert list(client.iterate_statement(2, order="desc")) == expected
    page = client.get_statement(2, limit=3, order="desc")
    assert (page.lines, page.closing_balance) == (expected[:3], get_balance(client, 2))
    assert list(client.iterate_statement(2, cursor=page.next_cursor, order="desc")) == expected[3:]
    with pytest.raises(ApiError, match="cursor"):
        client.get_statement(2, cursor=page.next_cursor)


def test_a_list_with_a_value_that_cannot_be_encoded_pays_nothing(client: Client) -> None:
    references = ["order"] * 2100 + ["\ud83c"]
    with pytest.raises(UnicodeEncodeError):
        client.send_transfers(Transfer(0, 2, 1, reference=it) for it in references)
    assert get_balance(client, 0) == INITIAL_BALANCE


def test_an_async_client_serves_successive_and_concurrent_event_loops(
    cluster: LocalCluster,
) -> None:
    client = AsyncClient.from_config(cluster.config_path)

    def run_job(_index: int) -> str:
        return asyncio.run(client.send_transfer(Transfer(0, 4, 1))).status

    with ThreadPoolExecutor(4) as pool:
        assert [*map(run_job, range(4)), *pool.map(run_job, range(40))] == ["credited"] * 44
    asyncio.run(client.close())
