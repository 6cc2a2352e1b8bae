"""A connection pool whose cost per request does not grow with the open requests.

That of httpx compares every request with every connection after each response, so 1,000
concurrent reads took 10 s.
"""

import asyncio
import ssl
from collections import defaultdict
from contextlib import AsyncExitStack

import httpx

# Per node. Further requests wait for a turn.
OPEN_REQUEST_COUNT_MAX = 100
# The extension of a long poll or a probe, which takes no turn.
UNLIMITED_EXTENSION = "is_unlimited"


class ConnectionPool(httpx.AsyncBaseTransport):
    def __init__(self, tls_context: ssl.SSLContext) -> None:
        self._tls_context = tls_context
        self._is_closed = False
        # By host and port. Each transport has one connection.
        self._idle_transports = defaultdict[bytes, list[httpx.AsyncHTTPTransport]](list)
        self._turns = defaultdict[bytes, asyncio.Semaphore](
            lambda: asyncio.Semaphore(OPEN_REQUEST_COUNT_MAX)
        )

    async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
        async with AsyncExitStack() as stack:
            if not request.extensions.get(UNLIMITED_EXTENSION):
                try:
                    async with asyncio.timeout(request.extensions["timeout"]["pool"]):
                        await stack.enter_async_context(self._turns[request.url.netloc])
                except TimeoutError as error:
                    raise httpx.PoolTimeout("too many open requests") from error
            return await self._read_response(request)

    async def _read_response(self, request: httpx.Request) -> httpx.Response:
        idle_transports = self._idle_transports[request.url.netloc]
        transport = (
            idle_transports.pop()
            if idle_transports
            else httpx.AsyncHTTPTransport(verify=self._tls_context)
        )
        try:
            response = await transport.handle_async_request(request)
            await response.aread()
            return response
        finally:
            if self._is_closed or len(idle_transports) >= OPEN_REQUEST_COUNT_MAX:
                await transport.aclose()
            else:
                idle_transports.append(transport)

    async def aclose(self) -> None:
        self._is_closed = True
        for transports in list(self._idle_transports.values()):
            while transports:
                await transports.pop().aclose()
