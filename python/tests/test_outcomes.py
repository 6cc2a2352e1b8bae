"""What the client reports and sends after failed attempts, against scripted nodes."""

import math
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from itertools import count

import httpx
import pytest
from local_cluster import wait_until

from bursa import ApiError, Client, Transfer, UnavailableError, create_transfer_id

Handler = Callable[[httpx.Request], httpx.Response]
CreateClient = Callable[[Handler], Client]

ID = create_transfer_id()
ACCOUNT = {"id": 1, "balance": "0", "frozen": True, "external_id": None, "height": 3}
AUDIT = dict.fromkeys(["supply", "balances", "fees", "in_flight", "recovery_adjustment"], "0")


def create_problem(status: int, field: str | None = None) -> httpx.Response:
    return httpx.Response(status, json={"detail": "refused", "field": field})


def create_results(*statuses: str) -> httpx.Response:
    results = [{"id": str(ID), "status": status, "replayed": False} for status in statuses]
    return httpx.Response(200, json={"results": results})


def script_responses(*responses: httpx.Response) -> Handler:
    remaining = iter(responses)
    return lambda _: next(remaining)


@pytest.fixture
def create_client() -> Iterator[CreateClient]:
    with ExitStack() as stack:

        def create_mocked_client(handler: Handler) -> Client:
            client = Client(["http://a.invalid", "http://b.invalid"], "token")
            client._transport._create_connection = lambda: httpx.MockTransport(handler)
            return stack.enter_context(client)

        yield create_mocked_client


def test_a_refusal_keeps_what_earlier_attempts_have_shown(create_client: CreateClient) -> None:
    transfers = [Transfer(1, 2, 5), Transfer(1, 2, 6)]
    for first, expected in [
        (create_results("saved", "unknown"), ["saved", "unknown"]),
        (create_problem(503), ["unknown", "unknown"]),
    ]:
        client = create_client(script_responses(first, create_problem(401)))
        assert [result.status for result in client.send_transfers(transfers)] == expected
    with pytest.raises(ApiError):
        create_client(script_responses(create_problem(401))).send_transfers(transfers)


def test_a_refused_batch_keeps_the_results_of_earlier_ones(create_client: CreateClient) -> None:
    first = create_results(*["saved"] * 16_384)
    client = create_client(script_responses(first, create_problem(401)))
    results = client.send_transfers(Transfer(1, 2, 5) for _ in range(40_000))
    assert [result.status for result in results] == ["saved"] * 16_384 + ["unknown"] * 23_616


def test_only_a_write_hides_a_refusal_that_follows_an_attempt(create_client: CreateClient) -> None:
    responses = create_problem(503), create_problem(404, "id")
    with pytest.raises(UnavailableError, match="may have taken effect"):
        create_client(script_responses(*responses)).cancel_transfer(1, ID)
    assert create_client(script_responses(*responses)).get_account(1) is None


def test_a_cancel_of_an_unsettled_transfer_of_the_client_is_sent_as_payer(
    create_client: CreateClient,
) -> None:
    flags = []

    def handle_request(request: httpx.Request) -> httpx.Response:
        if request.url.path == "/v1/transfers":
            return create_results("retry_later")
        if request.url.path.endswith("/cancel"):
            flags.append(request.url.params.get("as_payer"))
        return httpx.Response(200, json={"id": str(ID), "status": "retry_later"})

    client = create_client(handle_request)
    client.cancel_transfer(1, ID)
    client.send_transfer(Transfer(1, 2, 5, id=ID))
    client.mint_money(ID, 2, 5)
    client.cancel_transfer(1, ID)
    client.cancel_transfer("issuer", ID)
    client.cancel_transfer(2, ID)
    assert flags == [None, "true", "true", None]


def test_a_node_that_answers_unknown_is_left(create_client: CreateClient) -> None:
    hosts = []

    def handle_request(request: httpx.Request) -> httpx.Response:
        hosts.append(request.url.host)
        return create_results("unknown" if len(hosts) == 1 else "saved")

    assert create_client(handle_request).send_transfer(Transfer(1, 2, 5)).status == "saved"
    assert sorted(hosts) == ["a.invalid", "b.invalid"]


@pytest.mark.parametrize(
    ("parameter", "call"),
    [
        ("freeze_version", lambda client: client.freeze_account(1)),
        ("freeze_version", lambda client: client.unfreeze_account(1)),
        ("freeze_version", lambda client: client.close_account(1, 2)),
        ("map_version", lambda client: client.create_token("shop", "read")),
        ("map_version", lambda client: client.revoke_token("shop")),
    ],
)
def test_a_write_without_an_id_names_a_version_and_keeps_it_once_in_doubt(
    create_client: CreateClient, parameter: str, call: Callable[[Client], object]
) -> None:
    versions, sent_versions = count(7), []
    conflict = create_problem(409, parameter)
    handle_write = script_responses(conflict, create_problem(503), conflict)

    def handle_request(request: httpx.Request) -> httpx.Response:
        if request.method == "GET":
            return httpx.Response(200, json={**ACCOUNT, "tokens": [], parameter: next(versions)})
        sent_versions.append(request.url.params.get(parameter))
        return handle_write(request)

    with pytest.raises(UnavailableError):
        call(create_client(handle_request))
    assert sent_versions == (["7", "8", "8"] if parameter == "freeze_version" else ["7", "8"])


def test_the_statement_of_an_account_that_is_being_paid_ends(create_client: CreateClient) -> None:
    heights = iter(range(100))

    def handle_request(request: httpx.Request) -> httpx.Response:
        if not request.url.path.endswith("/statement"):
            return httpx.Response(200, json=ACCOUNT)
        height = next(heights)
        line = {"index": height, "height": height, "unix_ms": 0, "id": str(ID), "kind": "credit"}
        line |= {"from": 2, "to": 1, "amount": "1", "fee": "0", "balance": "1"}
        page = {"opening_balance": "0", "closing_balance": "1", "next_cursor": "next"}
        return httpx.Response(200, json={**page, "lines": [line]})

    lines = create_client(handle_request).iterate_statement(1)
    assert [line.height for line in lines] == [0, 1, 2, 3]


def create_feed_page(start: int, end: int, *unavailable_shards: int) -> httpx.Response:
    event = {"shard": 0, "kind": "debit", "height": 1, "unix_ms": 1, "id": str(ID), "sequence": 1}
    event |= {"from": 1, "to": 2, "amount": "5", "fee": "0"}
    events = [{**event, "index": index, "event_id": str(index)} for index in range(start, end)]
    page = {"events": events, "next_cursor": str(end), "unavailable_shards": unavailable_shards}
    return httpx.Response(200, json=page)


class MockFeed:
    """Commits one event during each long poll, and fails the first long poll."""

    event_count = 0

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        cursor = request.url.params["cursor"]
        start = self.event_count if cursor == "latest" else int(cursor)
        if request.url.params["wait_ms"] != "0":
            self.event_count += 1
            if self.event_count == 1:
                return create_problem(503)
        return create_feed_page(start, self.event_count)


def test_a_failed_long_poll_from_latest_skips_no_event(create_client: CreateClient) -> None:
    page = create_client(MockFeed().handle_request).get_feed(cursor="latest", wait_seconds=3600)
    assert [event.index for event in page.events] == [0, 1]


def test_follow_feed_resolves_latest_before_it_returns(create_client: CreateClient) -> None:
    feed = MockFeed()
    pages = create_client(feed.handle_request).follow_feed(cursor="latest")
    feed.event_count += 1
    assert [event.index for event in next(pages).events] == [0, 1]


def test_follow_feed_yields_the_page_that_resolves_latest(create_client: CreateClient) -> None:
    client = create_client(script_responses(create_feed_page(0, 1), create_feed_page(1, 2)))
    pages = client.follow_feed(cursor="latest")
    assert [next(pages).next_cursor, next(pages).next_cursor] == ["1", "2"]


def test_the_feed_fails_over_from_a_node_with_unavailable_shards(
    create_client: CreateClient,
) -> None:
    hosts = []

    def handle_request(request: httpx.Request) -> httpx.Response:
        hosts.append(request.url.host)
        return create_feed_page(0, 0, 0) if len(hosts) == 1 else create_feed_page(0, 1)

    next(create_client(handle_request).follow_feed())
    assert hosts[0] != hosts[1] == hosts[2]


def test_the_feed_stays_on_its_node_while_the_other_is_silent(create_client: CreateClient) -> None:
    hosts = []

    def handle_request(request: httpx.Request) -> httpx.Response:
        hosts.append(request.url.host)
        if request.url.host == hosts[0]:
            return create_feed_page(0, 1, 0)
        assert request.extensions["timeout"]["read"] <= 1
        raise httpx.ReadTimeout("silent")

    pages = create_client(handle_request).follow_feed()
    assert [len(next(pages).events) for _ in range(3)] == [1, 1, 1]


class SlowFeed:
    """Responds after each of `latencies` in virtual seconds, and then repeats the last."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch, *latencies: float) -> None:
        self.latencies = list(latencies)
        self.elapsed_seconds = 0.0
        monkeypatch.setattr("bursa._transport.time", self)
        monkeypatch.setattr("bursa._transport.asyncio", self)
        monkeypatch.setattr("bursa._nodes.time", self)
        monkeypatch.setattr("bursa._calls.base.time", self)

    def monotonic(self) -> float:
        return self.elapsed_seconds

    async def sleep(self, seconds: float) -> None:
        self.elapsed_seconds += seconds

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        latency = self.latencies.pop(0) if len(self.latencies) > 1 else self.latencies[0]
        timeout = request.extensions["timeout"]["read"]
        self.elapsed_seconds += min(latency, timeout)
        if latency > timeout:
            raise httpx.ReadTimeout("silent")
        return create_feed_page(0, 1)


@pytest.mark.parametrize("latency", [13, 21, 29])
def test_follow_feed_waits_for_slow_shards(
    create_client: CreateClient, monkeypatch: pytest.MonkeyPatch, latency: float
) -> None:
    feed = SlowFeed(monkeypatch, latency)
    assert next(create_client(feed.handle_request).follow_feed()).events


def test_a_long_timeout_applies_to_a_feed_request_without_a_wait(
    create_client: CreateClient, monkeypatch: pytest.MonkeyPatch
) -> None:
    client = create_client(SlowFeed(monkeypatch, 30).handle_request)
    client._transport._timeout = 60
    assert client.get_feed().events


@pytest.mark.parametrize("silent_count", [1, 2])
def test_the_feed_leaves_a_silent_node_after_twelve_seconds(
    create_client: CreateClient, monkeypatch: pytest.MonkeyPatch, silent_count: int
) -> None:
    feed = SlowFeed(monkeypatch, *[math.inf] * silent_count, 5)
    assert next(create_client(feed.handle_request).follow_feed()).events
    assert round(feed.elapsed_seconds) == 12 * silent_count + 5


@pytest.mark.parametrize(("wait_seconds", "expected_seconds"), [(0, 30), (5, 35), (math.inf, 54)])
def test_the_feed_times_out_if_every_node_is_silent(
    create_client: CreateClient,
    monkeypatch: pytest.MonkeyPatch,
    wait_seconds: float,
    expected_seconds: int,
) -> None:
    feed = SlowFeed(monkeypatch, math.inf)
    with pytest.raises(UnavailableError):
        create_client(feed.handle_request).get_feed(wait_seconds=wait_seconds)
    assert round(feed.elapsed_seconds) == expected_seconds


def test_the_feed_waits_for_slow_shards_with_an_infinite_timeout(
    create_client: CreateClient, monkeypatch: pytest.MonkeyPatch
) -> None:
    feed = SlowFeed(monkeypatch, 13, 13, 13, 0)
    client = create_client(feed.handle_request)
    client._transport._timeout = math.inf
    assert client.get_feed().events
    assert round(feed.elapsed_seconds) == 12 + 12 + 13


@pytest.mark.parametrize(("silent_count", "audit_seconds"), [(0, 13), (0, 29), (1, 17), (2, 5)])
def test_a_slow_audit_completes_at_the_first_node_that_responds(
    create_client: CreateClient,
    monkeypatch: pytest.MonkeyPatch,
    silent_count: int,
    audit_seconds: int,
) -> None:
    clock = SlowFeed(monkeypatch)
    request_indexes = count()

    def handle_request(request: httpx.Request) -> httpx.Response:
        latency = audit_seconds if request.url.path == "/v1/audit" else 0
        clock.latencies = [math.inf if next(request_indexes) < silent_count else latency]
        clock.handle_request(request)
        return httpx.Response(200, json={**AUDIT, "ok": True})

    assert create_client(handle_request).run_audit().ok
    assert round(clock.elapsed_seconds) == 12 * silent_count + audit_seconds


def test_a_cancel_stays_on_the_node_that_has_its_search_checkpoint(
    create_client: CreateClient,
) -> None:
    hosts = []
    result = httpx.Response(200, json={"id": str(ID), "status": "rejected", "replayed": True})
    handle_cancel = script_responses(
        create_problem(503), *[create_problem(503, "as_payer")] * 2, result
    )

    def handle_request(request: httpx.Request) -> httpx.Response:
        hosts.append(request.url.host)
        return handle_cancel(request)

    assert create_client(handle_request).cancel_transfer(1, ID).status == "rejected"
    assert hosts[0] != hosts[1] == hosts[2] == hosts[3]


@pytest.mark.parametrize(
    ("timeout", "latencies", "expected_host_count"),
    [
        (30, [10], 1),
        (15, [10], 1),
        (30, [9, math.inf], 2),
        (5, [math.inf], 2),
        (5, [10], 1),
    ],
)
def test_the_call_after_a_timed_out_cancel_leaves_only_a_silent_node(
    create_client: CreateClient,
    monkeypatch: pytest.MonkeyPatch,
    timeout: float,
    latencies: list[float],
    expected_host_count: int,
) -> None:
    clock = SlowFeed(monkeypatch, *latencies)
    hosts: list[str] = []

    def handle_request(request: httpx.Request) -> httpx.Response:
        if request.url.path == "/readyz":
            if request.url.host == hosts[0] and latencies[-1] == math.inf:
                raise httpx.ReadTimeout("silent")
            return httpx.Response(200)
        hosts.append(request.url.host)
        clock.handle_request(request)
        return create_problem(503, "as_payer")

    client = create_client(handle_request)
    client._transport._timeout = timeout
    for _ in range(2):
        with pytest.raises(UnavailableError, match="ReadTimeout"):
            client.cancel_transfer(1, ID)
        # The check of the node's readiness outlives the call.
        wait_until(lambda: not any(client._transport.runner._tasks.values()))
    assert len(set(hosts)) == expected_host_count


def test_a_mistyped_row_of_a_later_batch_raises_before_any_request(
    create_client: CreateClient,
) -> None:
    paths = []

    def handle_request(request: httpx.Request) -> httpx.Response:
        paths.append(request.url.path)
        return create_results(*["saved"] * 16_384)

    with pytest.raises(AttributeError):
        create_client(handle_request).send_transfers([*[Transfer(1, 2, 5)] * 16_384, {}])  # type: ignore[list-item]
    assert paths == []
