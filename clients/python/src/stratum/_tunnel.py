"""TLS to a node for a client that has revocation lists.

grpcio takes no such list, and does not show a server's certificate. So it speaks in the clear to a socket
that serves only this user, and the `ssl` module carries that to the node.
"""

import asyncio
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
import weakref
from concurrent.futures import Future

from cryptography import x509

from ._tls import Revoked, Tls


class Tunnel:
    def __init__(self, address: str, tls: Tls, revoked: Revoked) -> None:
        self._address = address
        self._revoked = revoked
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        self._context.load_verify_locations(tls.ca)
        self._context.load_cert_chain(tls.cert, tls.key)
        self._context.set_alpn_protocols(["h2"])
        self.failure: str | None = None
        """Why the last connection was not made. gRPC sees only that it was closed."""

        listener = socket.socket(socket.AF_UNIX)
        self.target, folder = _bind(listener)
        listener.listen()
        closed: Future[None] = Future()
        self.close = weakref.finalize(self, _close, folder, closed, os.getpid())
        serving = self._serve(listener, closed)
        threading.Thread(target=asyncio.run, args=[serving], daemon=True).start()

    async def _serve(self, listener: socket.socket, closed: Future[None]) -> None:
        with contextlib.closing(await asyncio.start_unix_server(self._carry, sock=listener)):
            await asyncio.wrap_future(closed)

    async def _carry(self, from_client: asyncio.StreamReader, to_client: asyncio.StreamWriter) -> None:
        host, _, port = self._address.rpartition(":")
        with contextlib.suppress(asyncio.CancelledError), contextlib.ExitStack() as ends:
            ends.callback(to_client.close)
            if not _is_this_user(to_client):
                return
            try:
                from_node, to_node = await asyncio.open_connection(host.strip("[]"), port, ssl=self._context)
                ends.callback(to_node.transport.abort)
                self._check(to_node)
            except (OSError, ValueError) as error:
                self.failure = str(error)
                return
            self.failure = None
            copies = map(asyncio.create_task, [_copy(from_client, to_node), _copy(from_node, to_client)])
            await asyncio.wait(list(copies), return_when=asyncio.FIRST_COMPLETED)

    def _check(self, to_node: asyncio.StreamWriter) -> None:
        # Before Python 3.13 this has no public name.
        for link in to_node.get_extra_info("ssl_object")._sslobj.get_verified_chain():
            certificate = x509.load_pem_x509_certificate(link.public_bytes().encode())
            if (certificate.issuer, certificate.serial_number) in self._revoked:
                raise ValueError("the node's certificate is revoked")


if sys.platform == "linux":

    def _bind(listener: socket.socket) -> tuple[str, str | None]:
        """An abstract name needs no folder, which a container may not have."""
        name = f"stratum-{secrets.token_hex(16)}"
        listener.bind(f"\0{name}")
        return f"unix-abstract:{name}", None

    def _is_this_user(peer: asyncio.StreamWriter) -> bool:
        credentials = peer.get_extra_info("socket").getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        user: int = struct.unpack("iII", credentials)[1]
        return user == os.geteuid()

else:

    def _bind(listener: socket.socket) -> tuple[str, str | None]:
        folder = tempfile.mkdtemp(prefix="stratum-")
        listener.bind(f"{folder}/node")
        return f"unix:{folder}/node", folder

    def _is_this_user(peer: asyncio.StreamWriter) -> bool:
        """No other can enter the folder."""
        return True


async def _copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError):
        while data := await source.read(1 << 18):
            sink.write(data)
            await sink.drain()


def _close(folder: str | None, closed: Future[None], process: int) -> None:
    """A forked process leaves its parent's tunnel alone."""
    if process == os.getpid():
        closed.set_result(None)
        if folder:
            shutil.rmtree(folder, ignore_errors=True)
