"""What an operator does to the cluster while the faults go on."""
import collections
import itertools
import random
import threading
import time

from common import in_background, say, wait_for
from faults import HANG_SECONDS
from lib.log_faults import start_etcd

SPLITS_MAX = 6
QUOTA_TARGETS = [("table", "t"), ("table", "users"), ("kv",), ("namespace",)]


class Operator:
    """An order that fails is given again, twice at most. Only those that succeed are counted."""

    def __init__(self, cluster, gateways, orders, backup):
        self.cluster, self.gateways, self.counts, self.stopping = cluster, gateways, collections.Counter(), threading.Event()
        self.etcd, self.turns = "switch" in orders and start_etcd(cluster), 0
        self.backup, self.restored_tables = backup, {}  # By the end of their names: their moment.
        self.thread = in_background(self._work, orders)

    def stop(self):
        self.stopping.set()
        self.thread.join()

    def _work(self, orders):
        for order in itertools.cycle(orders):
            name = "seal" if order == "split" and self.counts["split"] >= SPLITS_MAX else order
            for _ in range(3):
                if self.stopping.wait(random.uniform(1, 4)):
                    return
                status = self.cluster.status(*random.sample(self.cluster.nodes, len(self.cluster.nodes)))
                if status and getattr(self, name)(random.choice(status["shards"])["id"]):
                    self.counts[name] += 1
                    break
            self.turns += 1

    def _order(self, *words, timeout=25):
        code, text = self.cluster.cli(*words, timeout=timeout)
        say(int(time.time() * 1e6), *words, "->", code, text[:110].replace("\n", " "))
        return code == 0

    def _undo(self, *words):
        wait_for(lambda: self._order(*words), HANG_SECONDS, pause=1)

    def seal(self, shard):
        return self._order("shard", "seal", shard)

    def split(self, shard):
        return self._order("shard", "split", shard)

    def index(self, _):
        return self._order("table", "index", "t", "sum", *["--drop"] * (self.counts["index"] % 2))

    def lease(self, _):
        return self._order("layer", ("enable", "disable")[self.counts["lease"] % 2], "lease")

    def layer(self, shard):
        return self._order("layer", random.choice(["enable", "disable"]), random.choice(["batching", "observe"]), "--shard", shard)

    def replicas(self, shard):
        return self._order("shard", "replicas", shard, random.randint(5, len(self.cluster.nodes) - len(self.gateways)))

    def switch(self, shard):
        return self._order("log", "switch", shard, random.choice(["native", f"etcd://{self.etcd}"]))

    def move(self, shard):
        if self.gateways and shard == "s1":
            shard = "s2"
        has_moved = self._order("shard", "move", shard, ",".join(node.id for node in random.sample(self.cluster.nodes, 5)))
        self._order("shard", "unpin", shard)
        return has_moved

    def drain(self, _):
        is_drained = self._order("node", "drain", node := random.choice(self.cluster.nodes))
        self._undo("node", "drain", node, "--cancel")
        return is_drained

    def restore_tables(self, _):
        """A restore that a fault has cut short is given again."""
        code, text = self.cluster.cli("backup", "wait")
        suffix = f"-{time.monotonic_ns()}"

        def restore(table):
            words = ("table", "restore", table, self.backup, "--at", text.split()[-1], "--to", table + suffix)
            return any(self._order(*words, timeout=HANG_SECONDS) for _ in range(3))
        if is_done := code == 0 and all(map(restore, ("t", "users", "funds"))):
            self.restored_tables[suffix] = text.split()[-1]
        return is_done

    def _quota(self, *limit):
        were_set = [self._order("quota", "set", *target, *limit) for target in QUOTA_TARGETS]
        self.stopping.wait(6)
        for target in QUOTA_TARGETS:
            wait_for(lambda: self._order("quota", "remove", *target) or "no quota" in self.cluster.cli("quota", "remove", *target)[1], HANG_SECONDS, pause=1)
        return any(were_set)

    def rate_quota(self, _):
        return self._quota("--rate", 100)

    def space_quota(self, _):
        return self._quota("--space", "1KiB")
