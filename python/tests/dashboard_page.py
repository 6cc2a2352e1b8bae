"""Helpers of the dashboard's tests."""

from local_cluster import LocalCluster
from playwright.sync_api import Page, expect


def open_dashboard(page: Page, cluster: LocalCluster) -> None:
    page.goto(f"{cluster.endpoints[0]}/#token={cluster.token}")
    expect(page.get_by_role("status")).to_have_text("All shards serving")


def assert_page_fits_320_pixels(page: Page) -> None:
    page.set_viewport_size({"width": 320, "height": 640})
    assert page.evaluate("document.documentElement.scrollWidth") <= 320
    overflowing_count = page.locator(".panel").evaluate_all(
        "(panels) => panels.filter((panel) => panel.scrollWidth > panel.clientWidth).length"
    )
    assert overflowing_count == 0
