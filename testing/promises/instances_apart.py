#!/usr/bin/env -S python3 -B
"""I6: instances on different servers add up, and leave each other alone.

Twenty nodes stand for twenty servers: each five get two cores, and one namespace. The other cores, six or more, go to one referee for each
namespace, which checks every answer. Four namespaces must take three times the writes of one. Then three carry a light load while the fourth is
flooded, and while it is halted, and must keep a p99 of 5 ms for reads and 20 ms for writes. It needs an idle machine.
With TOGETHER=1 all four share five nodes and those eight cores, and only the flood is judged.
"""
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from common import Cluster, await_health, in_background, need, say, sh, verdict

REFEREE = Path(__file__).resolve().parent.parent / "referee"
TOGETHER = bool(os.environ.get("TOGETHER"))
CORES = sorted(os.sched_getaffinity(0))
FLOOD = {"rate": int(os.environ.get("RATE", "100000")), "mix": {"ns_set": 1}}
LIGHT = {"rate": 2000, "mix": {"ns_get": 9, "ns_set": 1}}


def listed(cores: list[int]) -> str:
    return ",".join(map(str, cores))


def make_instance(index: int) -> None:
    """Also writes a cluster file that leads the referee to its replicas."""
    group = cluster.nodes if TOGETHER else cluster.nodes[5 * index:5 * index + 5]
    port = 23790 + index
    shard = cluster.must("instance", "create", "namespace", f"i{index}", "--port", port).split()[2]
    cluster.ok("POST", f"/v1/shards/{shard}/move", {"nodes": [node.id for node in group]}, timeout=60)
    for node in group:
        sh("taskset", "-apc", listed(CORES[:8] if TOGETHER else CORES[2 * index:2 * index + 2]), str(node.entry["pid"]))
    entries = [{**node.entry, "zookeeper": f"{node.entry['host']}:{port}"} for node in group]
    Path(cluster.root, f"i{index}.json").write_text(json.dumps({"nodes": entries}))


def offer(what: str, *phases: dict) -> list[dict]:
    """Runs one phase on each of the first instances, all at once, and returns the referees' reports of them."""
    referees = []
    for index, phase in enumerate(phases):
        namespace = {"sessions": 50, "nodes": 2000, "value_bytes": [[1, 100]]}
        workload = {"name": what, "seed": index + 1, "namespace": namespace, "phases": [{"seconds": 6, "keys": {"zipf": 0.6}, **phase}]}
        own = f"{cluster.root}/i{index}"
        Path(f"{own}.load").write_text(json.dumps(workload))
        command = [f"{cluster.root}/referee", "load", f"{own}.load", "--cluster", f"{own}.json", "--json", f"{own}.report", "--promises-only"]
        referees.append(cluster.spawn("taskset", "-c", listed(CORES[8:]), *command, output=f"i{index}.log"))
    reports = []
    for index, referee in enumerate(referees):
        need(referee.wait() == 0, cluster.output(f"i{index}.log"))
        reports.append(json.loads(Path(cluster.root, f"i{index}.report").read_text())["phases"][0])
    say(what, *(f"{it['achieved_rate']:.0f}/s, p99 {it['reads']['p99_ms']:.1f} and {it['writes']['p99_ms']:.1f} ms;" for it in reports))
    return reports


def pause_last_majority() -> None:
    for delay, number in ((2, signal.SIGSTOP), (3.5, signal.SIGCONT)):
        time.sleep(delay)
        for node in cluster.nodes[-3:]:
            os.kill(node.entry["pid"], number)


def misses(what: str, reports: list[dict]) -> str | None:
    is_late = any(it["reads"]["p99_ms"] > 5 or it["writes"]["p99_ms"] > 20 for it in reports[:3])
    return f"{what}, another missed its limits" if is_late else None


need(len(CORES) >= 14, "this script needs 14 cores")
cluster = Cluster(nodes=5 if TOGETHER else 20, shards=1, tune={"threads": 2})
subprocess.run(["go", "build", "-C", REFEREE, "-buildvcs=false", "-o", f"{cluster.root}/referee"], check=True)
for number in range(4):
    make_instance(number)
await_health(cluster)
one, four = (sum(it["achieved_rate"] for it in offer(f"{count} flooded:", *[FLOOD] * count)) for count in (1, 4))
offer("none disturbed:", LIGHT, LIGHT, LIGHT)
flooded = misses("while one was flooded", offer("the last flooded:", LIGHT, LIGHT, LIGHT, FLOOD))
halted = None
if not TOGETHER:
    in_background(pause_last_majority)
    halted = misses("while one was halted", offer("the last halted:", *[LIGHT] * 4))
verdict([not TOGETHER and four < 3 * one and f"four took only {four / one:.1f} times the writes of one", flooded, halted],
        f"four took {four / one:.1f} times the writes of one, and none disturbed another")
