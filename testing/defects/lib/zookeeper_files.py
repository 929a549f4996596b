"""ZooKeeper's files, a real ensemble that writes them, and whole trees as a client sees them."""
import os
import re
import struct
import zlib
from pathlib import Path

from . import wire
from .cluster import BASE_PORT
from .compat_clients import GET_DATA, Session
from .import_sources import attempt, srvr
from .script import need, wait_for
from .wire import string

LOG_HEADER_BYTES = 16


def numbered(data, kind):
    """The logs or the snapshots of a dataDir, oldest first."""
    return sorted(Path(data, "version-2").glob(f"{kind}.*"), key=lambda path: int(path.suffix[1:], 16))


def records(log):
    """(offset, transaction) for each. A record is a checksum of 8 bytes, a length of 4, the transaction and a B."""
    with open(log, "rb") as file:
        file.seek(LOG_HEADER_BYTES)
        found = []
        while len(head := file.read(12)) == 12 and (length := int.from_bytes(head[8:], "big")):
            found.append((file.tell() - 12, file.read(length + 1)[:-1]))
    return found


def overwrite(path, offset, data):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(data)


def replace_record(log, offset, transaction):
    overwrite(log, offset, struct.pack(">qi", zlib.adler32(transaction), len(transaction)) + transaction)


def children(session, path):
    """Their names in order, or None if the call fails."""
    error, body = session.call(wire.GET_CHILDREN, string(path) + b"\0")
    names, at = [], 4
    while at < len(body):
        end = at + 4 + int.from_bytes(body[at:at + 4], "big")
        names.append(body[at + 4:end].decode())
        at = end
    return None if error else sorted(names)


def tree(session, path="/"):
    """{path: its data and Stat, as bytes} for all below `path`, but for /zookeeper."""
    found = {}
    for child in (f"{path.rstrip('/')}/{name}" for name in children(session, path) or []):
        if child != "/zookeeper":
            found |= {child: session.call(GET_DATA, string(child) + b"\0"), **tree(session, child)}
    return found


class Member:
    def __init__(self, cluster, number):
        self.cluster, self.number, self.data = cluster, number, f"{cluster.root}/member{number}"
        self.address = ("127.0.0.1", BASE_PORT + 24 + number)
        os.mkdir(self.data)
        Path(self.data, "myid").write_text(f"{number}\n")
        servers = [f"server.{k}=127.0.0.1:{BASE_PORT + 27 + k}:{BASE_PORT + 30 + k}" for k in (1, 2, 3)]
        Path(f"{self.data}.cfg").write_text("\n".join([
            "tickTime=2000", "initLimit=10", "syncLimit=5", f"dataDir={self.data}", f"clientPort={self.address[1]}",
            "clientPortAddress=127.0.0.1", "admin.enableServer=false", "4lw.commands.whitelist=srvr", *servers, ""]))

    def start(self):
        self.process = self.cluster.spawn(
            "java", "-Xmx256m", "-cp", os.environ.get("ZOOKEEPER_CLASSPATH", "/usr/share/java/zookeeper.jar"),
            "org.apache.zookeeper.server.quorum.QuorumPeerMain", f"{self.data}.cfg", output=f"member{self.number}.log")

    def stop(self):
        self.process.terminate()
        self.process.wait(30)

    def srvr(self):
        return srvr(self.address)

    def mode(self):
        said = self.srvr()
        return next((mode for mode in ("leader", "follower") if f"Mode: {mode}" in said), None)


class Ensemble:
    """Three real servers. They end with the cluster."""

    def __init__(self, cluster):
        self.members = [Member(cluster, number) for number in (1, 2, 3)]
        self.start()

    def start(self):
        for member in self.members:
            member.start()
        need(wait_for(lambda: all(member.mode() for member in self.members), 90), "the ensemble elects nobody")
        self.leader = next(member for member in self.members if member.mode() == "leader")
        self.followers = [member for member in self.members if member is not self.leader]

    def make(self, paths):
        session = need(wait_for(lambda: attempt(lambda: Session(self.leader.address, timeout=10)), 30), "the leader takes no session")
        need(all(session.make(path) == 0 for path in paths), "ZooKeeper refuses a create")
        session.call(wire.CLOSE_SESSION)

    def stop(self):
        """In the order that the guide gives."""
        self.last_zxid = need(re.search(r"Zxid: (\w+)", self.leader.srvr()), "the leader shows no zxid")[1]
        for member in [*self.followers, self.leader]:
            member.stop()
