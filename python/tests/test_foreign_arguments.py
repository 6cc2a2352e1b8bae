"""A read is refused if its arguments do not belong together."""

import httpx
import pytest
from local_cluster import LocalCluster

from bursa import ApiError, Client, Hold, PayrollRow


def assert_cursor_is_bound(cluster: LocalCluster, path: str, *other_paths: str) -> None:
    first_page = cluster.get_path(f"{path}?limit=1").json()
    cursor = first_page["next_cursor"]
    second_page = cluster.get_path(f"{path}?limit=1&cursor={cursor}", node=1).json()
    assert second_page != first_page
    cursor_of_0_4 = cursor.split("_")[0]
    assert cluster.get_path(f"{path}?limit=1&cursor={cursor_of_0_4}").json() == second_page
    for other_path in other_paths:
        with pytest.raises(httpx.HTTPStatusError) as error:
            cluster.get_path(f"{other_path}?cursor={cursor}")
        response = error.value.response
        assert (response.status_code, response.json()["field"]) == (400, "cursor")


def test_cursor_of_holds_is_refused_for_another_account(
    cluster: LocalCluster, client: Client
) -> None:
    client.create_holds([Hold(payer, 3, 5, expires_in_ms=3_600_000) for payer in (1, 1, 2, 2)])
    assert_cursor_is_bound(cluster, "/v1/accounts/1/holds", "/v1/accounts/2/holds")


def test_cursor_of_payroll_rows_is_refused_for_another_payroll(
    cluster: LocalCluster, client: Client
) -> None:
    payrolls = [(1, "june"), (2, "june"), (1, "july")]
    for payer, batch in payrolls:
        client.open_payroll(payer, batch, row_count=2, expected_total=10)
        rows = [PayrollRow(f"r{payee}", 5, account=payee) for payee in (3, 4)]
        client.upload_payroll_rows(payer, batch, rows)
    paths = [f"/v1/accounts/{payer}/payrolls/{batch}/rows" for payer, batch in payrolls]
    assert_cursor_is_bound(cluster, *paths)


def test_quote_is_refused_for_accounts_of_different_assets(
    cluster: LocalCluster, client: Client
) -> None:
    client.create_asset("JPY", 0)
    yen = client.create_account("yen", asset="JPY").id
    for payer, payee in [(1, yen), (yen, 1)]:
        with pytest.raises(ApiError, match="different assets") as error:
            client.get_quote(payer, payee)
        assert error.value.status == 400
    assert cluster.run_command(f"quote --from 1 --to {yen}").returncode == 2
    assert client.get_quote(yen, "issuer@1").fee == 0
