"""Holds through the client."""

import pytest

from bursa import ApiError, Capture, Client, Hold, create_transfer_id


def test_holds_are_created_captured_voided_and_read(client: Client) -> None:
    holds = [Hold(0, 1, 250_000, expires_in_ms=3_600_000) for _ in range(5)]
    results = client.create_holds(holds)
    assert [result.status for result in results] == ["held"] * 4 + ["rejected"]
    assert not results[0].is_paid
    account = client.get_account(0)
    assert account is not None
    assert (account.balance, account.held, account.available) == (1_000_000, 1_000_000, 0)

    assert client.capture_hold(0, holds[0].id, 100, wait="credited").status == "credited"
    assert client.void_hold(0, holds[1].id).status == "voided"
    captures = client.capture_holds(Capture(0, hold.id) for hold in holds[:3])
    assert [result.reason for result in captures] == ["hold_captured", "hold_voided", None]
    voids = client.void_holds((0, hold.id) for hold in holds[2:4])
    assert [result.status for result in voids] == ["rejected", "voided"]
    resend = client.create_hold(holds[1])
    assert (resend.status, resend.state, resend.replayed) == ("held", "voided", True)

    status = client.get_hold(0, holds[0].id)
    assert status is not None
    assert (status.state, status.amount, status.captured_amount) == ("captured", 250_000, 100)
    assert client.get_hold(0, create_transfer_id()) is None
    with pytest.raises(ApiError) as error:
        client.create_hold(Hold(0, 1, 1, expires_in_ms=0))
    assert error.value.field == "holds[0].expires_in_ms"
    account = client.get_account(0)
    assert account is not None
    assert (account.balance, account.held) == (749_900, 0)
