"""The resend rules, against scripted answers."""

import pytest

from bursa import Status, TransferResult, create_transfer_id
from bursa._resend import settle_transfers
from bursa._transport import AttemptError

NOT_SENT = AttemptError("connection refused", was_sent=False)
RESPONSE_LOST = AttemptError("connection reset")

# The statuses that an attempt returns, by the index of each transfer that it must contain.
Attempt = dict[int, Status] | AttemptError


@pytest.mark.parametrize(
    ("attempts", "expected"),
    [
        ([{0: "saved", 1: "rejected", 2: "retry_later"}], ["saved", "rejected", "retry_later"]),
        ([{0: "saved", 1: "unknown"}, {1: "credited"}], ["saved", "credited"]),
        ([{0: "saved", 1: "unknown"}, RESPONSE_LOST], ["saved", "unknown"]),
        ([NOT_SENT, {0: "retry_later"}], ["retry_later"]),
        ([RESPONSE_LOST, NOT_SENT, {0: "retry_later"}], ["unknown"]),
        ([{0: "unknown"}, {0: "retry_later"}], ["unknown"]),
        ([RESPONSE_LOST, {0: "retry_later"}, {0: "saved"}], ["saved"]),
    ],
)
def test_reported_statuses(attempts: list[Attempt], expected: list[Status]) -> None:
    ids = [create_transfer_id() for _ in expected]
    remaining = iter(attempts)

    def send_attempt(indexes: list[int], _seconds_left: float) -> list[TransferResult]:
        attempt = next(remaining)
        if isinstance(attempt, AttemptError):
            raise attempt
        assert indexes == list(attempt)
        return [TransferResult(ids[index], status) for index, status in attempt.items()]

    results = settle_transfers(ids, [1.0] * len(attempts), send_attempt)
    assert [result.status for result in results] == expected
    assert [result.id for result in results] == ids


def test_ids_are_distinct_version_7_uuids() -> None:
    ids = {create_transfer_id() for _ in range(1000)}
    assert len(ids) == 1000
    assert {id.version for id in ids} == {7}
