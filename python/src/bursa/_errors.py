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
