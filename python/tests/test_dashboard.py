"""The dashboard in headless Chromium."""

import re
import shutil
import threading
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import httpx
import pytest
from dashboard_page import (
    assert_page_fits_320_pixels,
    assert_search,
    enter_token,
    open_dashboard,
    sign_in,
)
from local_cluster import LocalCluster, run_cluster, wait_until
from playwright.sync_api import Locator, Page, Route, expect

from bursa import Client, Transfer, create_transfer_id

GREEN = "rgb(61, 219, 176)"
SMALL_QUOTA_OPTIONS = "--shards 4 --accounts 100 --initial-balance 1000000000 --receipt-quota 64"


def get_green_texts(page: Page) -> list[str]:
    texts: list[str] = page.locator("body *").evaluate_all(
        "(elements, green) => elements"
        ".filter((element) => getComputedStyle(element).color === green)"
        ".map((element) => element.textContent)",
        GREEN,
    )
    return texts


def get_shard_cells(page: Page, shard: int) -> Locator:
    """The shard, its state, leader, debit and credit rates, quota, backlog, fee, payers, payees."""
    return page.locator(f"#shards tr:has(> td:first-child:text-is('{shard}')) > td")


def wait_for_polls(page: Page, count: int) -> list[dict[str, Any]]:
    statuses = []
    for _ in range(count):
        with page.expect_response("**/v1/status") as response:
            pass
        statuses.append(response.value.json())
    return statuses


def edit_statuses(page: Page, edit: Callable[[dict[str, Any]], object]) -> None:
    """Apply `edit` to each status, for states that take a bug or a disaster to reach."""

    def fulfill_route(route: Route) -> None:
        status = route.fetch().json()
        edit(status)
        route.fulfill(json=status)

    page.route("**/v1/status", fulfill_route)


@contextmanager
def run_flood(cluster: LocalCluster, get_max_fee: Callable[[int], int]) -> Iterator[list[int]]:
    """Send far more than the quota to shard 0, and yield the growing list of the fees paid."""
    fees: list[int] = []
    stop = threading.Event()

    def send_batches(payer: int) -> None:
        headers = {"Authorization": f"Bearer {cluster.token}"}
        with httpx.Client(headers=headers, timeout=30, trust_env=False) as session:
            while not stop.wait(0.05):
                common = {"from": payer, "to": 0, "amount": 1}
                transfers = [
                    {"id": str(create_transfer_id()), "max_fee": get_max_fee(index), **common}
                    for index in range(300)
                ]
                url = f"{cluster.endpoints[0]}/v1/transfers"
                results = session.post(url, json={"transfers": transfers}).json()["results"]
                fees.extend(int(result["fee"]) for result in results if "fee" in result)

    payers = [payer for payer in range(12) if payer % 4 > 0]
    with ThreadPoolExecutor(len(payers)) as executor:
        senders = [executor.submit(send_batches, payer) for payer in payers]
        try:
            yield fees
        finally:
            stop.set()
        for sender in senders:
            sender.result()


def test_shows_load_audit_and_failures(page: Page, cluster: LocalCluster, client: Client) -> None:
    urls: list[str] = []
    page.on("request", lambda request: urls.append(request.url))
    open_dashboard(page, cluster)
    assert cluster.token not in page.url
    expect(page.locator("#audit")).to_have_text("Balanced")
    expect(page.locator("#money tr").last).to_have_text("Supply1,000,000.00")
    assert "Balanced" in get_green_texts(page)

    def is_load_shown() -> bool:
        client.send_transfers([Transfer(0, 1, 1) for _ in range(10)], wait="credited")
        figures = page.locator("#credited, #latency").all_inner_texts()
        return all(re.search("[1-9]", figure) for figure in figures)

    wait_until(is_load_shown)
    assert_page_fits_320_pixels(page)

    cluster.kill_node(2)
    expect(page.get_by_role("status")).to_have_text("Node 2: down · Degraded")
    address = cluster.endpoints[2].removeprefix("http://")
    expect(page.get_by_text(f"Down: node 2 ({address})")).to_be_in_viewport()
    cluster.kill_node(1)
    expect(page.get_by_role("status")).to_contain_text("Payments are stopped · 2 nodes: down")
    expect(page.locator("#node-summary")).to_have_text("0 of 3 ready")
    assert page.locator("#audit, #in-flight").all_inner_texts() == ["Unknown", "Unknown"]
    assert get_green_texts(page) == []
    expect(get_shard_cells(page, 0).nth(1)).to_have_text("no leader")
    assert_page_fits_320_pixels(page)
    assert all(url.startswith(cluster.endpoints[0]) for url in urls)


def test_limited_tokens_are_told_why_they_get_no_status(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    sign_in(page, cluster.endpoints[0], client.create_token("minter", "mint"))
    expect(page.get_by_text("That token cannot read the status")).to_be_visible()
    page.get_by_label("Access token").fill(client.create_token("reader", "read"))
    page.keyboard.press("Enter")
    expect(page.get_by_role("status")).to_have_text("All shards serving")
    cluster.kill_node(1)
    cluster.kill_node(2)
    expect(page.get_by_role("status")).to_contain_text("Payments are stopped here")
    assert get_green_texts(page) == []
    expect(page.locator("#problems")).to_contain_text("enter a metrics or admin token")
    expect(page.locator("#problems")).to_contain_text("could not reach node 1 and node 2")
    expect(page.get_by_role("link")).to_have_count(0)


def test_title_of_a_hidden_tab_shows_only_real_problems(page: Page, cluster: LocalCluster) -> None:
    def set_hidden(is_hidden: bool) -> None:
        """Headless Chromium shows every tab."""
        page.evaluate(
            """(value) => {
                Object.defineProperty(document, "hidden", { value, configurable: true });
                document.dispatchEvent(new Event("visibilitychange"));
            }""",
            is_hidden,
        )

    open_dashboard(page, cluster)
    page.evaluate(
        """() => {
            window.titles = new Set();
            const observer = new MutationObserver(() => titles.add(document.title));
            observer.observe(document.querySelector("title"), { childList: true });
        }"""
    )
    set_hidden(True)
    page.wait_for_timeout(8000)
    set_hidden(False)
    wait_for_polls(page, 2)
    assert page.evaluate("[...titles]") == ["Bursa"]

    set_hidden(True)
    wait_for_polls(page, 1)
    cluster.kill_node(2)
    expect(page).to_have_title(re.compile("Node 2: down"))


def test_frozen_or_dead_node_shows_age_and_other_nodes(page: Page, cluster: LocalCluster) -> None:
    open_dashboard(page, cluster)
    cluster.pause_node(0)
    expect(page.get_by_role("status")).to_have_text("No update from this node")
    assert get_green_texts(page) == []
    expect(page.locator("#age")).to_have_text(re.compile(r"data is ([5-9]|\d\d) s old"))
    cluster.resume_node(0)
    expect(page.get_by_role("status")).to_have_text("All shards serving")

    cluster.kill_node(0)
    expect(page.get_by_role("status")).to_have_text("This node does not answer")
    assert get_green_texts(page) == []
    expect(page.get_by_role("link")).to_have_text(["node 1", "node 2"])
    page.get_by_role("link", name="node 1").click()
    expect(page).to_have_url(f"{cluster.endpoints[1]}/")
    expect(page.get_by_label("Access token")).to_be_visible()


def test_flood_without_bids_is_congestion(page: Page, data_directory: Path) -> None:
    with run_cluster(data_directory, SMALL_QUOTA_OPTIONS) as cluster:
        open_dashboard(page, cluster)
        with run_flood(cluster, lambda _: 0):
            expect(page.get_by_role("status")).to_have_text("Congested")
            expect(get_shard_cells(page, 0).nth(1)).to_have_text("congested")
            expect(get_shard_cells(page, 1).nth(1)).to_have_text("ok")
            expect(get_shard_cells(page, 0).nth(5)).to_have_text(re.compile(r"^(9\d|100)%$"))
            expect(get_shard_cells(page, 1).nth(5)).to_have_text("0%")
            # Senders wait for an auction at a block's seal, and none waits for a credit.
            expect(page.locator("#latency")).to_have_text(re.compile(r"^(\d{3} ms|[\d.]+ s)$"))
            expect(page.locator("#latency-note")).to_contain_text("until saved")

            cluster.kill_node(2)
            expect(page.get_by_role("status")).to_have_text("Node 2: down · Congested · Degraded")
            expect(get_shard_cells(page, 0).nth(1)).to_have_text("congested, degraded")
        expect(page.get_by_role("status")).to_have_text("Node 2: down · Degraded")


def test_flood_with_bids_shows_the_price_and_the_backlog(page: Page, data_directory: Path) -> None:
    with run_cluster(data_directory, SMALL_QUOTA_OPTIONS) as cluster:
        open_dashboard(page, cluster)
        with run_flood(cluster, lambda index: 700 + index) as fees:
            expect(get_shard_cells(page, 0).nth(7)).to_have_text(re.compile(r"^[7-9]\.\d\d$"))
            expect(get_shard_cells(page, 0).nth(6)).to_have_text(re.compile("^[1-9]"))
            shards = [status["shards"][0] for status in wait_for_polls(page, 5)]
        assert max(fees) >= 700
        for shard in shards:
            assert shard["congested"]
            assert shard["backlog_peak"] > 0
            assert int(shard["base_fee"]) < 700 <= int(shard["current_fee"]) < 1000


def test_latency_is_that_of_the_slower_stage(page: Page, cluster: LocalCluster) -> None:
    open_dashboard(page, cluster)
    fast, slow = {"p50": 3, "p99": 5}, {"p50": 600, "p99": 940}
    latencies: dict[str, object] = {}
    edit_statuses(page, lambda status: status.update(latencies))
    for save, credit, stage in [(slow, fast, "saved"), (fast, slow, "credited")]:
        latencies.update(save_latency_ms=save, credit_latency_ms=credit)
        expect(page.locator("#latency-note")).to_have_text(f"until {stage}; median 600 ms")
        expect(page.locator("#latency")).to_have_text("940 ms")


@pytest.mark.parametrize("node_count", [1, 3])
def test_replay_after_a_restart_is_not_throughput(
    page: Page, data_directory: Path, node_count: int
) -> None:
    options = "--shards 4 --accounts 8 --initial-balance 1000000"
    with run_cluster(data_directory, options, node_count) as cluster:
        with Client.from_config(cluster.config_path) as client:
            transfers = [Transfer(index % 8, (index + 1) % 8, 1) for index in range(100_000)]
            client.send_transfers(transfers, wait="credited")
        for node in range(node_count):
            cluster.kill_node(node)
        # Node 0 reports its state before it knows which entries are committed.
        cluster.start_node(0)
        wait_until(lambda: is_serving_http(cluster))
        sign_in(page, cluster.endpoints[0], cluster.token)
        statuses = wait_for_polls(page, 1)
        for node in range(1, node_count):
            cluster.start_node(node)
        while sum(all(shard["serving"] for shard in status["shards"]) for status in statuses) < 2:
            statuses += wait_for_polls(page, 1)
        assert {status["credited_per_second"] for status in statuses} <= {None, 0}
        expect(page.locator("#credited")).to_have_text("0")


def is_serving_http(cluster: LocalCluster) -> bool:
    try:
        return cluster.get_path("/healthz").is_success
    except httpx.TransportError:
        return False


def restart_with_full_disk(cluster: LocalCluster, node: int) -> None:
    cluster.kill_node(node)
    path = cluster.directory / f"node-{node}" / "node.toml"
    settings = path.read_text().split("[tuning]")[0]
    path.write_text(f"{settings}\n[tuning]\ndisk_reserve_mib = {2**24}\n")
    cluster.start_node(node)


@pytest.mark.parametrize("is_second_node_down", [False, True])
def test_majority_without_disk_space_stops_payments(
    page: Page, cluster: LocalCluster, is_second_node_down: bool
) -> None:
    def is_refusal_reported() -> bool:
        """Node 0 has space, and so takes over every leadership."""
        status = cluster.get_path("/v1/status").json()
        return status["health"] == "unavailable" and all(
            (shard["leader"], shard["health"], shard["disk_full"]) == (0, "refusing", True)
            for shard in status["shards"]
        )

    open_dashboard(page, cluster)
    restart_with_full_disk(cluster, 1)
    expect(page.get_by_role("status")).to_have_text("Node 1: disk full · Degraded")
    if is_second_node_down:
        cluster.kill_node(2)
    else:
        restart_with_full_disk(cluster, 2)
    wait_until(is_refusal_reported)
    expect(page.locator("#problems")).to_contain_text("Disk full: every shard.")
    expect(page.get_by_role("status")).to_contain_text("Payments are stopped ·")


def test_removed_node_gives_no_verdict_on_the_cluster(page: Page, data_directory: Path) -> None:
    with run_cluster(data_directory, "--shards 4", node_count=4) as cluster:
        sign_in(page, cluster.endpoints[3], cluster.token)
        expect(page.get_by_role("status")).to_have_text("All shards serving")
        for command in ["cluster drain-node 3", "cluster remove-node 3"]:
            result = cluster.run_command(command)
            assert result.returncode == 0, result.stderr
        expect(page.get_by_role("status")).to_have_text("This node was removed")
        assert get_green_texts(page) == []


def test_replaced_cluster_discards_the_page(page: Page, cluster: LocalCluster) -> None:
    """The token stays valid, as it does in a restored cluster."""
    open_dashboard(page, cluster)
    assert_search(page, "7", "Balance10,000.00")
    fields = {"cluster_id": str(uuid.uuid4())}
    description = cluster.get_path("/v1/cluster").json() | fields | {"currency_decimals": 0}
    page.route("**/v1/cluster", lambda route: route.fulfill(json=description))
    status = cluster.get_path("/v1/status").json() | fields
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    expect(page.get_by_text("Another cluster answers at this address now.")).to_be_visible()
    expect(page.locator("#results")).to_be_empty()
    enter_token(page, cluster.token)
    expect(page.locator("#cluster-summary")).to_contain_text("4 shards")
    assert_search(page, "7", "Balance1,000,000")


def test_full_disks_stop_payments(page: Page, cluster: LocalCluster) -> None:
    open_dashboard(page, cluster)
    for node in range(3):
        restart_with_full_disk(cluster, node)
    expect(page.get_by_role("status")).to_have_text("Payments are stopped · 3 nodes: disk full")
    expect(get_shard_cells(page, 0).nth(1)).to_have_text("disk full")
    expect(page.locator("#problems")).to_contain_text("Disk full: node 0")


def test_moved_replicas_name_their_command(page: Page, cluster: LocalCluster) -> None:
    open_dashboard(page, cluster)
    for node in range(3):
        cluster.power_off_node(node)
    for node in range(3):
        state = cluster.directory / f"node-{node}" / "state"
        shutil.copytree(state.rename(state.with_name("original")), state)
        cluster.start_node(node)
    expect(page.locator("#problems")).to_contain_text("Copied files: every shard.")
    expect(page.locator("#problems")).to_contain_text("bursa cluster resume-shard --all")
    assert cluster.run_command("cluster resume-shard --all").returncode == 0
    expect(page.get_by_role("status")).to_have_text("All shards serving")

    edit_statuses(page, lambda status: status["nodes"][1].update(retained_history_count=1))
    expect(page.locator("#problems")).to_contain_text("Retained histories: node 1.")


def test_halted_pair_and_audit_mismatch_are_critical(page: Page, cluster: LocalCluster) -> None:
    open_dashboard(page, cluster)
    expect(page.locator("#audit")).to_have_text("Balanced")

    def add_faults(status: dict[str, Any]) -> None:
        status["shards"][2]["halted_pair_count"] = 1
        status["audit"].update(ok=False, fees="70")

    edit_statuses(page, add_faults)
    expect(page.get_by_role("status")).to_have_text("Audit mismatch · Pair halted")
    expect(page.get_by_role("status")).to_have_class("badge critical")
    expect(page.locator("#audit")).to_have_text("Mismatch")
    expect(page.locator("#problems li")).to_contain_text(["by 0.70", "Pair halted: shard 2."])


@pytest.mark.parametrize(
    ("fields", "expected_problem"),
    [
        ({"health": "diverged", "leader": None, "serving": False}, "Diverged: shard 1."),
        ({"recovery_phase": "rewound"}, "Rewound: shard 1."),
    ],
)
def test_stopped_shard_is_named(
    page: Page, cluster: LocalCluster, fields: dict[str, object], expected_problem: str
) -> None:
    open_dashboard(page, cluster)
    edit_statuses(page, lambda status: status["shards"][1].update(fields))
    expect(page.get_by_role("status")).to_have_text("Payments are stopped on 1 of 4 shards")
    expect(page.locator("#problems")).to_contain_text(expected_problem)
    expect(page.locator("#audit")).to_have_text("Unknown")


def test_stalled_shard_stops_payments(page: Page, cluster: LocalCluster) -> None:
    open_dashboard(page, cluster)
    edit_statuses(page, lambda status: status["shards"][1].update(health="refusing"))
    expect(page.get_by_role("status")).to_have_text("Payments are stopped on 1 of 4 shards")
    expect(page.locator("#problems")).to_contain_text("Stalled: shard 1.")


@pytest.mark.parametrize(
    ("fields", "label", "severity"),
    [
        ({"serving": False}, "Leader starting", "warning"),
        ({"nodes_without_id_index": [2]}, "Id index incomplete", "warning"),
        ({"receipts_overdue": True}, "Receipts overdue", "warning"),
        ({"replica_mismatch": True}, "Replica mismatch", "critical"),
    ],
)
def test_impaired_shard_is_named(
    page: Page, cluster: LocalCluster, fields: dict[str, object], label: str, severity: str
) -> None:
    open_dashboard(page, cluster)
    edit_statuses(page, lambda status: status["shards"][1].update(fields))
    expect(page.get_by_role("status")).to_have_text(label)
    expect(page.get_by_role("status")).to_have_class(f"badge {severity}")
    expect(page.locator("#problems")).to_contain_text(f"{label}: shard 1.")
    expect(get_shard_cells(page, 1).nth(1)).to_have_text(label.lower())


def test_refusals_are_shown_unless_congestion_explains_them(
    page: Page, cluster: LocalCluster
) -> None:
    shard_fields: dict[str, object] = {}

    def add_refusals(status: dict[str, Any]) -> None:
        status["refused_per_second"] = 12
        status["shards"][0].update(shard_fields)

    open_dashboard(page, cluster)
    edit_statuses(page, add_refusals)
    expect(page.get_by_role("status")).to_have_text("Refusing transfers")
    expect(page.get_by_role("status")).to_have_class("badge warning")
    shard_fields["congested"] = True
    expect(page.get_by_role("status")).to_have_text("Congested")


def test_damage_and_archive_errors_are_named(page: Page, cluster: LocalCluster) -> None:
    def add_faults(status: dict[str, Any]) -> None:
        status["shards"][1]["health"] = "damaged"
        assert status["nodes"][2]["archive_error"] is None
        status["nodes"][2]["archive_error"] = "<b>timeout</b>"

    open_dashboard(page, cluster)
    edit_statuses(page, add_faults)
    expect(page.get_by_role("status")).to_have_text("Damaged files · Archive unavailable")
    problems = ["Damaged: shard 1.", "node 2. History stays on local disk. <b>timeout</b>"]
    expect(page.locator("#problems li")).to_contain_text(problems)


@pytest.mark.parametrize(
    ("zones", "label", "problem"),
    [
        (["east", "west"], "No redundancy", "survives no node's failure"),
        (["east", "east", "<west>"], "No zone redundancy", "Losing east stops 4 shards."),
    ],
)
def test_missing_redundancy_is_named(
    page: Page, data_directory: Path, zones: list[str], label: str, problem: str
) -> None:
    hosts = ",".join(f"127.0.0.1/{zone}" for zone in zones)
    with run_cluster(data_directory, f"--shards 4 --hosts {hosts}", len(zones)) as cluster:
        sign_in(page, cluster.endpoints[0], cluster.token)
        expect(page.get_by_role("status")).to_have_text(label)
        expect(page.locator("#problems")).to_contain_text(problem)


def test_down_node_of_a_large_cluster_is_named(page: Page, data_directory: Path) -> None:
    with run_cluster(data_directory, "--shards 8", node_count=10) as cluster:
        open_dashboard(page, cluster)
        cluster.kill_node(9)
        expect(page.get_by_text("Down: node 9")).to_be_in_viewport()
        expect(page.locator("#nodes b").first).to_have_text("node 9")
        page.get_by_label("Show all nodes").press("Space")
        expect(page.locator("#nodes .node")).to_have_count(10)


def test_refresh_keeps_the_selection_and_updates_the_tooltip(
    page: Page, cluster: LocalCluster
) -> None:
    open_dashboard(page, cluster)
    expect(page.locator("#audit")).to_have_text("Balanced")
    for selector, pattern in [("#money tr:last-child", "1,000,000.00"), ("#age", "^data .* old$")]:
        page.locator(selector).select_text()
        wait_for_polls(page, 2)
        assert re.search(pattern, page.evaluate("getSelection().toString()"))

    page.locator("#heat-map").hover(position={"x": 50, "y": 10})
    expect(page.locator("#tooltip")).to_have_text("Shard 0 → 0: 0 in flight")
    edit_statuses(page, lambda status: status["in_flight"].update(receipts=[[9] * 4] * 4))
    expect(page.locator("#tooltip")).to_have_text("Shard 0 → 0: 9 in flight")


def test_prompts_for_a_valid_token_and_signs_out(page: Page, cluster: LocalCluster) -> None:
    page.goto(cluster.endpoints[0])
    page.get_by_label("Access token").fill("wrong")
    page.keyboard.press("Enter")
    expect(page.get_by_text("That token is unknown or revoked.")).to_be_visible()
    page.get_by_label("Access token").fill(cluster.token)
    page.keyboard.press("Enter")
    expect(page.locator("#node-summary")).to_have_text("3 of 3 ready")

    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Access token")).to_be_visible()
    expect(page.locator("#node-summary")).to_be_empty()
    assert page.evaluate("sessionStorage.length") == 0


def test_renders_1024_shards(page: Page, data_directory: Path) -> None:
    with run_cluster(data_directory, "--shards 1024 --block-interval-ms 1000") as cluster:
        open_dashboard(page, cluster)
        expect(page.locator("#cluster-summary")).to_contain_text("1,024 shards")
        page.locator("#heat-map").hover(position={"x": 50, "y": 10})
        expect(page.locator("#tooltip")).to_have_text(re.compile("Shard 0.15 → 0.15: 0 in flight"))
        page.get_by_label("Show all shards").check()
        expect(page.locator("#shards tr")).to_have_count(1024)
