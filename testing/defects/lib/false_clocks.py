"""A cluster whose nodes' clocks can be set wrong, made to drift, or stopped while they run. The machine's clocks are untouched."""
import ctypes
import mmap
import signal
import tempfile
import time
from pathlib import Path

from . import wire
from .cluster import Cluster
from .script import need, sh, wait_for

WALL, STEADY, SINCE, UNTIL, PPM, PID, BOOT = range(7)
CREATE_TTL, WITH_TTL, NO_NODE = 21, 5, -101


class ClockedCluster(Cluster):
    def __init__(self, nodes=5, ahead=None, **options):
        """ahead: by a node's name, the seconds by which its wall clock is wrong from the start."""
        self.scratch, self.errors = tempfile.TemporaryDirectory(prefix="stratum-defect-"), {}
        shim = f"{self.scratch.name}/false_clocks.so"
        sh("cc", "-O2", "-shared", "-fPIC", "-o", shim, str(Path(__file__).with_suffix(".c")), "-ldl")
        for name in (f"n{i + 1}" for i in range(nodes)):
            with open(f"{self.scratch.name}/{name}", "w+b") as file:
                file.truncate(56)
                self.errors[name] = (ctypes.c_int64 * 7).from_buffer(mmap.mmap(file.fileno(), 56))
            self.errors[name][WALL] = int((ahead or {}).get(name, 0) * 1e9)
        super().__init__(nodes=nodes, env={"LD_PRELOAD": shim, "CLOCKS_DIR": self.scratch.name}, **options)
        need(all(self.errors[node.id][PID] == node.pid for node in self.nodes), "the nodes do not use the false clocks")

    def set_wall_clock(self, node, seconds_ahead):
        self.errors[node.id][WALL] = int(seconds_ahead * 1e9)

    def drift(self, node, share):
        """From now its steady clocks run fast by that share, or slow if it is negative. Once for each node."""
        error = self.errors[node.id]
        error[SINCE], error[UNTIL], error[PPM] = time.monotonic_ns(), 2**62, int(share * 1e6)

    def end_drift(self, node):
        self.errors[node.id][UNTIL] = time.monotonic_ns()

    def leap(self, node, seconds):
        """Its steady clocks jump ahead."""
        self.errors[node.id][STEADY] += int(seconds * 1e9)

    def set_steady_clock_back(self, node, seconds):
        """Only the one that the program reads. If the one of its timers went back too, every new timer would fire at once."""
        self.errors[node.id][BOOT] -= int(seconds * 1e9)

    def pause(self, node, seconds, with_clocks=True, clocks=(STEADY,)):
        """With `with_clocks` those `clocks` stand still meanwhile. Any other is right again when it wakes."""
        node.send(signal.SIGSTOP)
        tasks = Path(f"/proc/{node.pid}/task")
        need(wait_for(lambda: all(") T " in it.read_text() for it in tasks.glob("*/stat")), 10, 0.002), f"{node} does not stop")
        stopped = time.monotonic_ns()
        time.sleep(seconds)
        lost = with_clocks * (time.monotonic_ns() - stopped)
        for clock in clocks:
            self.errors[node.id][clock] -= lost
        node.send(signal.SIGCONT)


class Mortals:
    """A row of the table `t` and a ZooKeeper node, each with a time to live. A write that is refused is left out."""

    def __init__(self, cluster, node, name, ttl, kinds=("row", "TTL node"), session=None):
        self.cluster, self.name, self.ttl, self.sent = cluster, name, ttl, {}
        self.row = f"/v1/tables/t/rows/{name}/s"
        if "row" in kinds:
            sent = time.monotonic()
            if cluster.http("PUT", f"{self.row}?ttl_ms={int(ttl * 1000)}", {"v": 1}, node=node, timeout=10)[0] == 200:
                self.sent["row"] = sent
        if "TTL node" in kinds:
            own = session or cluster.zookeeper(node, timeout=10)
            sent = time.monotonic()
            if own.call(CREATE_TTL, wire.create(f"/{name}", flags=WITH_TTL) + wire.i64(int(ttl * 1000)))[0] == 0:
                self.sent["TTL node"] = sent
            if not session:
                own.call(wire.CLOSE_SESSION)

    def is_gone(self, kind, node, session):
        if kind == "row":
            return self.cluster.http("GET", self.row, node=node)[0] == 404
        return session.call(wire.EXISTS, wire.string(f"/{self.name}") + b"\0")[0] == NO_NODE

    def early_ends(self, node, seconds=None, slack=0.02):
        """Looks until they are due, or for so long. Each life is counted from before its write to after its absence was seen."""
        session = "TTL node" in self.sent and self.cluster.zookeeper(node, timeout=10)
        left, problems = dict(self.sent), []
        deadline = time.monotonic() + seconds if seconds else max(left.values(), default=0) + self.ttl
        while left and time.monotonic() < deadline:
            for kind in list(left):
                if self.is_gone(kind, node, session) and (lasted := time.monotonic() - left.pop(kind)) < self.ttl - slack:
                    problems.append(f"a {kind} with {self.ttl} s to live was gone after {lasted:.2f} s")
            time.sleep(0.005)
        if session:
            session.call(wire.CLOSE_SESSION)
        return problems
