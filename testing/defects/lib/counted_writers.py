"""Clients that write without pause, and find out whether any write took effect unanswered."""
import struct
import threading
import time
from collections.abc import Callable

from .cluster import Cluster, Node
from .compat_clients import Etcd, Session
from .script import in_background, need
from .wire import EXISTS, SET_DATA, set_data, string


class CountedWriters:
    """A ZooKeeper session and an etcd client at each of `nodes`. Each connects to the same node again when it is sent away."""

    def __init__(self, cluster: Cluster, nodes: list[Node], pause: float = 0) -> None:
        self.cluster, self.pause, self.is_running = cluster, pause, True
        self.answered: dict[str, int] = {}
        self.unanswered_keys: list[str] = []
        self.expired: list[Node] = []
        self.reconnections = 0
        self.threads: list[threading.Thread] = [in_background(write, node) for node in nodes for write in (self._set, self._put)]

    def _keep_calling(self, connect: Callable[[], None], call: Callable[[], None]) -> None:
        while self.is_running:
            try:
                connect()
                while self.is_running:
                    call()
                    time.sleep(self.pause)
            except OSError:
                self.reconnections += 1
                time.sleep(0.05)

    def _set(self, node: Node) -> None:
        address, path = self.cluster._address(node, "zookeeper"), f"/counted-{node}"
        session = Session(address, 10)
        need(session.make(path) == 0, "an ordinary create is refused")
        self.answered[path] = 0

        def resume() -> None:
            nonlocal session
            session = Session(address, 10, resume=session)
            if session.is_expired:
                self.expired.append(node)
                self.is_running = False

        def call() -> None:
            self.answered[path] += session.call(SET_DATA, set_data(path, "x"))[0] == 0

        self._keep_calling(resume, call)

    def _put(self, node: Node) -> None:
        etcd, count = None, 0

        def connect() -> None:
            nonlocal etcd
            etcd = Etcd(self.cluster._address(node, "etcd"))

        def call() -> None:
            nonlocal count
            assert etcd is not None
            if etcd.must_go:
                etcd.hang_up()
                raise ConnectionError("the node sent GOAWAY")
            count += 1
            self.unanswered_keys.append(key := f"{node}/{count}/")
            if etcd.put(key):
                self.unanswered_keys.remove(key)

        self._keep_calling(connect, call)

    def problems(self) -> list[str]:
        """Stops. A call that crosses a hang-up is lost in both protocols, but must then have had no effect."""
        self.is_running = False
        for thread in self.threads:
            thread.join()
        reader, etcd = Session(self.cluster._address(None, "zookeeper")), Etcd(self.cluster._address(None, "etcd"))
        versions = {path: struct.unpack(">i", reader.call(EXISTS, string(path) + b"\0")[1][32:36])[0] for path in self.answered}
        need(self.answered and min(self.answered.values()) > 10, "the writers did not get through")
        sets = sum(abs(versions[path] - count) for path, count in self.answered.items())
        puts = sum(bool(etcd.count(key)) for key in self.unanswered_keys)
        found = {"ZooKeeper writes took effect unanswered": sets, "etcd writes took effect unanswered": puts, "live sessions expired": len(self.expired)}
        return [f"{count} {what}" for what, count in found.items() if count]
