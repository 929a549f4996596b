"""A replica that returns to a shard of uniform puts of 600 B, and the audit that it waits for."""

import json
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from urllib.request import Request, urlopen

from .by_referee import REFEREE, workload
from .machine import Cluster, Json, cluster, cpu_seconds, get, peak_mib

WARM_SECONDS, DOWN_SECONDS, AFTER_SECONDS = 8, 20, 8
DONOR_DOWN_SECONDS = 3
STEPS = re.compile(r"(\S+Z) .*snapshot::\w+: (.*)")


@dataclass
class Reading:
    at: float
    puts: float

    def rate_since(self, earlier: "Reading") -> float:
        return (self.puts - earlier.puts) / (self.at - earlier.at)


def read_puts(node: Json) -> Reading:
    """How many commands of tables the node has applied."""
    found = re.search(r'^stratum_\w*appl\w*{[^}]*"table"[^}]*} (\d+)$', get(node, "/metrics"), re.MULTILINE)
    return Reading(time.time(), float(found[1]) if found else 0)


def seconds_held_back(node: Json) -> dict[str, float]:
    """For how long each limit has held the node's writes back."""
    found = re.findall(r'^stratum_(?:write|drain)_wait_seconds_total{(?:[^}]*limit="(\w+)")?[^}]*} (\S+)$', get(node, "/metrics"), re.MULTILINE)
    return {limit or "drain": float(seconds) for limit, seconds in found}


def is_healthy(node: Json) -> bool:
    with suppress(OSError):
        return bool(get(node, "/healthz"))
    return False


def log_of(nodes: Cluster, node: Json) -> str:
    return nodes.file.with_name(f"{node['id']}.log").read_text(errors="replace")


def stored_bytes(node: Json) -> int:
    counted = subprocess.run(["du", "-sb", f"{node['data']}/stores"], capture_output=True, text=True)
    return int(counted.stdout.split()[0])


def puts(nodes: Cluster, rows: str, rate: str, seconds: float) -> list[str]:
    options = ["--no-load", "--filled", "--zipf=0", "--reads=0", "--warm-up=0", "--threads=3"]
    return nodes.command("bench", f"--keys={rows}", f"--rate={rate}", f"--seconds={seconds}", *options)


@contextmanager
def one_shard(count: str, *tuning: str) -> Iterator[Cluster]:
    with cluster(f"--nodes={count}", "--shards=1", "--tune=store_memory_mib=2048", *(f"--tune={it}" for it in tuning)) as nodes:
        try:
            yield nodes
        except BaseException:
            for node in nodes.nodes:
                print(node["id"], *log_of(nodes, node).splitlines()[-3:], sep="\n  ")
            raise


def fill(nodes: Cluster, rows: str) -> None:
    subprocess.run(nodes.command("bench", f"--keys={rows}", "--shards=1", "--fill=1/1"), check=True, capture_output=True)


def compare_replicas(nodes: Cluster) -> None:
    began, cpu = time.monotonic(), nodes.cpu_seconds()
    with urlopen(Request(f"http://{nodes.nodes[0]['http']}/v1/verify", method="POST"), timeout=600) as answer:
        are_alike = json.load(answer)["ok"]
    seconds, cpu = time.monotonic() - began, (nodes.cpu_seconds() - cpu) / len(nodes.nodes)
    print(f"verify of {stored_bytes(nodes.nodes[0]) / 1e9:.1f} GB: {seconds:.1f} s, and {cpu:.1f} s of each node's CPU")
    if not are_alike:
        sys.exit("the replicas differ")


def chief_supplier(nodes: Cluster, receiver: Json, leader: Json) -> Json:
    """The follower from which the receiver has had the most bytes."""
    sockets = subprocess.run(["ss", "-HOtinp"], capture_output=True, text=True, check=True).stdout
    received = re.findall(rf" ([\d.]+):\d+ +users:\S*pid={receiver['pid']},.* bytes_received:(\d+)", sockets)
    followers = (node for node in nodes.nodes if node not in (receiver, leader))
    return max(followers, key=lambda node: sum(int(count) for host, count in received if node["http"].startswith(f"{host}:")))


class DonorKiller:
    """Kills the first donor once half of its checkpoint has come, or half of the missed log is played, and starts it again."""

    def __init__(self, nodes: Cluster, receiver: Json, leader: Json, missed_puts: float) -> None:
        self.nodes, self.receiver, self.leader, self.missed_puts = nodes, receiver, leader, missed_puts
        self.bytes_before = stored_bytes(receiver)
        self.donor: Json | None = None
        self.restart_at = float("inf")

    def look(self) -> None:
        if self.donor and time.time() > self.restart_at:
            self.nodes.restart([self.donor])
            self.restart_at = float("inf")
        elif not self.donor and (donor := self.donor_at_half()):
            self.donor, self.restart_at = donor, time.time() + DONOR_DOWN_SECONDS
            self.nodes.send(signal.SIGKILL, [donor])
            print(f"killed its donor, {donor['id']}")

    def donor_at_half(self) -> Json | None:
        if found := re.search(r"snapshot of (\d+) bytes from (\w+)", log_of(self.nodes, self.receiver)):
            return self.nodes.node(found[2]) if stored_bytes(self.receiver) - self.bytes_before > int(found[1]) / 2 else None
        with suppress(OSError):
            if read_puts(self.receiver).puts > self.missed_puts / 2:
                return chief_supplier(self.nodes, self.receiver, self.leader)
        return None


def show_verdict(report: Path) -> None:
    """The referee times a stall from when a call was due, so its own lateness counts as one."""
    found = json.loads(report.read_text())
    phase = found["phases"][0]
    print(found["summary"])
    stall, lateness = phase["longest_write_stall_ms"], phase["generator"]["lateness_p99_ms"]
    print(f"longest stall {stall:.0f} ms, and the referee's own lateness {lateness:.0f} ms at p99;", phase["errors"] or "no call failed")


def show_steps(log: str, since: float) -> None:
    """What the snapshot service said, by the second. Sizes are in MB."""
    steps = [(datetime.fromisoformat(at).timestamp() - since, what) for at, what in STEPS.findall(log)]
    briefly = (re.sub(r"fetching |(?<=\d)\d{6} bytes| more, which.*| shard=\w+", "", f"{at:.1f}:{what}")[:70] for at, what in steps if at > 0)
    print(*briefly, sep="; ")


def catch_up(rows: str = "2000000", rate: str = "250000", count: str = "5", patience: str = "45", donor: str = "lives", by: str = "referee", store: str = "kept", effort: str = "1") -> None:
    """flood.json, while a follower is down for 20 s and returns. Also donor=dies, store=lost, the referee's effort, and by=bench for a cheaper load."""
    seconds = WARM_SECONDS + DOWN_SECONDS + int(patience) + AFTER_SECONDS
    with one_shard(count) as nodes:
        verdict = nodes.file.with_name("verdict.json")
        if by == "referee":
            load, file = workload("flood"), nodes.file.with_name("flood.json")
            load["table"]["partitions"] = int(rows) // load["table"]["rows_per_partition"]
            load["phases"][0].update(seconds=seconds, rate=int(rate))
            file.write_text(json.dumps(load))
            command = [str(REFEREE / "run"), "load", str(file), f"--cluster={nodes.file}", "--promises-only", f"--effort={effort}", f"--json={verdict}"]
            filled = float(rows) / load["table"]["rows_per_partition"]
        else:
            fill(nodes, rows)
            command, filled = puts(nodes, rows, rate, seconds), read_puts(nodes.nodes[0]).puts
        with open(report := nodes.file.with_name("load.log"), "w") as output:
            flood = subprocess.Popen(command, stdout=output, stderr=output)
        try:
            while read_puts(nodes.nodes[0]).puts < filled + int(rate) and flood.poll() is None:
                time.sleep(0.2)
            watch_return(nodes, int(patience), donor == "dies", store == "lost")
            if by == "referee":
                print(f"exit {flood.wait()}")
                show_verdict(verdict)
        finally:
            flood.terminate()
            flood.wait()
        if "WRONG" in report.read_text() or not nodes.await_healthy(60):
            sys.exit("an answer was wrong, or a node stays unhealthy")
        print("each node's peak, in MiB:", *map(peak_mib, nodes.nodes))
        compare_replicas(nodes)


def watch_return(nodes: Cluster, patience: int, donor_dies: bool, loses_store: bool) -> None:
    leader, follower = nodes.node(nodes.status()["shards"][0]["sequencer"]), nodes.follower()
    began = read_puts(leader)
    time.sleep(WARM_SECONDS - 2)
    killed = read_puts(leader)
    nodes.send(signal.SIGKILL, [follower])
    time.sleep(DOWN_SECONDS)
    if loses_store:
        shutil.rmtree(f"{follower['data']}/stores")
    readings = [returned := read_puts(leader)]
    killer = DonorKiller(nodes, follower, leader, returned.puts - killed.puts)
    nodes.restart([follower])
    while not (has_caught_up := is_healthy(follower)) and time.time() - returned.at < patience:
        if donor_dies:
            killer.look()
        if time.time() - readings[-1].at > 2:
            readings.append(read_puts(leader))
        time.sleep(0.1)
    ended, cpu, checks = read_puts(leader), cpu_seconds(follower), []
    while time.time() - ended.at < AFTER_SECONDS:
        checks.append(is_healthy(follower))
        time.sleep(0.5)
    print(
        f"{'healthy' if has_caught_up else 'NOT healthy'} after {ended.at - returned.at:.1f} s and {cpu:.0f} s of CPU,",
        f"and at {sum(checks)} of {len(checks)} later checks. Puts a second: {killed.rate_since(began) / 1000:.0f}k before,",
        f"{returned.rate_since(killed) / 1000:.0f}k while it was down, {ended.rate_since(returned) / 1000:.0f}k meanwhile:",
        *(f"{later.rate_since(earlier) / 1000:.0f}" for earlier, later in pairwise(readings)),
    )
    print("seconds for which the leader held writes back:", *(f"{limit} {it:.0f}" for limit, it in seconds_held_back(leader).items()))
    show_steps(log_of(nodes, follower), returned.at)


def replay(rows: str = "1000000", count: str = "3") -> None:
    """How fast a follower that has missed two million puts plays them from its peers."""
    with one_shard(count, 'absence_max="1h"') as nodes:
        fill(nodes, rows)
        time.sleep(10)
        leader, follower = nodes.node(nodes.status()["shards"][0]["sequencer"]), nodes.follower()
        nodes.send(signal.SIGKILL, [follower])
        before = read_puts(leader).puts
        subprocess.run(puts(nodes, rows, "200000", 10), check=True, capture_output=True)
        time.sleep(3)
        missed, began = read_puts(leader).puts - before, time.time()
        nodes.restart([follower])
        while not is_healthy(follower):
            time.sleep(0.05)
        seconds, played = time.time() - began, read_puts(follower).puts
        print(f"replay: {missed / seconds / 1000:.0f}k missed puts a second, {played / seconds / 1000:.0f}k with those played again, {cpu_seconds(follower) / played * 1e6:.1f} µs each")
        compare_replicas(nodes)


def verify(rows: str = "4000000", count: str = "3") -> None:
    """How long /v1/verify takes on a quiet shard."""
    with one_shard(count) as nodes:
        fill(nodes, rows)
        time.sleep(10)
        for _ in range(3):
            compare_replicas(nodes)


FIGURES: list[Callable[..., None]] = [catch_up, replay, verify]
