"""Host name lookups that a slow nameserver delays only once."""

import asyncio
import random
import socket
import threading
from collections.abc import Iterable
from concurrent.futures import Future
from contextlib import suppress
from typing import Any

# After this long, the previous addresses are used. A silent nameserver delays a lookup by 5 s.
REFRESH_TIMEOUT_SECONDS = 0.1


class Resolver:
    """Belongs to one event loop. A lookup is shared, and outlives the callers that wait for it."""

    def __init__(self) -> None:
        self._addresses: dict[bytes, list[Any]] = {}
        # By host, the latest lookup and its start time.
        self._lookups: dict[bytes, tuple[asyncio.Task[Exception | None], float]] = {}

    async def resolve_host(self, host: bytes) -> list[Any]:
        """Return the results of `getaddrinfo`, shuffled so that no failed address stays first."""
        time = asyncio.get_running_loop().time()
        if host not in self._lookups or self._lookups[host][0].done():
            self._lookups[host] = asyncio.create_task(self._refresh_addresses(host)), time
        lookup, start_time = self._lookups[host]
        timeout = start_time + REFRESH_TIMEOUT_SECONDS - time if host in self._addresses else None
        await asyncio.wait([lookup], timeout=timeout)
        if addresses := self._addresses.get(host):
            return random.sample(addresses, len(addresses))
        raise OSError(f"{host.decode()} has no address: {await asyncio.shield(lookup)}")

    async def load_host(self, host: bytes) -> None:
        """Wait until `host` has addresses."""
        if host not in self._addresses:
            await self.resolve_host(host)

    async def load_hosts(self, hosts: Iterable[bytes]) -> None:
        for host in hosts:
            with suppress(OSError):
                await self.load_host(host)

    async def _refresh_addresses(self, host: bytes) -> Exception | None:
        try:
            self._addresses[host] = await asyncio.wrap_future(_start_lookup(host))
        except Exception as error:
            # The address of a deleted name may belong to another host by now.
            if isinstance(error, socket.gaierror) and error.errno == socket.EAI_NONAME:
                self._addresses.pop(host, None)
            return error
        return None


def _start_lookup(host: bytes) -> Future[list[Any]]:
    """The default executor refuses work once the main thread has ended, while others go on."""
    future: Future[list[Any]] = Future()
    future.set_running_or_notify_cancel()

    def run_lookup() -> None:
        try:
            future.set_result(socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM))
        except Exception as error:
            future.set_exception(error)

    try:
        threading.Thread(target=run_lookup, name="bursa-resolver", daemon=True).start()
    except RuntimeError:
        # Python 3.12 and later start no thread in an `atexit` handler.
        run_lookup()
    return future
