"""What every client must do, against real nodes."""

import gc
import json
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count
from pathlib import Path
from typing import Any

import httpx
import pytest
from client_drivers import DRIVERS, Submit, get_delayed_addresses
from faulty_network import Fault, run_haproxy, run_tcp_proxy
from local_cluster import LocalCluster, run_cluster, wait_until

from bursa import ApiError, UnavailableError, create_transfer_id
from bursa._request import ATTEMPT_TIMEOUT_SECONDS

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
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request = httpx.Request(
                self.command, endpoint + self.path, headers=dict(self.headers), content=body
            )
            if (response := intercept(self.path, lambda: session.send(request))) is None:
                self.close_connection = True
                return
            self.send_response(response.status_code)
            self.send_header("Content-Length", str(len(response.content)))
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
        server.socket.listen(1024)
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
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

    def record_request(path: str, forward: Callable[[], httpx.Response]) -> httpx.Response:
        if path == "/readyz":
            # Otherwise a slow write would be hedged, and recorded twice.
            return httpx.Response(503)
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


def test_lists_of_holds_and_transactions(connect: Connect, cluster: LocalCluster) -> None:
    submit = connect(cluster)

    def list_statuses(name: str, rows: list[dict[str, Any]]) -> list[str]:
        return [result["status"] for result in submit(name, rows).result()]

    holds = [create_transfer(0, 4, 5) | {"expires_in_ms": 600_000} for _ in range(4)]
    keys = [{"id": hold["id"], "from": 0} for hold in holds]
    assert list_statuses("createHolds", holds) == ["held"] * 4
    assert list_statuses("captureHolds", keys[:2]) == ["credited"] * 2
    assert list_statuses("voidHolds", keys[2:]) == ["voided"] * 2
    transactions = [
        {"id": str(create_transfer_id()), "postings": [{"from": 0, "to": 4, "amount": amount}]}
        for amount in (1, INITIAL_BALANCE)
    ]
    assert list_statuses("sendTransactions", transactions) == ["credited", "rejected"]
    assert get_balance(submit, 4) == INITIAL_BALANCE + 11


def test_an_invalid_token_is_refused_and_not_quoted(
    connect: Connect, cluster: LocalCluster
) -> None:
    with pytest.raises((ValueError, OSError), match="token must be printable") as error:
        connect(cluster, 1, token=cluster.token + "\n")("getAccount", 0).result()
    assert cluster.token not in str(error.value)


@pytest.fixture
def tls_cluster(data_directory: Path) -> Iterator[LocalCluster]:
    options = f"--shards 2 --accounts 8 --initial-balance {INITIAL_BALANCE} --tls"
    with run_cluster(data_directory, options, node_count=1) as cluster:
        yield cluster


@pytest.mark.parametrize("is_response", [False, True])
def test_a_corrupt_tls_record_is_resent(
    connect: Connect, tls_cluster: LocalCluster, is_response: bool
) -> None:
    faults: list[Fault] = ["corrupt"]
    with run_tcp_proxy(tls_cluster.endpoints[0]) as proxy:
        ca_file = str(tls_cluster.directory / "ca.pem")
        submit = connect(tls_cluster, endpoints=[proxy.url], ca_file=ca_file)
        get_balance(submit, 0)
        proxy.select_fault = lambda it: faults.pop() if faults and it == is_response else None
        assert submit("sendTransfer", create_transfer(0, 2, 7)).result()["status"] == "credited"
        assert (faults, get_balance(submit, 2)) == ([], INITIAL_BALANCE + 7)


@pytest.fixture
def without_collector() -> Iterator[None]:
    """The garbage collector would close a leaked socket."""
    gc.collect()
    gc.disable()
    yield
    gc.enable()


@pytest.mark.usefixtures("without_collector")
@pytest.mark.parametrize("endpoint_count", [1, 3])
def test_faults_and_a_close_give_true_results_and_leak_no_descriptor(
    connect: Connect, tls_cluster: LocalCluster, endpoint_count: int
) -> None:
    ca_file, generator = str(tls_cluster.directory / "ca.pem"), random.Random(endpoint_count)
    faults: list[Fault | None] = ["drop", "reset", "corrupt", "stall", *[None] * 60]
    transfers = [create_transfer(0, 2, 1) for _ in range(300)]
    with run_tcp_proxy(tls_cluster.endpoints[0]) as proxy:
        submit = connect(tls_cluster, endpoints=[proxy.url] * endpoint_count, ca_file=ca_file)
        descriptor_count = submit("countDescriptors").result()
        proxy.select_fault = lambda _: generator.choice(faults)
        calls = []
        for index, transfer in enumerate(transfers):
            is_single = index % 2 == 0
            calls.append(
                submit(*("sendTransfer", transfer) if is_single else ("sendTransfers", [transfer]))
            )
            # Its deadline cancels it at any stage of a request.
            submit("readStatementWithin", 0, generator.randrange(1, 30))
            time.sleep(0.01)
        calls[0].result()
        submit("close").result()
        statuses = []
        for call in calls:
            try:
                result = call.result()
                statuses.append((result[0] if isinstance(result, list) else result)["status"])
            except UnavailableError as error:
                statuses.append("unsent" if "closed" in str(error) else str(error))
        wait_until(lambda: not proxy.connections)
        wait_until(lambda: submit("countDescriptors").result() <= descriptor_count)

    submit = connect(tls_cluster, ca_file=ca_file)
    calls = [submit("cancelTransfer", 0, transfer["id"]) for transfer in transfers]
    outcomes = [call.result()["status"] for call in calls]
    assert set(zip(statuses, outcomes, strict=True)) <= {
        ("credited", "credited"),
        ("unknown", "credited"),
        ("unknown", "rejected"),
        ("unsent", "rejected"),
    }
    assert get_balance(submit, 2) == INITIAL_BALANCE + outcomes.count("credited")


def test_a_close_ends_open_calls_as_their_timeout_would(
    connect: Connect, cluster: LocalCluster
) -> None:
    paths, is_released = set(), threading.Event()

    def hold_response(path: str, forward: Callable[[], httpx.Response]) -> None:
        if path != "/readyz":
            forward()
            paths.add(path)
        is_released.wait(120)

    with run_proxy(cluster.endpoints[0], hold_response) as url:
        submit = connect(cluster, 3600, endpoints=[url])
        single = submit("sendTransfer", create_transfer(0, 4, 1), CREDITED)
        rows = submit("sendTransfers", [create_transfer(0, 4, 1) for _ in range(16_385)])
        mint = submit("mintMoney", {"id": str(create_transfer_id()), "to": 4, "amount": 1}, {})
        read = submit("getAccount", 0)
        wait_until(lambda: len(paths) == 4)
        submit("close").result()
        results = [single.result(60), *rows.result(60), mint.result(60)]
        assert [(it["status"], it["reason"]) for it in results] == [("unknown", "timeout")] * 16_387
        for call in read, submit("sendTransfer", create_transfer(0, 4, 1)):
            with pytest.raises(UnavailableError, match="closed"):
                call.result(60)
        is_released.set()


@pytest.mark.parametrize(
    ("status", "content"),
    [
        (200, b'{"results": []}'),
        (200, b"null"),
        (200, b'{"results": [{"id": "\xff"}]}'),
        (200, b'{"indexes": [7], "results": [{}]}\n'),
        (300, b""),
    ],
    ids=["no_result", "null", "invalid_text", "invalid_early_line", "redirect"],
)
def test_a_replaced_response_is_resent(
    connect: Connect, cluster: LocalCluster, status: int, content: bytes
) -> None:
    replacements = [httpx.Response(status, content=content)]

    def replace_response(_: str, forward: Callable[[], httpx.Response]) -> httpx.Response:
        response = forward()
        return replacements.pop() if replacements else response

    with run_proxy(cluster.endpoints[0], replace_response) as url:
        submit = connect(cluster, endpoints=[url])
        assert submit("sendTransfer", create_transfer(0, 4, 7)).result()["status"] == "credited"
        assert get_balance(submit, 4) == INITIAL_BALANCE + 7


@pytest.mark.parametrize("is_silent", [True, False], ids=["silent", "unready"])
def test_a_failed_node_behind_haproxy_is_left(
    connect: Connect, cluster: LocalCluster, is_silent: bool
) -> None:
    used_nodes, failed_nodes, is_released = [], set(), threading.Event()

    def serve_request(node: int, path: str, forward: Callable[[], httpx.Response]) -> Any:
        if node not in failed_nodes:
            used_nodes.extend([node] * (path != "/readyz"))
            return forward()
        if is_silent or path != "/readyz":
            is_released.wait(120)
        return httpx.Response(503)

    with ExitStack() as stack:
        proxies = [run_proxy(cluster.endpoints[it], partial(serve_request, it)) for it in range(3)]
        url = stack.enter_context(run_haproxy([stack.enter_context(it) for it in proxies]))
        stack.callback(is_released.set)
        submit = connect(cluster, SHORT_TIMEOUT_SECONDS, endpoints=[url])
        get_balance(submit, 0)
        failed_nodes.add(used_nodes[-1])
        assert submit("sendTransfer", create_transfer(0, 4, 7)).result()["status"] == "credited"
        assert get_balance(submit, 4) == INITIAL_BALANCE + 7


def test_a_connection_is_left_after_its_node_has_refused_to_serve(
    connect: Connect, cluster: LocalCluster
) -> None:
    # The proxy has a thread for each connection.
    threads = []

    def fail_first_connection(_: str, forward: Callable[[], httpx.Response]) -> httpx.Response:
        threads.append(threading.current_thread())
        return httpx.Response(503) if threads[-1] is threads[0] else forward()

    with run_proxy(cluster.endpoints[0], fail_first_connection) as url:
        assert get_balance(connect(cluster, endpoints=[url]), 0) == INITIAL_BALANCE


@pytest.mark.parametrize(
    ("answers", "expected_status"),
    [
        (["retry_later", "retry_later"], "retry_later"),
        (["retry_later", "paid"], "credited"),
        (["paid", "retry_later"], "credited"),
        (["refused", "paid"], "credited"),
        (["paid", "refused"], "credited"),
        (["lost", "retry_later"], "unknown"),
        (["retry_later", "lost"], "unknown"),
    ],
)
def test_the_answer_to_a_hedged_transfer_is_true_of_both_copies(
    connect: Connect, cluster: LocalCluster, answers: list[str], expected_status: str
) -> None:
    transfer, indexes, barrier = create_transfer(0, 4, 7), count(), threading.Barrier(2)

    def answer_copy(path: str, forward: Callable[[], httpx.Response]) -> httpx.Response | None:
        if path == "/readyz":
            return httpx.Response(200)
        if (index := next(indexes)) >= len(answers):
            return httpx.Response(401)
        barrier.wait(60)
        if answers[index] == "retry_later":
            result = {"id": transfer["id"], "status": "retry_later"}
            return httpx.Response(200, json={"results": [result]})
        if answers[index] == "refused":
            return httpx.Response(401)
        response = forward()
        return response if answers[index] == "paid" else None

    with run_proxy(cluster.endpoints[0], answer_copy) as url:
        result = connect(cluster, endpoints=[url])("sendTransfer", transfer).result()
        assert result["status"] == expected_status


@contextmanager
def run_silent_nodes(node_count: int) -> Iterator[tuple[list[str], list[int]]]:
    """Yield their URLs, and the node of each request or probe."""
    used_nodes, is_released = list[int](), threading.Event()

    def hold_request(node: int, _path: str, _forward: object) -> None:
        used_nodes.append(node)
        is_released.wait(120)

    with ExitStack() as stack:
        proxies = [
            run_proxy("http://unused", partial(hold_request, it)) for it in range(node_count)
        ]
        urls = [stack.enter_context(proxy) for proxy in proxies]
        stack.callback(is_released.set)
        yield urls, used_nodes


def test_a_silent_zone_is_probed_at_once(connect: Connect, cluster: LocalCluster) -> None:
    request_counts = []

    def count_requests(_: str, forward: Callable[[], httpx.Response]) -> httpx.Response:
        request_counts.append(max(Counter(used_nodes).values(), default=0))
        return forward()

    for _ in range(6):
        with (
            run_silent_nodes(8) as (urls, used_nodes),
            run_proxy(cluster.endpoints[0], count_requests) as url,
        ):
            request_counts.clear()
            assert get_balance(connect(cluster, endpoints=[*urls, url]), 0) == INITIAL_BALANCE
            # The first node has the read and a probe per check. A busy client may need two checks.
            assert request_counts[0] <= 3


def test_calls_with_short_deadlines_leave_a_silent_node(
    connect: Connect, cluster: LocalCluster
) -> None:
    connect(cluster)("sendTransfer", create_transfer(0, 4, 7)).result()
    with run_silent_nodes(2) as (urls, used_nodes):
        while not used_nodes:
            submit = connect(cluster, endpoints=[*urls, cluster.endpoints[0]])
            wait_until(lambda submit=submit: submit("readStatementWithin", 0, 400).result())  # type: ignore[misc]


def test_a_long_poll_that_fails_at_its_end_is_resent(
    connect: Connect, cluster: LocalCluster
) -> None:
    indexes = count()

    def lose_first_poll(path: str, forward: Callable[[], httpx.Response]) -> httpx.Response | None:
        response = forward()
        return None if "wait_ms" in path and next(indexes) == 0 else response

    with run_proxy(cluster.endpoints[0], lose_first_poll) as url:
        submit = connect(cluster, SHORT_TIMEOUT_SECONDS, endpoints=[url])
        assert submit("getStatement", 0, {"wait_ms": 11_500}).result()["lines"] == []


def test_a_period_that_has_not_ended_for_its_shard_is_refused(
    connect: Connect, cluster: LocalCluster
) -> None:
    def delay_clock(path: str, forward: Callable[[], httpx.Response]) -> httpx.Response:
        response = forward()
        is_page = "/statement" in path
        return (
            httpx.Response(200, json=response.json() | {"is_final": False}) if is_page else response
        )

    query = {"to": "2020-01-01T00:00:00Z"}
    assert connect(cluster)("iterateStatement", 0, query).result() == []
    with (
        run_proxy(cluster.endpoints[0], delay_clock) as url,
        pytest.raises(UnavailableError, match="check both clocks"),
    ):
        connect(cluster, endpoints=[url])("iterateStatement", 0, query).result()


def test_connections_that_are_no_longer_used_are_closed(
    connect: Connect, cluster: LocalCluster
) -> None:
    with run_tcp_proxy(cluster.endpoints[0]) as proxy:
        submit = connect(cluster, endpoints=[proxy.url])
        for call in [submit("getAccount", account) for account in range(50)]:
            call.result()
        wait_until(lambda: not proxy.connections)


@pytest.mark.parametrize("name", ["getAccount", "sendTransfers"])
def test_a_stopped_shard_holds_only_its_share_of_the_connections(
    connect: Connect, cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    stalled_paths, cluster_indexes, is_released = [], count(), threading.Event()

    def stall_request(path: str, forward: Callable[[], httpx.Response]) -> httpx.Response:
        if path == "/readyz":
            # Otherwise the stalled requests would be hedged.
            return httpx.Response(503)
        if path == "/v1/cluster" and next(cluster_indexes) == 0:
            # As the last replica of the stopped shard answers.
            return httpx.Response(503)
        if path.startswith(("/v1/accounts", "/v1/transfers")) and not is_released.is_set():
            stalled_paths.append(path)
            is_released.wait(120)
        return forward()

    monkeypatch.setattr("client_drivers.THREAD_COUNT", 400)
    with run_proxy(cluster.endpoints[0], stall_request) as url:
        submit = connect(cluster, endpoints=[url])
        # These accounts belong to shard 1.
        payers = [1 + 4 * (index % 25) for index in range(300)]
        stalled_calls = [
            submit(name, payer if name == "getAccount" else [create_transfer(payer, 0, 1)])
            for payer in payers
        ]
        wait_until(lambda: len(stalled_paths) >= 32)
        holds = [create_transfer(0, 4, 1) | {"expires_in_ms": 600_000}]
        assert submit("createHolds", holds).result()[0]["status"] == "held"
        stalled_count = len(stalled_paths)
        is_released.set()
        assert all(call.result() for call in stalled_calls)
        assert stalled_count < 100


def test_a_silent_nameserver_delays_only_the_first_connection(
    connect: Connect, cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("socket.getaddrinfo", get_delayed_addresses)
    host = f"{create_transfer_id()}.test"
    with run_tcp_proxy(cluster.endpoints[0]) as proxy:
        submit = connect(cluster, endpoints=[proxy.url.replace("127.0.0.1", host)])
        submit("delayLookups", host, 3000).result()
        assert get_balance(submit, 0) == INITIAL_BALANCE
        submit("delayLookups", host, 3_600_000).result()
        faults: list[Fault] = ["reset"]
        proxy.select_fault = lambda _: faults.pop() if faults else None
        assert submit("sendTransfer", create_transfer(0, 4, 7)).result()["status"] == "credited"
        assert not faults


def test_a_cancel_with_a_short_timeout_stays_on_the_node_that_searches(
    connect: Connect, cluster: LocalCluster
) -> None:
    used_nodes, is_released = set(), threading.Event()

    def search_slowly(node: int, path: str, _forward: object) -> httpx.Response:
        if path != "/readyz":
            used_nodes.add(node)
            is_released.wait(120)
        return httpx.Response(200 if path == "/readyz" and node in used_nodes else 503)

    with ExitStack() as stack:
        proxies = [run_proxy("http://unused", partial(search_slowly, it)) for it in range(3)]
        submit = connect(cluster, 2, endpoints=[stack.enter_context(it) for it in proxies])
        stack.callback(is_released.set)
        for _ in range(2):
            with pytest.raises(UnavailableError):
                submit("cancelTransfer", 0, str(create_transfer_id())).result()
        assert len(used_nodes) == 1
