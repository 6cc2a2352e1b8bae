"""Payrolls through the client."""

from datetime import UTC, datetime, timedelta

import pytest

from bursa import ApiError, Client, PayrollRow

BATCH = "2027/01 é"


def get_balance_and_held(client: Client, account_id: int) -> tuple[int, int]:
    account = client.get_account(account_id)
    assert account is not None
    return account.balance, account.held


def test_a_payroll_of_several_pages_is_paid_once(client: Client) -> None:
    rows = [PayrollRow(f"E{index}", 2, account=1 + index % 3) for index in range(25_000)]
    assert client.get_payroll(0, BATCH) is None
    for _ in range(2):
        client.open_payroll(0, BATCH, row_count=25_000, expected_total=50_000)
        assert client.upload_payroll_rows(0, BATCH, rows) == 3
        client.commit_payroll(0, BATCH, overrides=["allow_repeated_payee"])
        payroll = client.wait_for_payroll(0, BATCH)
        assert (payroll.batch, payroll.state, payroll.paid_total) == (BATCH, "complete", 50_000)
    results = [(row.reference, row.status) for row in client.iterate_payroll_rows(0, BATCH)]
    assert results == [(row.reference, "credited") for row in rows]
    assert get_balance_and_held(client, 0) == (950_000, 0)


def test_a_scheduled_payroll_reserves_its_sum_until_it_is_cancelled(client: Client) -> None:
    execute_at = datetime.now(UTC).replace(microsecond=0) + timedelta(days=3)
    client.open_payroll(0, BATCH, row_count=1, expected_total=700, execute_at=execute_at)
    with pytest.raises(ApiError, match="row_count is 1") as error:
        client.commit_payroll(0, BATCH)
    assert error.value.status == 409

    client.upload_payroll_rows(0, BATCH, [PayrollRow("a", 700, account=1)])
    payroll = client.commit_payroll(0, BATCH)
    assert (payroll.state, payroll.execute_at, payroll.reserved) == ("scheduled", execute_at, 700)
    assert get_balance_and_held(client, 0) == (1_000_000, 700)
    assert client.cancel_payroll(0, BATCH).cancelled_count == 1
    assert get_balance_and_held(client, 0) == (1_000_000, 0)
