"""Exceptions."""


class BursaError(Exception):
    """Base class of this package's exceptions."""


class ApiError(BursaError):
    """A node refused the request with a 4xx status."""

    def __init__(self, status: int, detail: str, field: str | None = None) -> None:
        super().__init__(status, detail, field)
        self.status = status
        self.detail = detail
        self.field = field

    def __str__(self) -> str:
        return f"HTTP {self.status}: {self.detail}"


class UnavailableError(BursaError):
    """No node gave an answer in time. The request may have taken effect."""


class ClosedError(UnavailableError, RuntimeError):
    """`close` was called before the call or during it."""

    def __str__(self) -> str:
        return "the client is closed"


class AttemptError(UnavailableError):
    """One attempt failed in a way that another node, or a later attempt, may not."""

    def __init__(self, detail: str, was_sent: bool = True, is_resumable: bool = False) -> None:
        super().__init__(detail)
        self.was_sent = was_sent
        # The node keeps the attempt's progress, so another node would start again.
        self.is_resumable = is_resumable
