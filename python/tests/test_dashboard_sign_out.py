"""Neither a token nor what it read outlives its session, on the page or in the browser's files."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from dashboard_page import assert_search, enter_token, find_chromium, open_dashboard, sign_in
from local_cluster import LocalCluster
from playwright.sync_api import Page, Route, expect, sync_playwright

from bursa import Client, Transfer

EXTERNAL_ID = "confidential-payee"
REFERENCE = "confidential-reference"


@pytest.fixture
def payee(client: Client) -> int:
    account = client.create_accounts([EXTERNAL_ID])[0].id
    client.send_transfer(Transfer(1, account, 4321, reference=REFERENCE), wait="credited")
    return account


@contextmanager
def open_profile(directory: Path) -> Iterator[Page]:
    """Chromium has written all its files when the block ends."""
    with (
        sync_playwright() as playwright,
        playwright.chromium.launch_persistent_context(
            directory, executable_path=find_chromium()
        ) as context,
    ):
        yield context.pages[0]


def find_files_containing(directory: Path, text: str) -> list[str]:
    """Chromium stores strings in either encoding."""
    patterns = [text.encode(), text.encode("utf-16-le")]
    contents = ((path, path.read_bytes()) for path in directory.rglob("*") if path.is_file())
    return [
        str(path.relative_to(directory))
        for path, content in contents
        if any(pattern in content for pattern in patterns)
    ]


def assert_page_is_signed_out(page: Page) -> None:
    expect(page.get_by_label("Access token")).to_be_visible()
    expect(page.locator("#results")).to_be_empty()
    expect(page.locator("#query")).to_have_value("")
    expect(page.locator("#money")).to_be_empty()


@pytest.mark.usefixtures("payee")
def test_revocation_discards_what_the_token_read(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    sign_in(page, cluster.endpoints[0], client.create_token("reader", "read"))
    expect(page.locator("#audit")).to_have_text("Balanced")
    assert_search(page, EXTERNAL_ID, "Balance43.21", REFERENCE)
    assert_search(page, "1", "-43.21")
    client.revoke_token("reader")
    expect(page.get_by_text("That token is unknown or revoked.")).to_be_visible()
    assert_page_is_signed_out(page)

    enter_token(page, client.create_token("monitor", "metrics"))
    expect(page.get_by_role("status")).to_have_text("All shards serving")
    page.go_back()
    expect(page.locator("#results")).to_be_empty()
    expect(page.locator("#query")).to_have_value("")


@pytest.mark.usefixtures("payee")
def test_a_silent_node_does_not_keep_the_results_of_a_revoked_token(
    page: Page, cluster: LocalCluster, client: Client
) -> None:
    held_routes: list[Route] = []
    sign_in(page, cluster.endpoints[0], client.create_token("reader", "read"))
    expect(page.locator("#audit")).to_have_text("Balanced")
    assert_search(page, EXTERNAL_ID, "Balance43.21", REFERENCE)
    assert_search(page, "1", "-43.21")
    page.route("**/v1/**", lambda route: held_routes.append(route))
    client.revoke_token("reader")
    expect(page.locator("#results")).to_contain_text("The results were discarded")
    page.go_back()
    expect(page.locator("#results")).to_have_text("")
    expect(page.locator("#query")).to_have_value("")


@pytest.mark.usefixtures("payee")
def test_back_shows_nothing_after_sign_out(page: Page, cluster: LocalCluster) -> None:
    open_dashboard(page, cluster)
    assert_search(page, EXTERNAL_ID, REFERENCE)
    assert_search(page, "1", "-43.21")
    page.get_by_role("button", name="Sign out").click()
    assert_page_is_signed_out(page)
    page.go_back()
    assert_page_is_signed_out(page)
    assert EXTERNAL_ID not in page.evaluate("JSON.stringify(history.state)")


@pytest.mark.usefixtures("payee")
def test_sign_out_clears_the_page_while_the_node_is_silent(
    page: Page, cluster: LocalCluster
) -> None:
    held_routes: list[Route] = []
    open_dashboard(page, cluster)
    assert_search(page, EXTERNAL_ID, REFERENCE)
    page.route(f"{cluster.endpoints[0]}/", lambda route: held_routes.append(route))
    text = page.evaluate(
        "() => { document.getElementById('sign-out').click(); return document.body.textContent; }"
    )
    assert text == ""


@pytest.mark.parametrize("signs_out", [True, False])
def test_profile_keeps_no_token_and_no_data(
    cluster: LocalCluster, payee: int, data_directory: Path, signs_out: bool
) -> None:
    profile = data_directory.with_name("profile")
    with open_profile(profile) as page:
        open_dashboard(page, cluster)
        assert_search(page, EXTERNAL_ID, f"Account {payee}", REFERENCE)
        assert_search(page, "1", "-43.21")
        if signs_out:
            page.get_by_role("button", name="Sign out").click()
            assert_page_is_signed_out(page)
    assert "Default/History" in find_files_containing(profile, cluster.endpoints[0])
    secrets = [cluster.token, EXTERNAL_ID, REFERENCE]
    files = {secret: find_files_containing(profile, secret) for secret in secrets}
    assert files == {secret: [] for secret in secrets}


def test_token_in_a_link_is_not_used(page: Page, cluster: LocalCluster) -> None:
    """A browser records the link in its history before any script runs."""
    urls: list[str] = []
    page.on("request", lambda request: urls.append(request.url))
    page.goto(f"{cluster.endpoints[0]}/#token={cluster.token}")
    expect(page.locator("#login-note")).to_contain_text("Revoke that token")
    assert cluster.token not in page.url
    assert [url for url in urls if "/v1/" in url] == []


@pytest.mark.parametrize(
    "path", ["/v1/accounts/1", "/v1/accounts/1/statement.csv", "/v1/tokens", "/metrics"]
)
def test_responses_forbid_caching(cluster: LocalCluster, path: str) -> None:
    assert cluster.get_path(path).headers.get("Cache-Control") == "no-store"
