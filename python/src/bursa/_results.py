"""Reading the results of writes that have an id."""

from collections.abc import Callable

from msgspec import Struct, json

from bursa._models import TransferResult
from bursa._request import ResponseReader


class _Results(Struct):
    results: list[TransferResult]


class _EarlyResults(_Results):
    indexes: list[int]


class ResultReader(ResponseReader[list[TransferResult]]):
    """`row_count` is `None` for a request whose body is one row.

    `report_early` gets the results that a slow batch sends first, by their rows' indexes.
    """

    def __init__(
        self,
        row_count: int | None,
        report_early: Callable[[dict[int, TransferResult]], None] | None = None,
    ) -> None:
        self._row_count = row_count
        self._report_early = report_early
        self._is_hedged = False
        self._has_reported_retry_later = False
        if report_early is not None:
            self.handle_early_line = self._read_early_line

    def decode_content(self, content: bytes) -> list[TransferResult]:
        if self._row_count is None:
            return [json.decode(content, type=TransferResult, strict=False)]
        results = json.decode(content, type=_Results, strict=False).results
        if len(results) != self._row_count:
            raise ValueError(f"it has {len(results)} results for {self._row_count} rows")
        return results

    def _read_early_line(self, line: bytes) -> None:
        assert self._report_early is not None
        early = json.decode(line, type=_EarlyResults, strict=False)
        results = dict(zip(early.indexes, early.results, strict=True))
        if not all(index in range(self._row_count or 0) for index in results):
            raise ValueError("an early result has the index of no row")
        if self._is_hedged:
            results = {index: it for index, it in results.items() if _get_rank(it) == _FINAL_RANK}
        self._has_reported_retry_later |= any(it.status == "retry_later" for it in results.values())
        self._report_early(results)

    def is_unsettled(self, value: list[TransferResult]) -> bool:
        return any(result.status == "unknown" for result in value)

    def start_hedge(self) -> bool:
        # A copy could save a row whose caller has been told that nothing was saved.
        self._is_hedged = not self._has_reported_retry_later
        return self._is_hedged

    def is_final(self, value: list[TransferResult]) -> bool:
        return all(_get_rank(result) == _FINAL_RANK for result in value)

    def merge_values(
        self, first: list[TransferResult], second: list[TransferResult]
    ) -> list[TransferResult]:
        return [max(pair, key=_get_rank) for pair in zip(first, second, strict=True)]


_FINAL_RANK = 3


def _get_rank(result: TransferResult) -> int:
    """Of the answers to two copies of a row, the one of the higher rank is true of both."""
    if result.status == "unknown":
        return {"overloaded": 0, "incomplete": _FINAL_RANK}.get(result.reason or "", 2)
    return 1 if result.status == "retry_later" else _FINAL_RANK
