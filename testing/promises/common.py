"""The cluster and the verdicts of ../defects/lib, and a load that remembers what it was told."""
import contextlib
import itertools
import os
import re
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "defects"))

from lib import STRATUM, Cluster, fail, in_background, need, say, sh, succeed, verdict, wait_for, wire  # noqa: F401
from lib import cluster as clusters

SMALL = {"store_memory_mib": 64, "threads": 2, "flush_every": "1s"}


class Load:
    """Writes new keys to each database through each node, and never retries. The table `t` must exist."""

    def __init__(self, cluster, nodes=None, databases=("table", "namespace", "kv"), pause=0.01):
        self.cluster, self.pause, self.is_running, self.numbers = cluster, pause, True, itertools.count()
        self.saved, self.errors = {database: [] for database in databases}, []
        self.threads = [in_background(self._write, database, node) for database in databases for node in nodes or cluster.nodes]

    def _writer(self, database, node):
        """A function that writes one key, and returns None or the error."""
        if database == "namespace":
            session = self.cluster.zookeeper(node, timeout=20)
            return lambda key: session.call(wire.CREATE, wire.create(f"/{key}"))[0] or None
        if database == "kv":
            etcd = self.cluster.etcd(node, timeout=20)
            return lambda key: "failed" if etcd.call(wire.PUT, wire.field(1, key)) is None else None

        def put(key):
            answer = self.cluster.http("PUT", f"/v1/tables/t/rows/{key}/s", {"v": key}, node=node, timeout=20)
            return None if answer[0] == 200 else answer
        return put

    def _write(self, database, node):
        write = None
        while self.is_running:
            key = f"k{next(self.numbers)}"
            try:
                write = write or self._writer(database, node)
                error = write(key)
            except OSError as broken:
                write, error = None, repr(broken)
            self.errors.append((database, node, error)) if error else self.saved[database].append(key)
            time.sleep(0.1 if error else self.pause)

    def count(self):
        return sum(map(len, self.saved.values()))

    def stop(self):
        self.is_running = False
        for thread in self.threads:
            thread.join()

    def lost(self, node=None):
        """Stops, and reads back. Says which acknowledged writes are gone, if any."""
        self.stop()
        need(all(self.saved.values()), "a database took no write")
        found = {database: set(getattr(self, f"_keys_of_{database}")(node)) for database in self.saved}
        gone = [key for database, keys in self.saved.items() for key in keys if key not in found[database]]
        return gone and f"{len(gone)} acknowledged writes are gone, such as {gone[0]}"

    def _keys_of_table(self, node):
        return keys_of_table(self.cluster, node)

    def _keys_of_namespace(self, node):
        _, children = self.cluster.zookeeper(node).call(wire.GET_CHILDREN, wire.string("/") + b"\0")
        return re.findall(r"k\d+", children.decode("latin-1"))

    def _keys_of_kv(self, node):
        answer = need(self.cluster.etcd(node).call(wire.RANGE, wire.field(1, "k") + wire.field(2, "l")), "kv cannot be read")
        return [wire.fields(pair)[1][0].decode() for pair in wire.fields(answer).get(2, [])]


def keys_of_table(cluster, node=None):
    """The partition of each row of the table `t`."""
    page = ""
    while page is not None:
        answer = cluster.ok("GET", f"/v1/tables/t/rows?limit=1000{page}", node=node)
        yield from (row["partition"] for row in answer["rows"])
        page = f"&page={answer['next']}" if answer.get("next") else None


def config_of(cluster, node):
    return Path(cluster.dir, f"{node}.toml")


def log_of(node):
    return Path(node.log).read_text(errors="replace")


def restart(node, program=None):
    node.stop(signal.SIGTERM)
    node.entry["argv"][0] = os.path.abspath(program or node.entry["argv"][0])
    node.start()


def power_off(cluster: Cluster, *nodes: clusters.Node) -> None:
    """Kills them and deletes their watermarks. What they had not synced is kept."""
    cluster.kill(*nodes)
    for watermark in Path("/dev/shm").glob("stratum-*/*"):
        with contextlib.suppress(FileNotFoundError):  # Another node may just have removed its own.
            if watermark.read_bytes().endswith(tuple(os.fsencode(os.path.realpath(node.data)) for node in nodes)):
                watermark.unlink()


def await_health(cluster, *among):
    need(wait_for(lambda: not cluster.unhealthy(*among), 90), f"{cluster.unhealthy(*among)} did not become healthy")


def shards_of(cluster, *among):
    return need(wait_for(lambda: cluster.status(*among), 30), "no node gives a status")["shards"]
