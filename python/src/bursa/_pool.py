"""A connection pool whose cost per request does not grow with the open requests.

That of httpx compares every request with every connection after each response, so 1,000
concurrent reads took 10 s.
"""

import asyncio
import ssl
from collections import defaultdict
from collections.abc import Callable
from contextlib import AsyncExitStack

import httpx

# Per node. Further requests wait for a turn.
OPEN_REQUEST_COUNT_MAX = 100
# The extension of a long poll, a probe or a merged batch, which takes no turn.
UNLIMITED_EXTENSION = "is_unlimited"
# A function that gets the lines of early results. The response's content is then the rest.
EARLY_LINE_EXTENSION = "handle_early_line"
EARLY_LINE_PREFIX = b'{"indexes":'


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
            start_time = asyncio.get_running_loop().time()
            response = await transport.handle_async_request(request)
            if handle_line := request.extensions.get(EARLY_LINE_EXTENSION):
                deadline = start_time + request.extensions["timeout"]["read"]
                return await _read_early_lines(response, handle_line, deadline)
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


async def _read_early_lines(
    response: httpx.Response, handle_line: Callable[[bytes], None], deadline: float
) -> httpx.Response:
    """`deadline` is needed since the timeout of httpx starts again with each line."""
    content = b""
    try:
        async with asyncio.timeout_at(deadline):
            async for chunk in response.aiter_bytes():
                content += chunk
                while content.startswith(EARLY_LINE_PREFIX) and b"\n" in content:
                    line, content = content.split(b"\n", 1)
                    handle_line(line)
    except TimeoutError as error:
        raise httpx.ReadTimeout("the response is incomplete") from error
    finally:
        await response.aclose()
    return httpx.Response(response.status_code, content=content)
