"""TLS to a node.

grpcio has no way to judge a server's certificate by its unit, its chain or a revocation list. So it speaks
in the clear to a socket that serves only this user, and the `ssl` module carries that to the node.
"""

import asyncio
import atexit
import contextlib
import os
import secrets
import shutil
import socket
import ssl
import struct
import sys
import tempfile
import threading
import time
from concurrent.futures import Future, InvalidStateError

from cryptography import x509

from ._tls import Trust

# A name's next address is tried once the last has had so long, as in RFC 8305.
_HEAD_START_SECONDS = 0.25
# By then gRPC has given up on the connection.
_CONNECT_SECONDS = 20.0
_NODE_UNIT = "stratum-node"

_Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Tunnel:
    def __init__(self, address: str, trust: Trust) -> None:
        host, _, self._port = address.rpartition(":")
        self._host = host.strip("[]")
        self._trust = trust
        self._process = os.getpid()
        self._closed: Future[None] = Future()
        self.failure: str | None = None
        """Why the last connection was not made. gRPC sees only that it was closed."""

        listener = socket.socket(socket.AF_UNIX)
        self.target = _bind(listener)
        listener.listen()
        threading.Thread(target=lambda: asyncio.run(self._serve(listener)), daemon=True).start()

    def close(self) -> None:
        """A forked process leaves its parent's tunnel alone."""
        if self._process == os.getpid():
            with contextlib.suppress(InvalidStateError):
                self._closed.set_result(None)

    async def _serve(self, listener: socket.socket) -> None:
        with contextlib.closing(await asyncio.start_unix_server(self._carry, sock=listener)):
            await asyncio.wrap_future(self._closed)

    async def _carry(self, from_client: asyncio.StreamReader, to_client: asyncio.StreamWriter) -> None:
        with contextlib.suppress(asyncio.CancelledError), contextlib.ExitStack() as ends:
            ends.callback(to_client.close)
            if not _is_this_user(to_client):
                return
            try:
                from_node, to_node = await self._connect()
                ends.callback(to_node.transport.abort)
                end = self._trust.end_of_chain(_chain(to_node, "get_verified_chain"))
                if end <= time.time():
                    raise ValueError("an authority above the node's certificate has expired")
            except (OSError, ValueError) as error:
                self.failure = str(error)
                return
            self.failure = None
            copies = map(asyncio.create_task, [_copy(from_client, to_node, end), _copy(from_node, to_client, end)])
            await asyncio.wait(list(copies), return_when=asyncio.FIRST_COMPLETED)

    async def _connect(self) -> _Connection:
        """To the first of the host's addresses at which a trusted node answers."""
        # asyncio would resolve in a thread pool, which takes no work once the main thread has ended.
        # Blocking delays nothing else, since gRPC keeps one connection through a tunnel.
        found = socket.getaddrinfo(self._host, self._port, type=socket.SOCK_STREAM)
        attempts: set[asyncio.Task[_Connection]] = set()
        failure: BaseException = TimeoutError("the node did not answer")
        try:
            while found or attempts:
                if found:
                    attempts.add(asyncio.create_task(self._connect_to(str(found.pop(0)[4][0]))))
                patience = _HEAD_START_SECONDS if found else _CONNECT_SECONDS
                ended, attempts = await asyncio.wait(attempts, timeout=patience, return_when=asyncio.FIRST_COMPLETED)
                if made := [it.result() for it in ended if not it.exception()]:
                    for _, spare in made[1:]:
                        spare.transport.abort()
                    return made[0]
                if ended:
                    failure = ended.pop().exception() or failure
                elif not found:
                    break
            raise failure
        finally:
            for attempt in attempts:
                attempt.cancel()

    async def _connect_to(self, address: str) -> _Connection:
        from_node, to_node = await asyncio.open_connection(
            address, int(self._port), ssl=self._trust.context, server_hostname=self._host
        )
        try:
            self._check(to_node)
        except ValueError:
            to_node.transport.abort()
            raise
        return from_node, to_node

    def _check(self, to_node: asyncio.StreamWriter) -> None:
        shown = _chain(to_node, "get_unverified_chain")
        own = x509.load_der_x509_certificate(shown[0])
        units = own.subject.get_attributes_for_oid(x509.NameOID.ORGANIZATIONAL_UNIT_NAME)
        if all(it.value != _NODE_UNIT for it in units):
            raise ValueError("it is no node: its certificate is a client's")
        if self._trust.is_revoked(own, shown):
            raise ValueError("the node's certificate is revoked")


def _chain(to_node: asyncio.StreamWriter, method: str) -> list[bytes]:
    # Before Python 3.13 these have no public names.
    chain = getattr(to_node.get_extra_info("ssl_object")._sslobj, method)()
    return [ssl.PEM_cert_to_DER_cert(it.public_bytes()) for it in chain]


if sys.platform == "linux":

    def _bind(listener: socket.socket) -> str:
        """An abstract name needs no folder, which a container may not have."""
        name = f"stratum-{secrets.token_hex(16)}"
        listener.bind(f"\0{name}")
        return f"unix-abstract:{name}"

    def _is_this_user(peer: asyncio.StreamWriter) -> bool:
        credentials = peer.get_extra_info("socket").getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        user: int = struct.unpack("iII", credentials)[1]
        return user == os.geteuid()

else:
    # By the process that made them. They go after the exit handlers of whoever imports this module.
    _folders: dict[int, str] = {}

    @atexit.register
    def _remove_folder() -> None:
        if folder := _folders.get(os.getpid()):
            shutil.rmtree(folder, ignore_errors=True)

    def _bind(listener: socket.socket) -> str:
        if not os.path.isdir(_folders.get(os.getpid(), "")):
            _folders[os.getpid()] = tempfile.mkdtemp(prefix="stratum-")
        path = f"{_folders[os.getpid()]}/{secrets.token_hex(8)}"
        listener.bind(path)
        return f"unix:{path}"

    def _is_this_user(peer: asyncio.StreamWriter) -> bool:
        """No other can enter the folder."""
        return True


async def _copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter, until: float) -> None:
    with contextlib.suppress(OSError):
        while (data := await source.read(1 << 18)) and time.time() < until:
            sink.write(data)
            await sink.drain()
