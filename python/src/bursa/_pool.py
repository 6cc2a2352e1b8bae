"""A connection pool whose cost per request does not grow with the open requests.

That of httpx compares every request with every connection after each response, so 1,000
concurrent reads took 10 s.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

import httpx

IDLE_TIMEOUT_SECONDS = 4.0
# Otherwise each request that an overloaded node sheds would cost it a handshake.
RESET_INTERVAL_SECONDS = 1.0


@dataclass
class _Generation:
    """The connections that were opened to an endpoint since its last reset."""

    start_time: float = field(default_factory=time.monotonic)
    # With the timers that close them, most recently used last.
    idle_connections: dict[httpx.AsyncBaseTransport, asyncio.TimerHandle] = field(
        default_factory=dict
    )


class ConnectionPool:
    def __init__(self, create_connection: Callable[[], httpx.AsyncBaseTransport]) -> None:
        self._create_connection = create_connection
        # By the index of the endpoint.
        self._generations = defaultdict[int, _Generation](_Generation)
        self._closing_tasks: set[asyncio.Task[None]] = set()

    @contextmanager
    def borrow_connection(
        self, index: int, *, is_new: bool = False
    ) -> Iterator[httpx.AsyncBaseTransport]:
        """The connection is closed if the block raises an error or is cancelled."""
        generation = self._generations[index]
        if generation.idle_connections and not is_new:
            connection, timer = generation.idle_connections.popitem()
            timer.cancel()
        else:
            connection = self._create_connection()
        try:
            yield connection
        except BaseException:
            self._close_connection(generation, connection)
            raise
        if self._generations.get(index) is generation:
            generation.idle_connections[connection] = asyncio.get_running_loop().call_later(
                IDLE_TIMEOUT_SECONDS, self._close_connection, generation, connection
            )
        else:
            self._close_connection(generation, connection)

    def reset_endpoint(self, index: int) -> None:
        """Reuse none of its connections, since a new one may reach another node of a balancer."""
        if time.monotonic() - self._generations[index].start_time >= RESET_INTERVAL_SECONDS:
            self._end_generation(index)

    async def close(self) -> None:
        """No connection may be borrowed."""
        for index in list(self._generations):
            self._end_generation(index)
        await asyncio.shield(asyncio.gather(*self._closing_tasks, return_exceptions=True))

    def _end_generation(self, index: int) -> None:
        generation = self._generations.pop(index)
        for connection in list(generation.idle_connections):
            self._close_connection(generation, connection)

    def _close_connection(
        self, generation: _Generation, connection: httpx.AsyncBaseTransport
    ) -> None:
        if timer := generation.idle_connections.pop(connection, None):
            timer.cancel()
        task = asyncio.create_task(connection.aclose())
        self._closing_tasks.add(task)
        task.add_done_callback(self._closing_tasks.discard)
