"""One HTTP connection. It raises only the transport errors of httpx."""

import asyncio
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import httpx

from bursa._io_loop import get_io_loop

# A function that gets the lines of early results. The response's content is then the rest.
EARLY_LINE_EXTENSION = "handle_early_line"
EARLY_LINE_PREFIX = b'{"indexes":'


class Connection(httpx.AsyncHTTPTransport):
    """Serves one request at a time, and must be closed after an error or a cancellation."""

    def __init__(self, tls_context: ssl.SSLContext) -> None:
        super().__init__(verify=tls_context)
        self._stream: Any = None
        self._was_sent = False

    async def handle_async_request(self, request: httpx.Request) -> httpx.Response:
        """Return the complete response. `ConnectError` means that nothing was sent."""
        self._was_sent = False
        request.extensions["trace"] = self._record_event
        try:
            # The timeouts of httpx start again with each chunk.
            async with asyncio.timeout(request.extensions["timeout"]["read"]):
                # The connect timeout must not include a first lookup.
                await get_io_loop().resolver.load_host(request.url.raw_host)
                response = await super().handle_async_request(request)
                return await _read_response(response, request.extensions.get(EARLY_LINE_EXTENSION))
        except Exception as error:
            # httpx passes on some errors of ssl, anyio and h11, whose messages can quote a secret.
            is_printable = isinstance(error, OSError | httpx.NetworkError)
            detail = (str(error) if is_printable else "") or type(error).__name__
            if not self._was_sent:
                raise httpx.ConnectError(detail) from None
            if isinstance(error, TimeoutError | httpx.TimeoutException):
                raise httpx.ReadTimeout("the response is incomplete") from None
            raise httpx.ReadError(detail) from None

    async def _record_event(self, name: str, details: dict[str, Any]) -> None:
        if name == "connection.connect_tcp.complete":
            self._stream = details["return_value"]
        elif name == "http11.send_request_headers.started":
            self._was_sent = True

    async def aclose(self) -> None:
        # httpcore leaks the socket of a cancelled handshake, and a cancelled close keeps one open
        # until the peer has read its data.
        if self._stream is not None:
            with suppress(OSError):
                self._stream.get_extra_info("socket").shutdown(socket.SHUT_RDWR)
            await self._stream.aclose()
        await super().aclose()


async def _read_response(
    response: httpx.Response, handle_early_line: Callable[[bytes], None] | None
) -> httpx.Response:
    content = bytearray()
    try:
        async for chunk in response.aiter_raw():
            content += chunk
            while handle_early_line and content.startswith(EARLY_LINE_PREFIX) and b"\n" in content:
                line, content = content.split(b"\n", 1)
                handle_early_line(bytes(line))
    finally:
        await response.aclose()
    return httpx.Response(response.status_code, content=bytes(content))
