"""Blocking methods from coroutines that never suspend, because `BlockingRunner` runs their I/O."""

from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from functools import wraps
from typing import Concatenate, ParamSpec, Protocol, TypeVar, cast

from bursa._calls import Calls

P = ParamSpec("P")
T = TypeVar("T")


class _BlockingClient(Protocol):
    _calls: Calls


def run_blocking(awaitable: Awaitable[T]) -> T:
    try:
        next(awaitable.__await__())
    except StopIteration as completion:
        return cast(T, completion.value)
    raise RuntimeError(f"{awaitable!r} has suspended outside of BlockingRunner")


def _iterate_blocking(iterator: AsyncIterator[T]) -> Iterator[T]:
    while True:
        try:
            item = run_blocking(anext(iterator))
        except StopAsyncIteration:
            return
        yield item


def make_blocking(
    call: Callable[Concatenate[Calls, P], Awaitable[T]],
) -> Callable[Concatenate[_BlockingClient, P], T]:
    @wraps(call)
    def run_call(client: _BlockingClient, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return run_blocking(call(client._calls, *args, **kwargs))

    return run_call


def make_blocking_iterator(
    call: Callable[Concatenate[Calls, P], AsyncIterator[T]],
) -> Callable[Concatenate[_BlockingClient, P], Iterator[T]]:
    """For an asynchronous generator."""

    @wraps(call)
    def run_call(client: _BlockingClient, /, *args: P.args, **kwargs: P.kwargs) -> Iterator[T]:
        return _iterate_blocking(call(client._calls, *args, **kwargs))

    return run_call


def make_blocking_subscription(
    call: Callable[Concatenate[Calls, P], Awaitable[AsyncIterator[T]]],
) -> Callable[Concatenate[_BlockingClient, P], Iterator[T]]:
    """For a coroutine that returns an asynchronous iterator."""

    @wraps(call)
    def run_call(client: _BlockingClient, /, *args: P.args, **kwargs: P.kwargs) -> Iterator[T]:
        return _iterate_blocking(run_blocking(call(client._calls, *args, **kwargs)))

    return run_call
