"""The limit on a client's open requests, of which a stopped shard can fill only a share."""

import asyncio
import re
from collections import Counter, deque
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import asynccontextmanager

from bursa._models import AccountReference

SLOT_COUNT = 256
# A queue gets a slot only while this many are free for each that it has. So one queue can have
# 52, and each of n full queues about 256 / (n + 4), which leaves some for the others.
FREE_SLOT_RATIO = 4
# The requests for more shards share one queue.
QUEUE_SHARD_COUNT_MAX = 2
HASHED_NAME_COUNT_MAX = 8

Queue = frozenset[int]
"""The shards that a request waits for."""


class Slots:
    def __init__(self) -> None:
        self.used_count = 0
        self._used_counts = Counter[Queue]()
        self._waiters: dict[Queue, deque[asyncio.Future[None]]] = {}

    @asynccontextmanager
    async def hold_slot(self, queue: Queue, timeout: float) -> AsyncIterator[None]:
        """Raise `TimeoutError` if there is no slot within `timeout` seconds."""
        waiter = asyncio.get_running_loop().create_future()
        self._waiters.setdefault(queue, deque()).append(waiter)
        self._grant_slots(queue)
        try:
            async with asyncio.timeout(timeout):
                await waiter
            yield
        finally:
            if not waiter.cancelled():
                self.used_count -= 1
                self._used_counts[queue] -= 1
                if self._used_counts[queue] == 0:
                    del self._used_counts[queue]
                for waiting_queue in list(self._waiters):
                    self._grant_slots(waiting_queue)

    def _grant_slots(self, queue: Queue) -> None:
        while FREE_SLOT_RATIO * self._used_counts[queue] < SLOT_COUNT - self.used_count:
            # The queue moves to the end, so that queues take turns.
            waiters = self._waiters.pop(queue)
            if not (waiter := waiters.popleft()).cancelled():
                waiter.set_result(None)
                self.used_count += 1
                self._used_counts[queue] += 1
            if not waiters:
                return
            self._waiters[queue] = waiters


def select_queue(shard_keys: Iterable[AccountReference], shard_count: int | None) -> Queue:
    """A key is an account, a shard or the hash of a name. A wrong queue costs only time."""
    shards = set()
    for key in shard_keys:
        if not isinstance(key, int):
            match = re.match(r"(?:fees:)?([0-9]+)", str(key))
            key = int(match[1]) if match else 0
        shards.add(key % shard_count if shard_count else key)
        if len(shards) > QUEUE_SHARD_COUNT_MAX:
            return frozenset()
    return frozenset(shards)


def list_owner_keys(
    external_ids: Sequence[str], group: str | None = None, shard: int | None = None
) -> list[int]:
    """Return the shard keys of a request that names accounts by their external ids or owner."""
    if shard is not None:
        return [shard]
    names = external_ids if group is None else [group]
    return [_hash_name(name) for name in names[:HASHED_NAME_COUNT_MAX]]


def _hash_name(name: object) -> int:
    """The hash of the server's `get_external_id_shard`."""
    value = 0xCBF2_9CE4_8422_2325
    for byte in str(name).encode():
        value = (value ^ byte) * 0x0100_0000_01B3 % 2**64
    return value ^ value >> 32
