"""Where a client's I/O runs."""

import asyncio
import os
import socket
import threading
from collections.abc import Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

T = TypeVar("T")


class Runner:
    """Runs I/O on the caller's event loop."""

    async def run(self, coroutine: Coroutine[Any, Any, T]) -> T:
        return await coroutine


class _BackgroundLoop(asyncio.SelectorEventLoop):
    async def getaddrinfo(self, *args: Any, **kwargs: Any) -> Any:
        """The default executor refuses work once the main thread has ended, while others go on."""
        future: Future[Any] = Future()
        future.set_running_or_notify_cancel()

        def resolve_host() -> None:
            try:
                future.set_result(socket.getaddrinfo(*args, **kwargs))
            except Exception as error:
                future.set_exception(error)

        try:
            threading.Thread(target=resolve_host, name="bursa-resolver", daemon=True).start()
        except RuntimeError:
            # Python 3.12 and later start no thread in an `atexit` handler.
            resolve_host()
        return await asyncio.wrap_future(future)


class BlockingRunner(Runner):
    """Runs I/O on one background event loop per process, and blocks the caller meanwhile.

    Everything else stays on the caller's thread, since an iterable argument such as a database
    cursor may be bound to it.
    """

    def __init__(self) -> None:
        self._reset_loop()
        if hasattr(os, "register_at_fork"):
            os.register_at_fork(after_in_child=self._reset_loop)

    def _reset_loop(self) -> None:
        self._lock = threading.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._thread: threading.Thread | None = None

    def _get_loop(self) -> asyncio.AbstractEventLoop:
        with self._lock:
            if self._loop is None:
                loop = _BackgroundLoop()
                self._thread = threading.Thread(target=loop.run_forever, name="bursa", daemon=True)
                self._thread.start()
                self._loop = loop
            return self._loop

    async def run(self, coroutine: Coroutine[Any, Any, T]) -> T:
        if threading.current_thread() is self._thread:
            return await coroutine
        future = asyncio.run_coroutine_threadsafe(coroutine, self._get_loop())
        try:
            return future.result()
        finally:
            # Ends the I/O after a `KeyboardInterrupt`.
            future.cancel()
