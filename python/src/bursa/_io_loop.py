"""The event loop on which all clients of a process do their I/O, on a thread of its own.

Connections and health checks thus outlive a caller's event loop, and ignore its delays.
"""

import asyncio
import os
import selectors
import threading
from typing import Any

from bursa._resolver import Resolver


class _UnlockingSelector(selectors.DefaultSelector):
    def select(self, timeout: float | None = None) -> Any:
        _fork_lock.release()
        try:
            return super().select(timeout)
        finally:
            _fork_lock.acquire()


class IoLoop(asyncio.SelectorEventLoop):
    def __init__(self) -> None:
        super().__init__(_UnlockingSelector())
        self.process_id = os.getpid()
        self.resolver = Resolver()
        self.thread = threading.Thread(target=self._run_locked, name="bursa", daemon=True)
        self.thread.start()

    def _run_locked(self) -> None:
        with _fork_lock:
            self.run_forever()

    async def getaddrinfo(self, host: Any, port: Any, **_: Any) -> Any:
        addresses = await self.resolver.resolve_host(host)
        return [(*kind, (address[0], port, *address[2:])) for *kind, address in addresses]


def get_io_loop() -> IoLoop:
    """Start the loop of this process if necessary."""
    if (loop := find_io_loop()) is None:
        with _fork_lock:
            if (loop := find_io_loop()) is None:
                _loops.append(loop := IoLoop())
    return loop


def find_io_loop() -> IoLoop | None:
    return _loops[-1] if _loops and _loops[-1].process_id == os.getpid() else None


def _replace_fork_lock() -> None:
    global _fork_lock
    _fork_lock = threading.RLock()


# The loop holds it except while it is idle. A fork at any other time could leave the child with a
# lock that has no owner, such as that of a module which httpx or anyio imports on first use.
_fork_lock = threading.RLock()
# Inherited loops stay referenced, since finalizing their tasks would end the parent's connections.
_loops: list[IoLoop] = []

if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=lambda: _fork_lock.acquire(),
        after_in_parent=lambda: _fork_lock.release(),
        after_in_child=_replace_fork_lock,
    )
