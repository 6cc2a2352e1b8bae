"""Who causes the load, as the dashboard, the API and `bursa top` show it."""

import fcntl
import os
import pty
import re
import struct
import subprocess
import termios
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pyte
import pytest
from dashboard_page import assert_page_fits_320_pixels, assert_search, open_dashboard, sign_in
from local_cluster import LocalCluster, get_binary, wait_until
from playwright.sync_api import Page, expect

from bursa import Client, Hold, Transfer

HOT_PAYER, HOT_PAYEE = 41, 82


@pytest.fixture
def hot_load(client: Client) -> Iterator[None]:
    """One account pays, and another receives, about half of its shard's transfers."""
    stop = threading.Event()

    def send_transfers() -> None:
        while not stop.wait(0.05):
            ends = [(HOT_PAYER, it) for it in range(0, 100, 4)]
            ends += [(it, HOT_PAYEE) for it in range(0, 100, 4)]
            ends += [(it, (it + 1) % 100) for it in range(100)]
            client.send_transfers(Transfer(payer, payee, 1) for payer, payee in ends)

    with ThreadPoolExecutor() as executor:
        sender = executor.submit(send_transfers)
        yield
        stop.set()
        sender.result()


@pytest.mark.usefixtures("hot_load")
def test_the_dashboard_names_the_hot_accounts(page: Page, cluster: LocalCluster) -> None:
    open_dashboard(page, cluster)
    for label, account in [("Heaviest payers", HOT_PAYER), ("Heaviest payees", HOT_PAYEE)]:
        entries = page.locator(f"td[data-label='{label}'] .dominant")
        expect(entries).to_have_text([re.compile(rf"^{account} \([3-6]\d%\)$")])
        expect(entries).to_be_in_viewport()
    expect(page.locator("#debited")).to_have_text(re.compile("^[1-9]"))
    expect(page.locator(".node").first).to_contain_text(re.compile(r"\d% of \d+ cores?"))
    # The same account can be among the heaviest payers too.
    payees = page.locator("td[data-label='Heaviest payees']")
    payees.get_by_role("button", name=str(HOT_PAYEE), exact=True).click()
    expect(page.locator("#results h2")).to_contain_text(f"Account {HOT_PAYEE}")
    assert_page_fits_320_pixels(page)


@pytest.mark.usefixtures("hot_load")
def test_a_metrics_token_sees_no_account(page: Page, cluster: LocalCluster, client: Client) -> None:
    sign_in(page, cluster.endpoints[0], client.create_token("prometheus", "metrics"))
    expect(page.locator("#shard-note")).to_have_text("the heaviest accounts need a read token")
    expect(page.locator("#debited")).to_have_text(re.compile("^[1-9]"))
    expect(page.locator(".hot-account")).to_have_count(0)


@pytest.mark.usefixtures("hot_load")
@pytest.mark.parametrize("width", [80, 150])
def test_top_names_the_hot_accounts(cluster: LocalCluster, width: int) -> None:
    screen, (terminal, child_terminal) = pyte.Screen(width, 30), pty.openpty()
    stream = pyte.ByteStream(screen)
    fcntl.ioctl(child_terminal, termios.TIOCSWINSZ, struct.pack("4H", 30, width, 0, 0))
    os.set_blocking(terminal, False)
    patterns = [
        rf" {HOT_PAYER} +1 +[\d,]+ +{HOT_PAYEE} +2 ",
        r"\d% of \d",
        "CREDIT/S +QUOTA",
        "FEE",
    ]
    patterns += [rf" {HOT_PAYER} +[3-6]\d%"] if width > 80 else []

    def is_everything_shown() -> bool:
        with suppress(BlockingIOError):
            stream.feed(os.read(terminal, 1 << 20))
        return all(re.search(pattern, "\n".join(screen.display)) for pattern in patterns)

    command = [get_binary(), "top", "--config", str(cluster.config_path)]
    with subprocess.Popen(
        command, stdin=child_terminal, stdout=child_terminal, start_new_session=True
    ) as top:
        try:
            wait_until(is_everything_shown)
        finally:
            top.kill()
            os.close(terminal)
            os.close(child_terminal)
            print("\n".join(screen.display))


def test_an_account_lists_its_holds(page: Page, cluster: LocalCluster, client: Client) -> None:
    holds = [Hold(1, 2, 100 + index, 600_000) for index in range(22)]
    client.create_holds(holds)
    client.void_hold(1, holds[0].id)
    open_dashboard(page, cluster)
    assert_search(page, "1", "The first 20 open holds.")
    page.get_by_role("button", name="Show more holds").click()
    expect(page.locator(".holds tbody tr")).to_have_count(21)
    expect(page.get_by_role("button", name="Show more holds")).to_be_hidden()
    assert_page_fits_320_pixels(page)
    page.get_by_role("button", name=str(holds[21].id)).click()
    expect(page.locator("#results")).to_contain_text("1.21")
    expect(page.locator("#results")).to_contain_text("Held, and not yet captured")


def test_charts_are_read_without_a_mouse(page: Page, cluster: LocalCluster) -> None:
    status = cluster.get_path("/v1/status").json() | {"credited_per_second": -0.0}
    for shard, backlog in zip(status["shards"], [0, 7, 3, 0], strict=True):
        shard["backlog_peak"] = backlog
    status["in_flight"]["receipts"][2][1] = 9
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    sign_in(page, cluster.endpoints[0], cluster.token)
    expect(page.locator("#credited")).to_have_text("0")
    expect(page.locator("#throughput-legend")).to_contain_text("credited 0")
    expect(page.locator("#backlog-bars-peak")).to_have_text("Shard 1: 7")
    expect(page.locator("#heat-map-peak")).to_have_text("Shard 2 → 1: 9 in flight")

    page.locator("#delay-bars").focus()
    for key, expected in [("Tab", "Shard 1: 7"), ("ArrowRight", "Shard 2: 3")]:
        page.keyboard.press(key)
        expect(page.locator("#tooltip")).to_have_text(expected)
    page.locator("#heat-map").focus()
    page.keyboard.press("ArrowUp")
    expect(page.locator("#tooltip")).to_have_text("Shard 1 → 1: 0 in flight")
    page.keyboard.press("Escape")
    expect(page.locator("#tooltip")).to_be_hidden()


@pytest.mark.parametrize("width", [320, 768, 1001, 1101, 1440])
def test_no_word_of_the_shard_table_breaks(page: Page, cluster: LocalCluster, width: int) -> None:
    status = cluster.get_path("/v1/status").json()
    for shard in status["shards"]:
        shard.update(congested=True, shedding=True, health="degraded", backlog_peak=1_234_567)
        shard.update(credited_per_second=1_234_567, current_fee="123456789")
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    page.set_viewport_size({"width": width, "height": 800})
    sign_in(page, cluster.endpoints[0], cluster.token)
    expect(page.locator("#shards")).to_contain_text("congested")
    broken_words = page.locator(".shard-list table").evaluate(
        r"""(table) => {
            const [words, walker] = [[], document.createTreeWalker(table, NodeFilter.SHOW_TEXT)];
            while (walker.nextNode()) {
                for (const { 0: word, index } of walker.currentNode.data.matchAll(/\S+/g)) {
                    const range = document.createRange();
                    range.setStart(walker.currentNode, index);
                    range.setEnd(walker.currentNode, index + word.length);
                    const boxes = [...range.getClientRects()];
                    if (boxes.length > 1 || boxes[0]?.right > innerWidth) words.push(word);
                }
            }
            return words;
        }"""
    )
    assert broken_words == []
