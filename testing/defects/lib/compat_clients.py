"""More of the etcd and ZooKeeper protocols than `wire` has, and the real servers as controls.

With CONTROL=1 a script that uses `servers()` runs against Debian's etcd or ZooKeeper in place of Stratum.
"""
import atexit
import os
import queue
import shutil
import struct
import subprocess
import tempfile
import time

from . import wire
from .cluster import BASE_PORT, Cluster
from .script import in_background, need, wait_for
from .wire import field, fields, framed, i32, i64, string

IS_CONTROL = bool(os.environ.get("CONTROL"))


# Servers

def _run_control(argv_of):
    folder = tempfile.mkdtemp(prefix="stratum-defect-")
    server = subprocess.Popen(argv_of(folder), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(lambda: (server.kill(), server.wait(), shutil.rmtree(folder, ignore_errors=True)))
    return "127.0.0.1", BASE_PORT


def _real_etcd(folder):
    client, peer = (f"http://127.0.0.1:{BASE_PORT + k}" for k in (0, 1))
    return ["etcd", f"--data-dir={folder}/data", f"--listen-client-urls={client}", f"--advertise-client-urls={client}",
            f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}", f"--initial-cluster=default={peer}"]


def _real_zookeeper(folder):
    return ["java", "-Dzookeeper.admin.enableServer=false", "-Dzookeeper.extendedTypesEnabled=true",
            "-cp", os.environ.get("ZOOKEEPER_CLASSPATH", "/usr/share/java/zookeeper.jar"),
            "org.apache.zookeeper.server.ZooKeeperServerMain", str(BASE_PORT), folder, "2000", "0"]


def _answers(connect):
    try:
        return connect()
    except OSError:
        return None


def servers(door, **options):
    """(the cluster, or None for a control; the addresses of `door`, which is "etcd" or "zookeeper")"""
    if not IS_CONTROL:
        cluster = Cluster(**options)
        return cluster, [cluster._address(node, door) for node in cluster.nodes]
    address = _run_control(_real_etcd if door == "etcd" else _real_zookeeper)
    probe = (lambda: Etcd(address, 2).put("~", "")) if door == "etcd" else (lambda: Session(address, timeout=2))
    need(wait_for(lambda: _answers(probe), 60), f"the real {door} did not start")
    return None, [address]


# etcd

DELETE, COMPACT = (f"/etcdserverpb.KV/{call}" for call in ("DeleteRange", "Compact"))
GRANT, REVOKE, KEEP_ALIVE, TIME_TO_LIVE = (
    f"/etcdserverpb.Lease/Lease{call}" for call in ("Grant", "Revoke", "KeepAlive", "TimeToLive"))
LOCK, UNLOCK = (f"/v3lockpb.Lock/{call}" for call in ("Lock", "Unlock"))


def first(message, number, default=0):
    return fields(message).get(number, [default])[0]


def revision_of(answer):
    return first(first(answer, 1, b""), 3)


def prefix(text):
    return field(1, text) + field(2, text[:-1] + chr(ord(text[-1]) + 1))


def put_request(key, value="", lease=0):
    return field(1, key) + field(2, value) + field(3, lease)


class Etcd(wire.Grpc):
    """Each call gives None if it was refused."""

    def __init__(self, address, timeout=30):
        super().__init__(address, None, timeout)

    def put(self, key, value="", lease=0):
        answer = self.call(wire.PUT, put_request(key, value, lease))
        return answer and revision_of(answer)

    def put_many(self, keys, value="", lease=0):
        """In Txns of an ordinary size, which are sent again if they are refused."""
        for i in range(0, len(keys), 125):
            request = wire.txn(field(2, put_request(key, value, lease)) for key in keys[i:i + 125])
            need(wait_for(lambda: self.call(wire.TXN, request) is not None, 20, 0.05), "ordinary puts are refused")

    def count(self, start):
        answer = self.call(wire.RANGE, prefix(start) + field(9, 1))
        return answer and first(answer, 4)

    def delete_prefix(self, start):
        """(how many, at which revision)"""
        answer = self.call(DELETE, prefix(start))
        return answer and (first(answer, 2), revision_of(answer))

    def grant(self, seconds, lease=0):
        answer = self.call(GRANT, field(1, seconds) + field(2, lease))
        return answer and first(answer, 2)


class Watches:
    """One watch stream on a connection of its own, which is read all the time.
    `answers` gets (when, watch ID, kind, revisions of its events), and then None if the stream ends."""

    def __init__(self, address, requests):
        self.etcd, self.answers = Etcd(address, None), queue.Queue()
        self.stream = self.etcd.open(wire.WATCH)
        for i in range(0, len(requests), 100):
            self.etcd.write(self.stream, b"".join(framed(field(1, request)) for request in requests[i:i + 100]))
            for _ in requests[i:i + 100]:
                answer = self.etcd.read(self.stream)
                need(answer is not None and first(answer, 3) and not first(answer, 4), "an ordinary watch was refused")
        in_background(self._listen)

    def _listen(self):
        try:
            while (message := self.etcd.read(self.stream)) is not None:
                answer = fields(message)
                revisions = [first(first(event, 2), 3) for event in answer.get(11, [])]
                kind = "cancelled" if 4 in answer else "events" if revisions else "progress"
                self.answers.put((time.monotonic(), answer.get(2, [0])[0], kind, revisions))
        except OSError:
            pass
        self.answers.put(None)

    def next(self, seconds):
        """The next answer, "ended", or None after that long."""
        try:
            return self.answers.get(timeout=max(0, seconds)) or "ended"
        except queue.Empty:
            return None


# ZooKeeper

DELETE_NODE, GET_DATA, PING, GET_ALL_CHILDREN_NUMBER = 2, 4, 11, 104
NO_NODE, NODE_EXISTS = -101, -110
CREATED, DELETED, DATA_CHANGED, CHILDREN_CHANGED = 1, 2, 3, 4


class Session(wire.Connection):
    """Like `wire.ZooKeeper`, with a timeout of one's choice, and it can resume another's session.
    `events` gathers (kind, path). `is_expired` if the server said so in the handshake."""

    def __init__(self, address, seconds=40, resume=None, timeout=60):
        super().__init__(address, None, timeout)
        self.xid, self.events = 0, []
        self.zxid, self.id, self.password = (resume.zxid, resume.id, resume.password) if resume else (0, 0, bytes(16))
        self.socket.sendall(string(i32(0) + i64(self.zxid) + i32(seconds * 1000) + i64(self.id) + string(self.password)))
        welcome = self.frame()
        _, milliseconds, self.id = struct.unpack(">iiq", welcome[:16])
        self.password, self.is_expired = welcome[20:36], milliseconds == 0
        self.granted_seconds = milliseconds / 1000

    def frame(self):
        return self.take(int.from_bytes(self.take(4), "big"))

    def request(self, operation, body=b""):
        """The bytes to send."""
        self.xid += operation != PING
        return string(i32(-2 if operation == PING else self.xid) + i32(operation) + body)

    def send(self, operation, body=b""):
        self.socket.sendall(self.request(operation, body))

    def next(self):
        """(xid, error code, body) of whatever comes next."""
        frame = self.frame()
        xid, zxid, error = struct.unpack(">iqi", frame[:16])
        self.zxid = max(self.zxid, zxid if xid > 0 else 0)
        if xid == -1:
            self.events.append((int.from_bytes(frame[16:20], "big"), frame[28:].decode()))
        return xid, error, frame[16:]

    def call(self, operation, body=b""):
        """(error code, body)"""
        self.send(operation, body)
        while (answer := self.next())[0] < 0:
            pass
        return answer[1:]

    def make(self, path, flags=0, rights=wire.OPEN_ACL):
        return self.call(wire.CREATE, wire.create(path, rights, flags))[0]

    def make_many(self, paths):
        for i in range(0, len(paths), 500):
            error, results = self.call(wire.MULTI, wire.multi(wire.CREATE, map(wire.create, paths[i:i + 500])))
            need(error == 0 and results[:4] != i32(-1), "ordinary creates are refused")

    def exists(self, path, watch=False):
        return self.call(wire.EXISTS, string(path) + bytes([watch]))[0] == 0
