"""The nodes that a client knows, and the choice of one."""

import contextlib
import random
import socket
import threading
import time
import weakref
from collections.abc import Callable, Collection, Iterable

import grpc

from ._cluster import Cluster
from ._errors import Invalid, Unavailable
from ._tls import Credentials, Tls, Trust
from ._tunnel import Tunnel

SERVICE = "/stratum.table.v1.TableStore/"
_AVOID_SECONDS = 5.0
# What no route places goes to one of so many nodes. If a client in trouble tried every node, each
# would have to serve every client, and to forward to every shard.
_CONTACTS_MAX = 4
# At most one contact is replaced in this time.
_REPLACEMENT_SECONDS = 0.5
_RELOAD_SECONDS = 1.0
_PROBE_SECONDS = 3.0
_OPTIONS = [
    ("grpc.max_receive_message_length", 32 << 20),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # Finds a connection whose other end has vanished.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 10_000),
    ("grpc.http2.ping_timeout_ms", 10_000),
    ("grpc.http2.max_pings_without_data", 0),
    # A node allows a connection only so many streams, so clients do not share one.
    ("grpc.use_local_subchannel_pool", 1),
]


class Node:
    def __init__(self, address: str, trust: Trust | None) -> None:
        self.address = address
        self._avoided_until = 0.0
        self.tunnel: Tunnel | None = None
        if trust is None:
            self.channel = grpc.insecure_channel(address, _OPTIONS)
        else:
            self.tunnel = Tunnel(address, trust)
            options = [*_OPTIONS, ("grpc.default_authority", address)]
            self.channel = grpc.insecure_channel(self.tunnel.target, options)
            # An exit handler may still make calls.
            weakref.finalize(self, self.tunnel.close).atexit = False

    def answers_to(self, cluster: Cluster) -> bool:
        """The call names no table, so a node turns it down at once."""
        send: grpc.UnaryUnaryMultiCallable[bytes, bytes] = self.channel.unary_unary(SERVICE + "Routes")
        try:
            send(b"", timeout=_PROBE_SECONDS, metadata=cluster.metadata())
        except grpc.RpcError as failure:
            return failure.code() in (grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.PERMISSION_DENIED)
        return True

    def avoid(self) -> None:
        self._avoided_until = time.monotonic() + _AVOID_SECONDS

    def is_avoided(self) -> bool:
        return time.monotonic() < self._avoided_until

    def close(self) -> None:
        self.channel.close()
        if self.tunnel:
            self.tunnel.close()


class Nodes:
    """Those that the client was given, and those that routes have named."""

    def __init__(self, seeds: Iterable[str], tls: Tls | None) -> None:
        self._seeds = list(seeds)
        if not self._seeds or not all(it.rpartition(":")[2].isdigit() for it in self._seeds):
            raise Invalid(f"give one or more nodes, each as host:port, instead of {self._seeds}")
        if tls and not hasattr(socket, "AF_UNIX"):
            raise Invalid("TLS needs Unix sockets, which this Python lacks; on Windows, use WSL")
        self._lock = threading.Lock()
        self._is_closed = False
        self.cluster = Cluster(self._seeds)
        self._credentials = Credentials(tls) if tls else None
        self._trust = self._credentials.trust if self._credentials else None
        self._next_reload = time.monotonic() + _RELOAD_SECONDS
        self._known: dict[str, Node | None] = {it: Node(it, self._trust) for it in self._seeds}
        self._contacts = random.sample(list(self._known), min(len(self._known), _CONTACTS_MAX))
        self._next_replacement = 0.0

    def shares_a_seed_with(self, other: "Nodes") -> bool:
        return any(it in other._seeds for it in self._seeds)

    def learn(self, addresses: Iterable[str]) -> None:
        with self._lock:
            self._known = dict.fromkeys(addresses) | self._known

    def note_refusal(self, address: str, message: str) -> None:
        """For one by a node of another cluster, which may be a restored one."""
        if rival := self.cluster.note_refusal(address, message):
            # Python 3.12 starts no thread for an exit handler.
            with contextlib.suppress(RuntimeError):
                threading.Thread(target=self._follow_if_gone, args=[rival], daemon=True).start()

    def _follow_if_gone(self, rival: str) -> None:
        with self._lock:
            known, trust = list(self._known), self._trust
        for address in known:
            # A connection of its own, since a change of credentials closes the others.
            with contextlib.closing(Node(address, trust)) as node:
                if self._is_closed or node.answers_to(self.cluster):
                    return
        self.cluster.follow(rival)

    def pick(self, tried: Collection[str], hinted: Iterable[str] = ()) -> Node:
        """The first good one of `hinted`, or else a contact, since any node serves any call."""
        self.reload_credentials()
        with self._lock:
            if self._is_closed:
                raise Invalid("the client is closed; make a new one")

            def is_good(address: str) -> bool:
                node = self._known.get(address)
                return address not in tried and not (node and node.is_avoided())

            hinted = list(hinted)
            address = next(filter(is_good, hinted), None)
            if address is None:
                self._replace_a_contact(is_good)
                address = random.choice(
                    list(filter(is_good, self._contacts))
                    or [it for it in hinted + self._contacts if it not in tried]
                    or self._contacts
                )
            try:
                node = self._known[address] = self._known.get(address) or Node(address, self._trust)
            except RuntimeError as error:
                # A tunnel needs a thread, which Python 3.12 does not start for an exit handler.
                if not (made := list(filter(None, self._known.values()))):
                    raise Unavailable(str(error)) from None
                return random.choice(made)
            return node

    def reload_credentials(self) -> None:
        """A change ends every connection, since any may have lost its trust."""
        with self._lock:
            if self._credentials is None or time.monotonic() < self._next_reload:
                return
            self._next_reload = time.monotonic() + _RELOAD_SECONDS
            self._credentials.reload()
            if self._trust is not self._credentials.trust:
                self._trust = self._credentials.trust
                for node in filter(None, self._known.values()):
                    node.close()
                self._known = dict.fromkeys(self._known)

    def _replace_a_contact(self, is_good: Callable[[str], bool]) -> None:
        """Only the seeds are known to be within the client's reach, so they come first."""
        failed = next((it for it in self._contacts if not is_good(it)), None)
        if failed is None or time.monotonic() < self._next_replacement:
            return
        self._next_replacement = time.monotonic() + _REPLACEMENT_SECONDS
        others = [it for it in self._seeds if it not in self._contacts and is_good(it)]
        if not others and not any(map(is_good, self._contacts)):
            others = list(filter(is_good, self._known))
        if others:
            self._contacts.append(random.choice(others))
        if len(self._contacts) > (_CONTACTS_MAX if failed in self._seeds else 1):
            self._contacts.remove(failed)

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
        for node in filter(None, self._known.values()):
            node.close()
