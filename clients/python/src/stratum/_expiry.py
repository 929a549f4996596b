"""Tells when the certificate on a connection that gRPC has made expires.

grpcio shows a server's certificate only in channelz, its record of connections. These are the functions
that grpcio-channelz serves. They give JSON, and raise ValueError for what is gone.
"""

import base64
import contextlib
import json
import math
import time
from collections.abc import Callable, Iterator
from urllib.parse import unquote

import grpc
from cryptography import x509
from grpc._cython import cygrpc  # type: ignore[attr-defined]

from ._tls import end_of

_LOOK_SECONDS = 1.0


class Expiry:
    """Of the connections of one channel."""

    # IDs only grow, so every later channel has a higher one.
    _last_id = 0

    def __init__(self, address: str, make_channel: Callable[[], grpc.Channel]) -> None:
        before = Expiry._last_id
        self.channel = make_channel()
        # A channel does not tell its ID. Another one to this address costs at most a needless reconnect.
        self._ids = list(_channels_to(address, before + 1))
        Expiry._last_id = max(self._ids, default=before)
        self._ends: dict[int, float] = {}
        """By socket."""
        self._next_look = 0.0

    def has_come(self) -> bool:
        if time.monotonic() >= self._next_look:
            self._next_look = time.monotonic() + _LOOK_SECONDS
            known, self._ends = self._ends, {}
            for channel in self._ids:
                with contextlib.suppress(ValueError, KeyError):
                    self._ends |= {it: known.get(it) or _end_on(it) for it in _sockets_of(channel)}
        return time.time() >= min(self._ends.values(), default=math.inf)


def _channels_to(address: str, start: int) -> Iterator[int]:
    with contextlib.suppress(ValueError, KeyError):
        while page := json.loads(cygrpc.channelz_get_top_channels(start)).get("channel"):
            for channel in page:
                number = int(channel["ref"]["channelId"])
                start = max(start, number + 1)
                if unquote(channel["data"]["target"]).endswith(address):
                    yield number


def _sockets_of(channel: int) -> Iterator[int]:
    for ref in json.loads(cygrpc.channelz_get_channel(channel))["channel"].get("subchannelRef", []):
        subchannel = json.loads(cygrpc.channelz_get_subchannel(int(ref["subchannelId"])))["subchannel"]
        yield from (int(it["socketId"]) for it in subchannel.get("socketRef", []))


def _end_on(socket: int) -> float:
    tls = json.loads(cygrpc.channelz_get_socket(socket))["socket"]["security"]["tls"]
    # Older releases of grpcio use the second spelling.
    shown = tls.get("remoteCertificate") or tls["remote_certificate"]
    return end_of(x509.load_pem_x509_certificate(base64.b64decode(shown)))
