"""The resend rules, against scripted answers."""

import asyncio
import time
from collections.abc import AsyncIterator

import pytest

from bursa import Client, Status, TransferResult, UnavailableError, create_transfer_id
from bursa._errors import AttemptError
from bursa._resend import settle_transfers
from bursa._runner import Runner
from bursa._transport import AttemptSchedule, Transport

NOT_SENT = AttemptError("connection refused", was_sent=False)
RESPONSE_LOST = AttemptError("connection reset")

# The statuses that an attempt returns, by the index of each transfer that it must contain.
Attempt = dict[int, Status] | AttemptError


class FixedSchedule(AttemptSchedule):
    def __init__(self, attempt_count: int) -> None:
        super().__init__(timeout=1.0, runner=Runner())
        self._attempt_count = attempt_count

    async def __aiter__(self) -> AsyncIterator[float]:
        for _ in range(self._attempt_count):
            yield 1.0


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

    async def send_attempt(indexes: list[int], _seconds_left: float) -> list[TransferResult]:
        attempt = next(remaining)
        if isinstance(attempt, AttemptError):
            raise attempt
        assert indexes == list(attempt)
        return [TransferResult(ids[index], status) for index, status in attempt.items()]

    results = asyncio.run(settle_transfers(ids, FixedSchedule(len(attempts)), send_attempt))
    assert [result.status for result in results] == expected
    assert [result.id for result in results] == ids


@pytest.mark.parametrize(
    ("reasons", "expected_reason"),
    [
        (["overloaded", "overloaded"], "overloaded"),
        (["overloaded", "congested"], "congested"),
        (["timeout", "overloaded"], "timeout"),
        (["overloaded", "no_leader", "congested"], "timeout"),
    ],
)
def test_overloaded_is_reported_only_if_every_attempt_was_shed(
    reasons: list[str], expected_reason: str
) -> None:
    id = create_transfer_id()
    remaining = iter(reasons)

    async def send_attempt(_indexes: list[int], _seconds_left: float) -> list[TransferResult]:
        reason = next(remaining)
        return [TransferResult(id, "retry_later" if reason == "congested" else "unknown", reason)]

    [result] = asyncio.run(settle_transfers([id], FixedSchedule(len(reasons)), send_attempt))
    assert result.reason == expected_reason


def test_a_resend_waits_for_retry_after_ms() -> None:
    id = create_transfer_id()
    # The second hint is beyond the timeout, so it is returned to the caller.
    hints_ms = iter([200, 120_000])
    send_times = []

    async def send_attempt(_indexes: list[int], _seconds_left: float) -> list[TransferResult]:
        send_times.append(time.monotonic())
        return [TransferResult(id, "unknown", "overloaded", retry_after_ms=next(hints_ms))]

    [result] = asyncio.run(
        settle_transfers([id], AttemptSchedule(timeout=60, runner=Runner()), send_attempt)
    )
    assert send_times[1] - send_times[0] >= 0.2
    assert (result.reason, result.retry_after_ms) == ("overloaded", 120_000)


def test_ids_are_distinct_version_7_uuids() -> None:
    ids = {create_transfer_id() for _ in range(1000)}
    assert len(ids) == 1000
    assert {id.version for id in ids} == {7}


def test_timeout_of_the_last_attempt_does_not_hide_the_cause(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    errors = iter([NOT_SENT, AttemptError("timed out")])

    async def fail_attempt(*_arguments: object) -> None:
        raise next(errors)

    monkeypatch.setattr(Transport, "schedule_attempts", lambda _: FixedSchedule(2))
    monkeypatch.setattr(Transport, "send_once", fail_attempt)
    with (
        Client(["http://unused.invalid"], "token") as client,
        pytest.raises(UnavailableError, match="connection refused; then timed out"),
    ):
        client.get_account(0)
