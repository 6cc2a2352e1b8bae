"""Proxies and load balancers between a client and its nodes."""

import asyncio
import shutil
import socket
import struct
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from tempfile import NamedTemporaryFile
from typing import Literal

import httpx
from local_cluster import find_free_ports, wait_until

Fault = Literal["drop", "reset", "corrupt", "stall"]


class TcpProxy:
    """`select_fault` is called for each chunk, with whether it is part of a response."""

    def __init__(self, port: int) -> None:
        self.url = ""
        self.select_fault: Callable[[bool], Fault | None] = lambda _: None
        self.connections: set[asyncio.Task[object] | None] = set()
        self._port = port

    async def serve_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.connections.add(asyncio.current_task())
        writers, pipes = [writer], []
        try:
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", self._port)
            writers.append(node_writer)
            for pipe in (reader, node_writer, False), (node_reader, writer, True):
                pipes.append(asyncio.create_task(self._forward_chunks(*pipe)))
            await asyncio.wait(pipes, return_when=asyncio.FIRST_COMPLETED)
        except (OSError, asyncio.CancelledError):
            pass
        finally:
            for task in pipes:
                task.cancel()
            for it in writers:
                it.transport.abort()
            self.connections.remove(asyncio.current_task())

    async def _forward_chunks(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_response: bool
    ) -> None:
        is_stalled = False
        with suppress(OSError):
            while chunk := await reader.read(65536):
                match None if is_stalled else self.select_fault(is_response):
                    case "drop":
                        return
                    case "reset":
                        option = socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                        writer.get_extra_info("socket").setsockopt(*option)
                        return
                    case "corrupt":
                        chunk = chunk[:-1] + bytes([chunk[-1] ^ 1])
                    case "stall":
                        is_stalled = True
                if not is_stalled:
                    writer.write(chunk)


@contextmanager
def run_tcp_proxy(endpoint: str) -> Iterator[TcpProxy]:
    url, is_stopped = httpx.URL(endpoint), threading.Event()
    proxy = TcpProxy(url.port or 0)

    async def serve_connections() -> None:
        async with await asyncio.start_server(proxy.serve_connection, sock=listener, backlog=1024):
            await asyncio.to_thread(is_stopped.wait)
            for task in filter(None, proxy.connections):
                task.cancel()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        proxy.url = str(url.copy_with(port=listener.getsockname()[1]))
        thread = threading.Thread(target=asyncio.run, args=[serve_connections()])
        thread.start()
        try:
            yield proxy
        finally:
            is_stopped.set()
            thread.join()


@contextmanager
def run_haproxy(endpoints: list[str]) -> Iterator[str]:
    """Balance as docs/operating.md prescribes, with HAProxy's default intervals."""
    port = find_free_ports(1)
    servers = (httpx.URL(endpoint).netloc.decode() for endpoint in endpoints)
    config = f"""
listen bursa
    bind 127.0.0.1:{port}
    mode tcp
    maxconn 400
    balance roundrobin
    option httpchk GET /readyz
    timeout connect 5s
    timeout client 2m
    timeout server 2m
""" + "".join(f"    server node{index} {it} check\n" for index, it in enumerate(servers))

    def is_listening() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    with NamedTemporaryFile("w") as file:
        print(config, file=file, flush=True)
        # Debian installs it outside an ordinary user's PATH.
        command = [
            shutil.which("haproxy") or "/usr/sbin/haproxy",
            "-db",
            "-n",
            "400",
            "-f",
            file.name,
        ]
        with subprocess.Popen(command) as process:
            try:
                wait_until(is_listening)
                yield f"http://127.0.0.1:{port}"
            finally:
                process.kill()
