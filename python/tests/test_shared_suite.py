"""What every client must do, against real nodes."""

import json
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count
from pathlib import Path
from typing import Any

import httpx
import pytest
from client_drivers import DRIVERS, Submit
from local_cluster import LocalCluster, run_cluster, wait_until

from bursa import ApiError, UnavailableError, create_transfer_id
from bursa._transport import ATTEMPT_TIMEOUT_SECONDS

INITIAL_BALANCE = 1_000_000
CREDITED = {"wait": "credited"}
# A client that waits for an attempt's timeout of 12 s cannot complete a call within this.
SHORT_TIMEOUT_SECONDS = 11

Connect = Callable[..., Submit]
# Gets a request's path and a function that forwards it. Returns a response, or None to disconnect.
Intercept = Callable[[str, Callable[[], httpx.Response]], httpx.Response | None]


@pytest.fixture(params=DRIVERS)
def connect(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Connect]:
    """Opens a client of a cluster. Keyword arguments replace the fields of its configuration."""
    paths = (tmp_path / f"client-{index}.toml" for index in count())
    with ExitStack() as stack:

        def open_client(cluster: LocalCluster, timeout: float = 60, **fields: object) -> Submit:
            fields = {"endpoints": cluster.endpoints, "token": cluster.token} | fields
            path = next(paths)
            path.write_text("".join(f"{key} = {json.dumps(it)}\n" for key, it in fields.items()))
            return stack.enter_context(DRIVERS[request.param](path, timeout))

        yield open_client


@contextmanager
def run_proxy(endpoint: str, intercept: Intercept) -> Iterator[str]:
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request = httpx.Request(
                self.command, endpoint + self.path, headers=dict(self.headers), content=body
            )
            if (response := intercept(self.path, lambda: session.send(request))) is not None:
                self.send_response(response.status_code)
                self.end_headers()
                self.wfile.write(response.content)

        def do_GET(self) -> None:
            self.do_POST()

        def do_PUT(self) -> None:
            self.do_POST()

    with (
        httpx.Client(trust_env=False) as session,
        ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server,
    ):
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def create_transfer(payer: int, payee: int, amount: int) -> dict[str, Any]:
    return {"id": str(create_transfer_id()), "from": payer, "to": payee, "amount": amount}


def get_balance(submit: Submit, account: int) -> Any:
    return submit("getAccount", account).result()["balance"]


def test_large_values_stay_exact_over_tls(connect: Connect, data_directory: Path) -> None:
    with run_cluster(data_directory, "--shards 2 --accounts 2 --tls", node_count=1) as cluster:
        ca_file = str(data_directory / "ca.pem")
        submit, amount = connect(cluster, ca_file=ca_file), 2**62 + 1
        mint = {"id": str(create_transfer_id()), "to": 1, "amount": amount}
        assert submit("mintMoney", mint, CREDITED).result()["status"] == "credited"
        submit("sendTransfer", create_transfer(1, 0, amount - 2), CREDITED).result()
        lines = submit("iterateStatement", 1).result()
        assert [line["balance"] for line in lines] == [amount, 2]
        issuer = submit("getAccount", "issuer").result()
        assert issuer["id"] == lines[0]["from"] == 18446462598732840960
        assert issuer["balance"] == 2**63 - 1 - amount
        assert submit("runAudit").result()["supply"] == amount

        with pytest.raises(UnavailableError, match="removed node 0"):
            connect(cluster, 1, ca_file=ca_file, removed_nodes=[0])("getAccount", 0).result()
        with pytest.raises(UnavailableError, match="certificate"):
            connect(cluster, 1)("getAccount", 0).result()


def test_holds_freezes_and_the_feed(connect: Connect, cluster: LocalCluster) -> None:
    submit = connect(cluster)
    hold = create_transfer(0, 1, 9)
    assert submit("createHold", hold | {"expires_in_ms": 600_000}).result()["status"] == "held"
    assert [it["amount"] for it in submit("iterateHolds", 0).result()] == [9]
    capture = {"id": hold["id"], "from": 0, "amount": 7}
    assert submit("captureHold", capture, CREDITED).result()["status"] == "credited"
    page = submit("getFeed", {"cursor": "", "shards": "1"}).result()
    assert [(it["shard"], it["kind"], it["amount"]) for it in page["events"]] == [(1, "credit", 7)]
    assert submit("freezeAccount", 0).result()["frozen"]
    assert submit("sendTransfer", create_transfer(0, 1, 1)).result()["reason"] == "account_frozen"
    assert submit("getAccount", 100).result() is None


def test_a_transaction_pays_all_or_none(connect: Connect, cluster: LocalCluster) -> None:
    submit = connect(cluster)
    for amount, expected_status in [(INITIAL_BALANCE, "rejected"), (7, "credited")]:
        postings = [{"from": 0, "to": 1, "amount": 5}, {"from": 0, "to": 2, "amount": amount}]
        transaction = {"id": str(create_transfer_id()), "postings": postings}
        assert (
            submit("sendTransaction", transaction, CREDITED).result()["status"] == expected_status
        )
    assert [get_balance(submit, it) - INITIAL_BALANCE for it in range(3)] == [-12, 5, 7]


def test_assets_groups_limits_and_seizures(connect: Connect, cluster: LocalCluster) -> None:
    submit = connect(cluster)
    submit("createAsset", {"code": "JPY", "decimals": 0}).result()
    assert [asset["code"] for asset in submit("listAssets").result()] == ["default", "JPY"]
    ann, pool = (
        submit("createAccount", "yen", {"asset": "JPY", **owner}).result()["id"]
        for owner in ({"group": "ann"}, {"shard": 1})
    )
    assert [it["id"] for it in submit("listAccounts", {"group": "ann"}).result()] == [ann]
    assert submit("findAccount", "yen", {"shard": 1}).result()["id"] == pool
    assert submit("findAccount", "yen", {"group": "bob"}).result() is None

    mint = {"id": str(create_transfer_id()), "to": ann, "amount": 90}
    submit("mintMoney", mint, CREDITED).result()
    assert submit("cancelTransfer", "issuer@1", mint["id"]).result()["status"] == "credited"
    limits = submit("setLimits", ann, [{"period": "month", "amount": 50}]).result()
    assert [limit["amount"] for limit in limits["debit_limits"]] == [50]
    result = submit("sendTransfer", create_transfer(ann, pool, 60)).result()
    assert result["reason"] == "limit_exceeded"
    seizure = {"id": str(create_transfer_id()), "to": pool, "amount": 60}
    assert submit("seizeMoney", ann, seizure, CREDITED).result()["status"] == "credited"
    assert [it["supply"] for it in submit("runAudit").result()["assets"]][1:] == [90]
    assert [get_balance(submit, account) for account in (ann, pool)] == [30, 60]


def test_a_payroll_is_paid_once_through_a_kill(connect: Connect, cluster: LocalCluster) -> None:
    submit, row_count = connect(cluster), 10_001

    def call_payroll(name: str, *arguments: object) -> Any:
        return submit(f"payroll.{name}", 0, "2027.01", *arguments).result()

    assert call_payroll("getStatus") is None
    accounts = submit("createAccounts", [f"employee-{it}" for it in range(row_count)]).result()
    rows = [{"reference": it["external_id"], "account": it["id"], "amount": 2} for it in accounts]
    call_payroll("openDraft", {"row_count": row_count, "expected_total": 2 * row_count})
    with pytest.raises(ApiError, match="HTTP 409"):
        call_payroll("commitDraft")
    assert call_payroll("uploadRows", rows) == 2
    call_payroll("commitDraft")
    cluster.kill_node(0)
    call_payroll("commitDraft")
    assert call_payroll("waitUntilEnded")["paid_total"] == 2 * row_count
    results = [(row["account"], row["status"]) for row in call_payroll("iterateRows")]
    assert results == [(account["id"], "credited") for account in accounts]
    assert call_payroll("cancelUnpaidRows")["cancelled_count"] == 0
    assert get_balance(submit, 0) == INITIAL_BALANCE - 2 * row_count


def test_a_refusal_of_a_later_request_is_the_reason_of_its_rows(
    connect: Connect, cluster: LocalCluster
) -> None:
    rows = [create_transfer(0, 4, 1) for _ in range(16_385)]
    rows[-1]["reference"] = "x" * 65
    *paid, refused = connect(cluster)("sendTransfers", rows).result()
    assert {result["status"] for result in paid} <= {"saved", "credited"}
    assert (refused["status"], refused["reason"]) == ("unknown", "refused")
    assert "index 16384" in refused["detail"]
    assert "reference" in refused["detail"]


def test_an_upload_reports_the_pages_that_it_has_replaced_and_empties_later_ones(
    connect: Connect, cluster: LocalCluster
) -> None:
    submit = connect(cluster)

    def call_payroll(name: str, *arguments: object) -> Any:
        return submit(f"payroll.{name}", 0, "march", *arguments).result()

    rows = [{"reference": f"E-{index}", "account": 1, "amount": 1} for index in range(20_001)]
    call_payroll("openDraft", {"row_count": 20_001, "expected_total": 20_001})
    invalid_row = {"reference": "2-Jan", "account": 1, "amount": 1}
    with pytest.raises(ApiError):
        call_payroll("uploadRows", [invalid_row])
    with pytest.raises(UnavailableError, match="looks like a date"):
        call_payroll("uploadRows", [*rows[:10_000], invalid_row])
    assert call_payroll("uploadRows", rows) == 3
    call_payroll("openDraft", {"row_count": 2, "expected_total": 2})
    for row_count in (3, 2):
        assert call_payroll("uploadRows", rows[:row_count]) == 1
        assert call_payroll("getStatus")["uploaded_count"] == row_count


def test_delayed_requests_neither_change_nor_commit_a_corrected_payroll(
    connect: Connect, cluster: LocalCluster
) -> None:
    forwarders: list[Callable[[], httpx.Response]] = []

    def record_request(_: str, forward: Callable[[], httpx.Response]) -> httpx.Response:
        forwarders.append(forward)
        return forward()

    with run_proxy(cluster.endpoints[0], record_request) as url:
        submit = connect(cluster, endpoints=[url])

        def call_payroll(name: str, *arguments: object) -> Any:
            return submit(f"payroll.{name}", 0, "march", *arguments).result()

        call_payroll("openDraft", {"row_count": 1, "expected_total": 6})
        call_payroll("uploadRows", [{"reference": "a", "account": 1, "amount": 5}])
        with pytest.raises(ApiError, match="HTTP 409"):
            call_payroll("commitDraft")
        delayed_requests = forwarders.copy()
        call_payroll("openDraft", {"row_count": 1, "expected_total": 5})
        call_payroll("uploadRows", [{"reference": "a", "account": 2, "amount": 5}])

        responses = [forward() for forward in delayed_requests]
        writes = [response for response in responses if response.request.method != "GET"]
        outcomes = [(write.status_code, write.json().get("field")) for write in writes]
        assert outcomes == [(409, "revision")] * 3
        call_payroll("commitDraft")
        assert call_payroll("waitUntilEnded")["paid_total"] == 5
        assert [get_balance(submit, it) - INITIAL_BALANCE for it in range(3)] == [-5, 0, 5]


def test_a_slow_recount_of_a_payroll_does_not_prevent_its_commit(
    connect: Connect, cluster: LocalCluster
) -> None:
    """After a recovery, the read of a payroll's revision recounts all its rows."""

    def delay_read(path: str, forward: Callable[[], httpx.Response]) -> httpx.Response:
        if path.endswith("/march"):
            time.sleep(ATTEMPT_TIMEOUT_SECONDS + 1)
        return forward()

    submit = connect(cluster)
    submit("payroll.openDraft", 0, "march", {"row_count": 1, "expected_total": 5}).result()
    rows = [{"reference": "a", "account": 1, "amount": 5}]
    submit("payroll.uploadRows", 0, "march", rows).result()
    with run_proxy(cluster.endpoints[0], delay_read) as url:
        connect(cluster, endpoints=[url])("payroll.commitDraft", 0, "march").result()
    assert submit("payroll.waitUntilEnded", 0, "march").result()["paid_total"] == 5


def test_a_limited_token_waits_for_its_credit(connect: Connect, cluster: LocalCluster) -> None:
    admin = connect(cluster)
    token = admin("createToken", {"name": "..", "scope": "read", "accounts": [1]}).result()
    payee = connect(cluster, token=token)
    statement = payee("getStatement", 1, {"wait_ms": 60_000})
    assert payee("getStatement", 1, {"wait_ms": 200}).result()["lines"] == []
    admin("sendTransfer", create_transfer(0, 1, 5)).result()
    [line] = statement.result()["lines"]
    [event] = admin("getFeed", {"cursor": "", "shards": "1"}).result()["events"]
    assert (line["amount"], line["event_id"]) == (5, event["event_id"])
    admin("revokeToken", "..").result()
    with pytest.raises(ApiError, match="HTTP 401"):
        payee("getAccount", 1).result()


def test_concurrent_transfers_share_requests_but_no_refusal(
    connect: Connect, cluster: LocalCluster
) -> None:
    paths = []

    def record_request(path: str, forward: Callable[[], httpx.Response]) -> httpx.Response:
        paths.append(path)
        return forward()

    token = {"name": "shop", "scope": "transfer", "accounts": [1]}
    secret = connect(cluster)("createToken", token).result()
    with run_proxy(cluster.endpoints[0], record_request) as url:
        submit = connect(cluster, endpoints=[url], token=secret)
        transfers = [create_transfer(1, 5, 1) for _ in range(1000)]
        calls = [submit("sendTransfer", it) for it in transfers for _ in range(2)]
        malformed = submit("sendTransfer", create_transfer(1, 5, -1))
        forbidden = submit("sendTransfer", create_transfer(2, 5, 1))
        results = [call.result() for call in calls]
        assert [result["id"] for result in results[::2]] == [it["id"] for it in transfers]
        assert {result["status"] for result in results} == {"credited"}
        for call, status in [(malformed, 400), (forbidden, 403)]:
            with pytest.raises(ApiError, match=f"HTTP {status}"):
                call.result()
        assert len(paths) < len(calls) / 2
        assert get_balance(submit, 1) == INITIAL_BALANCE - len(transfers)


def test_a_refusal_after_a_lost_response_fails_no_other_transfer(
    connect: Connect, cluster: LocalCluster
) -> None:
    transfers = [create_transfer(1, 5, 1) for _ in range(60)]
    malformed, has_failed = create_transfer(1, 5, -1), threading.Event()

    def lose_first_refusal(_: str, forward: Callable[[], httpx.Response]) -> httpx.Response | None:
        response = forward()
        if response.status_code != 400 or has_failed.is_set():
            return response
        has_failed.set()
        return None

    with run_proxy(cluster.endpoints[0], lose_first_refusal) as url:
        submit = connect(cluster, endpoints=[url])
        calls = [submit("sendTransfer", it) for it in [*transfers[:30], malformed, *transfers[30:]]]
        # Its first attempt may have been saved, as far as the client knows.
        assert calls.pop(30).result()["status"] == "unknown"
        assert {call.result()["status"] for call in calls} == {"credited"}


def test_a_stopped_shard_delays_no_transfer_of_another(
    connect: Connect, data_directory: Path
) -> None:
    options = "--shards 12 --accounts 24 --initial-balance 1000"
    with run_cluster(data_directory, options, node_count=6) as cluster:
        placement: list[list[int]] = cluster.get_path("/v1/cluster").json()["placement"]
        live_nodes = set(placement[0])
        stopped_shard = next(it for it in range(12) if len({*placement[it]} & live_nodes) < 2)
        for node in set(range(6)) - live_nodes:
            cluster.kill_node(node)
        # A node answers for a stopped shard after 10 s, so a call that waits for that is `unknown`.
        submit = connect(cluster, 8, endpoints=[cluster.endpoints[it] for it in live_nodes])
        wait_until(
            lambda: (
                submit("sendTransfer", create_transfer(12, 0, 1)).result()["status"] != "unknown"
            )
        )

        stalled_calls, calls = [], []
        for _ in range(15):
            stalled_calls.append(submit("sendTransfer", create_transfer(stopped_shard, 0, 1)))
            calls.append(submit("sendTransfer", create_transfer(0, 12, 1)))
            calls.append(submit("sendTransfer", create_transfer(0, 12, 0) | {"reference": "a"}))
        assert [call.result()["status"] for call in calls] == ["credited", "rejected"] * 15
        assert {call.result()["status"] for call in stalled_calls} == {"unknown"}
        assert get_balance(submit, 12) == 1000 - 1 + 15


def test_a_burst_of_reads_is_answered(connect: Connect, cluster: LocalCluster) -> None:
    submit = connect(cluster)
    calls = [submit("getAccount", index % 100) for index in range(3000)]
    assert [call.result()["id"] for call in calls] == [index % 100 for index in range(3000)]


def test_killed_nodes_pay_nobody_twice(connect: Connect, cluster: LocalCluster) -> None:
    submit, transfers = connect(cluster), []
    for node in range(3):
        batch = [create_transfer(1 + index % 99, 0, 1) for index in range(2000)]
        calls = [submit("sendTransfer", transfer) for transfer in batch]
        bulk_call = submit("sendTransfers", batch)
        calls[0].result()
        cluster.kill_node(node)
        results = [call.result() for call in calls] + bulk_call.result()
        assert {it["status"] for it in results} <= {"saved", "credited", "retry_later"}
        transfers += batch
        cluster.start_node(node)
        assert cluster.run_command("status --wait 60s").returncode == 0

    def resend_transfers() -> bool:
        results = submit("sendTransfers", transfers, CREDITED).result()
        return all(result["status"] == "credited" for result in results)

    wait_until(resend_transfers)
    assert get_balance(submit, 0) == INITIAL_BALANCE + len(transfers)
    assert submit("runAudit").result()["ok"]


def test_a_paused_node_is_left_before_its_request_times_out(
    connect: Connect, cluster: LocalCluster
) -> None:
    # The client starts at a random node, and keeps to one until that fails.
    submit = connect(cluster, SHORT_TIMEOUT_SECONDS)
    for node in range(3):
        cluster.pause_node(node)
        assert submit("sendTransfer", create_transfer(0, 4, 1)).result()["status"] == "credited"
        cluster.resume_node(node)
        assert cluster.run_command("status --wait 60s").returncode == 0
    assert get_balance(submit, 4) == INITIAL_BALANCE + 3


def test_a_node_without_a_majority_is_left(
    connect: Connect, cluster: LocalCluster, data_directory: Path
) -> None:
    """The lone survivor of another cluster behaves as a node that is cut off from its peers."""
    options, paths = "--shards 1 --accounts 8", []
    with run_cluster(data_directory.with_name("other"), options) as other:
        other.kill_node(1)
        other.kill_node(2)

        def reach_isolated_node(path: str, _forward: object) -> httpx.Response:
            paths.append(path)
            with httpx.Client(trust_env=False, timeout=60) as session:
                isolated_path = path if path == "/readyz" else "/v1/accounts/0"
                headers = {"Authorization": f"Bearer {other.token}"}
                return session.get(other.endpoints[0] + isolated_path, headers=headers)

        with run_proxy(other.endpoints[0], reach_isolated_node) as url:
            while not paths:
                submit = connect(cluster, 9, endpoints=[url, cluster.endpoints[0]])
                assert get_balance(submit, 0) == INITIAL_BALANCE


@pytest.mark.parametrize(
    ("later_answer", "expected_status"),
    [
        (None, "credited"),
        (httpx.Response(401, json={"detail": "revoked"}), "unknown"),
        ({"status": "retry_later", "reason": "congested"}, "unknown"),
        ({"status": "unknown", "reason": "overloaded"}, "unknown"),
    ],
    ids=["replay", "refusal", "retry_later", "overloaded"],
)
def test_no_later_answer_hides_a_transfer_whose_response_was_lost(
    connect: Connect, cluster: LocalCluster, later_answer: Any, expected_status: str
) -> None:
    transfer, attempt_indexes, is_saved = create_transfer(0, 4, 7), count(), threading.Event()
    if isinstance(later_answer, dict):
        later_answer = httpx.Response(
            200, json={"results": [{"id": transfer["id"], **later_answer}]}
        )

    def lose_response(path: str, forward: Callable[[], httpx.Response]) -> httpx.Response | None:
        if not path.startswith("/v1/transfers"):
            return forward()
        if next(attempt_indexes) > 0:
            return later_answer or forward()
        forward()
        is_saved.set()
        return None

    with run_proxy(cluster.endpoints[0], lose_response) as url:
        submit = connect(cluster, 60 if later_answer is None else 3, endpoints=[url])
        result = submit("sendTransfer", transfer).result()
        expected_reason = later_answer and ("refused" if later_answer.is_error else "timeout")
        assert (result["status"], result.get("reason")) == (expected_status, expected_reason)
        assert is_saved.wait(60)
    submit = connect(cluster)
    assert submit("cancelTransfer", 0, transfer["id"]).result()["status"] == "credited"
    assert get_balance(submit, 4) == INITIAL_BALANCE + 7


def test_an_outage_gives_unknown_and_a_cancel_settles_it(
    connect: Connect, cluster: LocalCluster
) -> None:
    transfer, short_client = create_transfer(0, 4, 7), connect(cluster, 1)
    for node in (1, 2):
        cluster.kill_node(node)
    assert short_client("sendTransfer", transfer).result()["status"] == "unknown"
    with pytest.raises(UnavailableError):
        short_client("getAccount", 0).result()
    for node in (1, 2):
        cluster.start_node(node)

    submit = connect(cluster)
    status = submit("cancelTransfer", 0, transfer["id"]).result()["status"]
    assert submit("sendTransfer", transfer).result()["status"] == status
    assert get_balance(submit, 4) == INITIAL_BALANCE + {"credited": 7, "rejected": 0}[status]
