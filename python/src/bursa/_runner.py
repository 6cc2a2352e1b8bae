"""The tasks of one client on the I/O loop."""

import asyncio
import threading
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

from bursa._errors import ClosedError
from bursa._io_loop import get_io_loop

T = TypeVar("T")

CANCEL_INTERVAL_SECONDS = 0.1


class Runner:
    """For a caller on any event loop."""

    def __init__(self) -> None:
        self.is_closed = False
        # By loop, since a forked process must not touch the tasks that it has inherited.
        self._tasks = defaultdict[asyncio.AbstractEventLoop, set[asyncio.Task[Any]]](set)

    async def run(self, function: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """Run `function` on the I/O loop. Raise `ClosedError` if `cancel_tasks` ends it."""

        async def run_task() -> T:
            task = self.start_task(function())
            try:
                return await task
            except asyncio.CancelledError:
                if self.is_closed:
                    raise ClosedError from None
                raise

        return await self.run_on_io_loop(run_task)

    async def run_on_io_loop(self, function: Callable[[], Awaitable[T]]) -> T:
        async def run_function() -> T:
            return await function()

        if threading.current_thread() is (loop := get_io_loop()).thread:
            return await function()
        return await self._wait_for_future(asyncio.run_coroutine_threadsafe(run_function(), loop))

    async def run_on_any_loop(self, function: Callable[[], Awaitable[T]]) -> T:
        """Run `function` on the caller's event loop, if it has one."""
        return await function()

    async def _wait_for_future(self, future: Future[T]) -> T:
        return await asyncio.wrap_future(future)

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Must be called on the I/O loop."""
        task, tasks = asyncio.create_task(coroutine), self._tasks[asyncio.get_running_loop()]
        tasks.add(task)
        task.add_done_callback(tasks.discard)
        # Nobody awaits a request that was abandoned.
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        if self.is_closed:
            task.cancel()
        return task

    async def cancel_tasks(self) -> None:
        # anyio can swallow a cancellation that coincides with one of its own.
        while tasks := self._tasks[asyncio.get_running_loop()]:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks, timeout=CANCEL_INTERVAL_SECONDS)


class BlockingRunner(Runner):
    """Blocks the caller during its I/O.

    Everything else stays on the caller's thread, since an iterable argument such as a database
    cursor may be bound to it.
    """

    async def run_on_any_loop(self, function: Callable[[], Awaitable[T]]) -> T:
        return await self.run_on_io_loop(function)

    async def _wait_for_future(self, future: Future[T]) -> T:
        try:
            return future.result()
        finally:
            # Ends the I/O after a `KeyboardInterrupt`.
            future.cancel()
