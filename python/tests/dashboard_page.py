"""Helpers of the dashboard's tests."""

import os
import shutil

from local_cluster import LocalCluster
from playwright.sync_api import Page, expect


def find_chromium() -> str:
    executable = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert executable, "install Chromium, or set CHROMIUM to its path"
    return executable


def enter_token(page: Page, token: str) -> None:
    page.get_by_label("Access token").fill(token)
    page.keyboard.press("Enter")


def sign_in(page: Page, endpoint: str, token: str) -> None:
    page.goto(endpoint)
    enter_token(page, token)


def open_dashboard(page: Page, cluster: LocalCluster) -> None:
    sign_in(page, cluster.endpoints[0], cluster.token)
    expect(page.get_by_role("status")).to_have_text("All shards serving")


def assert_search(page: Page, text: str, *expected_texts: str) -> None:
    page.get_by_role("searchbox").fill(text)
    page.keyboard.press("Enter")
    for expected_text in expected_texts:
        expect(page.locator("#results")).to_contain_text(expected_text)


def assert_page_fits_320_pixels(page: Page) -> None:
    page.set_viewport_size({"width": 320, "height": 640})
    assert page.evaluate("document.documentElement.scrollWidth") <= 320
    overflowing_count = page.locator(".panel").evaluate_all(
        "(panels) => panels.filter((panel) => panel.scrollWidth > panel.clientWidth).length"
    )
    assert overflowing_count == 0
