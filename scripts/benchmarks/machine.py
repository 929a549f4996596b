"""A cluster of processes on this machine, and what they use of it."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.request import urlopen

Json = dict[str, Any]

STRATUM = os.environ.get("STRATUM", str(Path(__file__).resolve().parents[2] / "target/release/stratum"))
BASE_PORT = 18500
ANSWER_SECONDS = 10


def settle() -> None:
    """Keeps the last run's dirty pages and deletions out of the next one's syncs."""
    os.sync()
    time.sleep(1)


class Cluster:
    def __init__(self, file: Path) -> None:
        self.file = file
        self.nodes: list[Json] = json.loads(file.read_text())["nodes"]
        self.restarted: list[subprocess.Popen[bytes]] = []

    def command(self, *arguments: object) -> list[str]:
        return [STRATUM, *map(str, arguments), "--cluster", str(self.file)]

    def status(self, node: Json | None = None) -> Json:
        return dict(json.loads(get(node or self.nodes[0], "/v1/status")))

    def node(self, name: str) -> Json:
        return next(node for node in self.nodes if node["id"] == name)

    def counter(self, name: str) -> float:
        """A metric's sum over all nodes."""
        lines = (line for node in self.nodes for line in get(node, "/metrics").splitlines())
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name))

    def cpu_seconds(self) -> float:
        return sum(map(cpu_seconds, self.nodes))

    def follower(self) -> Json:
        shard = self.status()["shards"][0]
        leaders = [shard["sequencer"], *shard["leaseholders"]]
        return [node for node in self.nodes if node["id"] not in leaders][-1]

    def send(self, number: signal.Signals, nodes: Iterable[Json]) -> None:
        for node in filter(is_running, nodes):
            os.kill(node["pid"], number)

    def restart(self, nodes: Sequence[Json]) -> None:
        """Kills those that still run, and starts them all."""
        self.send(signal.SIGKILL, nodes)
        while any(map(has_threads, nodes)):
            time.sleep(0.01)
        for node in nodes:
            with open(self.file.with_name(f"{node['id']}.log"), "a") as log:
                self.restarted.append(subprocess.Popen(node["argv"], stdin=subprocess.DEVNULL, stdout=log, stderr=log))
            node["pid"] = self.restarted[-1].pid

    def await_healthy(self, seconds: float) -> bool:
        deadline, left = time.monotonic() + seconds, list(self.nodes)
        while left and time.monotonic() < deadline:
            try:
                get(left[-1], "/healthz")
                left.pop()
            except OSError:
                time.sleep(0.1)
        return not left


def get(node: Json, path: str) -> str:
    with urlopen(f"http://{node['http']}{path}", timeout=ANSWER_SECONDS) as answer:
        return str(answer.read().decode())


def is_running(node: Json) -> bool:
    """False once it has died, even if its process ID is another's by now."""
    with suppress(OSError):
        return bool(Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1] == node["argv"])
    return False


def stat(node: Json) -> list[str]:
    """The fields of its /proc/PID/stat, or none if it is gone."""
    with suppress(OSError):
        return Path(f"/proc/{node['pid']}/stat").read_text().split()
    return []


def has_threads(node: Json) -> bool:
    """A process that was killed keeps its ports until its last thread has ended."""
    fields = stat(node)
    return bool(fields) and (fields[2] != "Z" or int(fields[19]) > 1)


def cpu_seconds(node: Json) -> float:
    """By its clock of CPU time, since an idle node uses less than the ticks in /proc can show."""
    with suppress(OSError):
        return time.clock_gettime((~node["pid"] << 3) | 2)
    return 0


def peak_mib(node: Json) -> int:
    """The most memory that its process has held."""
    lines = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM:"))


@dataclass
class Usage:
    """Each node's cores, and the whole machine's TCP, over some time."""

    cores: dict[str, float]
    packets_per_second: float
    dials_per_second: float
    connections: int

    def __str__(self) -> str:
        cores = f"{sum(self.cores.values()):.2f} cores (the busiest node {max(self.cores.values()):.2f})"
        return f"{cores}, {self.packets_per_second:.0f} packets/s, {self.connections} connections, {self.dials_per_second:.0f} dials/s"


class Meter:
    """Measures from when it is made."""

    def __init__(self, nodes: Sequence[Json]) -> None:
        self.nodes, self.began, self.tcp = nodes, time.monotonic(), tcp_counters()
        self.cpu = [cpu_seconds(node) for node in nodes]

    def read(self) -> Usage:
        seconds, tcp = time.monotonic() - self.began, tcp_counters()
        cores = {node["id"]: max(cpu_seconds(node) - before, 0) / seconds for node, before in zip(self.nodes, self.cpu, strict=True)}
        packets, dials = ((tcp[it] - self.tcp[it]) / seconds for it in ("OutSegs", "ActiveOpens"))
        return Usage(cores, packets, dials, tcp["CurrEstab"] // 2)


def tcp_counters() -> dict[str, int]:
    names, values = (line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return dict(zip(names, map(int, values), strict=True))


@contextmanager
def cluster(*options: str, kept_in: str = "") -> Iterator[Cluster]:
    """Five nodes, unless these options of `stratum up` say otherwise."""
    with tempfile.TemporaryDirectory() as scratch, tempfile.TemporaryFile("w+") as log:
        folder = kept_in or scratch
        (file := Path(folder, "cluster.json")).unlink(missing_ok=True)
        command = [STRATUM, "up", "--dir", folder, "--own-addresses", f"--base-port={BASE_PORT}", *options]
        up = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=log)
        nodes = None
        try:
            while not file.exists():
                if up.poll() is not None:
                    log.seek(0)
                    sys.exit(log.read()[-500:])
                time.sleep(0.1)
            yield (nodes := Cluster(file))
        finally:
            up.terminate()
            for process in nodes.restarted if nodes else []:
                process.kill()
                process.wait()
            up.wait()
