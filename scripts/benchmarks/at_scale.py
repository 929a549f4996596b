"""Figures of many nodes, or many sessions, in three zones. The referee gives the load and checks every answer.

Packets and connections are the whole machine's, so run these in a network namespace of their own, or on a quiet machine.
"""

import json
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from .by_referee import REFEREE, latencies
from .machine import STRATUM, Cluster, Json, Meter, cluster, get

TABLE = {"table_get": 78, "table_scan": 1, "table_put": 9, "table_cas": 0.5, "table_add": 0.3, "table_txn": 0.3}
NAMES = {"ns_get": 9, "ns_children": 0.9, "ns_set": 0.8, "ns_ephemeral": 0.15, "ns_lock": 0.05}
MIXES = {"get": {"table_get": 1.0}, "put": {"table_put": 1.0}, "table": TABLE, "names": NAMES, "mix": TABLE | NAMES}
FAULTS = {"leader": signal.SIGKILL, "zone": signal.SIGKILL, "freeze": signal.SIGSTOP, "restart": signal.SIGKILL}
ZONES = 3
STEADY_SECONDS, FAULT_SECONDS = 8, 22
# Into a phase.
STRIKE_AT, RETURN_AT = 3, 11
HEALING_SECONDS_MAX = 60
STARVING_PERIOD = 0.05
# Unused connections close within this.
SETTLING_SECONDS = 16
# For one referee, so that it needs no more than 20,000 open files.
SESSIONS_MAX = 15_000
REFEREES_SHARE_OF_CORES = 3 / 8


class Load:
    """One phase of the referee, which runs in the background."""

    def __init__(self) -> None:
        self.began = time.monotonic()

    def sleep_until(self, second: float) -> None:
        time.sleep(max(self.began + second - time.monotonic(), 0))


@contextmanager
def load(nodes: Cluster, called: Sequence[Json], workload: Json, **phase: object) -> Iterator[Load]:
    """ZooKeeper's sessions go to the nodes that are `called`. Prints the result, and exits if a promise was broken."""
    file, source, report = (nodes.file.with_name(f"{it}-{threading.get_ident()}.json") for it in ("called", "workload", "report"))
    file.write_text(json.dumps({"nodes": [node if node in called else node | {"zookeeper": ""} for node in nodes.nodes]}))
    source.write_text(json.dumps({"name": "scale", "seed": 1, **workload, "phases": [{"keys": {"zipf": 0.99}, **phase}]}))
    command = [str(Path(REFEREE, "run")), "load", str(source), f"--cluster={file}", f"--json={report}", "--promises-only"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as referee:
        assert referee.stdout is not None
        said = ""
        while "phase 1" not in said and (line := referee.stdout.readline()):
            said += line
        try:
            if "phase 1" not in said:
                sys.exit(said[-1500:])
            yield Load()
            said += referee.stdout.read()
        except BaseException:
            referee.terminate()
            raise
    if referee.returncode:
        sys.exit(said[-1500:])
    show(json.loads(report.read_text())["phases"][0])


def show(phase: Json) -> None:
    stall = max(phase["longest_read_stall_ms"], phase["longest_write_stall_ms"])
    late = ", generator late" if phase["generator"]["bound"] else ""
    print(f"  done {phase['achieved_rate']:.0f}/s, {latencies(phase)}, failed {failures(phase)}, stall {stall:.0f} ms{late}")
    print("  reads' p99 by second:", *(f"{it['reads']['p99_ms']:.0f}" for it in phase["timeline"]))
    if failures(phase):
        print("  failed by second:", *map(failures, phase["timeline"]), phase["errors"])


def failures(part: Json) -> int:
    return int(part["reads"]["failed"] + part["writes"]["failed"])


def zone_of(nodes: Cluster, name: str) -> list[Json]:
    """`stratum up` deals the nodes out to the zones in turn."""
    return nodes.nodes[nodes.nodes.index(nodes.node(name)) % ZONES :: ZONES]


def home_of(status: Json) -> Json:
    return dict(next(shard for shard in status["shards"] if "namespace" in shard["databases"]))


def replicas_of(nodes: Cluster, shard: Json) -> list[Json]:
    return [nodes.node(replica["node"]) for replica in shard["replicas"]]


def measure(nodes: Cluster, running: Load) -> None:
    running.sleep_until(1)
    meter = Meter(nodes.nodes)
    running.sleep_until(STEADY_SECONDS - 1)
    print(f"  {meter.read()}")


def strike(nodes: Cluster, running: Load, victims: Sequence[Json], number: signal.Signals) -> None:
    """They are started again some seconds later, or at once if they are all."""
    running.sleep_until(STRIKE_AT)
    nodes.send(number, victims)
    if len(victims) < len(nodes.nodes):
        meter = Meter(nodes.nodes)
        running.sleep_until(RETURN_AT)
        print(f"  without {len(victims)} nodes: {meter.read()}")
    began = time.monotonic()
    nodes.restart(victims)
    meter = Meter(nodes.nodes)
    state = "healthy" if nodes.await_healthy(HEALING_SECONDS_MAX) else "NOT healthy"
    print(f"  {state} {time.monotonic() - began:.1f} s after their start: {meter.read()}")


def starve(nodes: Cluster, running: Load, replicas: Sequence[Json], leader: str, share: float) -> None:
    """The follower with the most gateways runs for only that share of the time, as under a hypervisor. Prints each replica's gateways."""
    def gateways() -> list[int]:
        samples = (re.findall(r'^stratum_gateway_streams\{.*"namespace".* (\d+)$', get(node, "/metrics"), re.MULTILINE) for node in replicas)
        return [sum(map(int, it)) for it in samples]

    running.sleep_until(STRIKE_AT)
    before, opened = gateways(), nodes.counter("stratum_gateway_streams_opened")
    victim = max((it for it in replicas if it["id"] != leader), key=lambda it: before[replicas.index(it)])
    while time.monotonic() < running.began + FAULT_SECONDS - STRIKE_AT:
        period = random.uniform(0, 2 * STARVING_PERIOD)
        for number, part in ((signal.SIGSTOP, 1 - share), (signal.SIGCONT, share)):
            nodes.send(number, [victim])
            time.sleep(period * part)
    moves = nodes.counter("stratum_gateway_streams_opened") - opened
    print(f"  {victim['id']} was starved. Gateways by replica: {before}, then {gateways()}, after {moves:.0f} moves")


def victims_of(fault: str, nodes: Cluster) -> list[Json]:
    """The leader is that of the table's busiest shard, and the zone that of the MetaStore's leader."""
    status = nodes.status()
    if fault == "leader":
        busiest = max((it for it in status["shards"] if it["tables"]), key=lambda it: it["load"]["writes_per_second"])
        return [nodes.node(busiest["sequencer"])]
    return nodes.nodes if fault == "restart" else zone_of(nodes, status["meta_store"]["leader"])


def drop_tables(nodes: Cluster) -> None:
    """So that the next load's table gets the same shards."""
    for name in {name for shard in nodes.status()["shards"] for name in shard["tables"]}:
        subprocess.run(nodes.command("table", "drop", name, "--yes"), check=True, stdout=subprocess.DEVNULL)


def fleet(size: str = "100", *steps: str, shards: str = "") -> None:
    """Each step is idle, or KIND:RATE. A kind is a mix (get, put, table, names, mix) or a fault (leader, zone, freeze, restart)."""
    workload = {
        "table": {"partitions": 1000, "rows_per_partition": 10, "value_bytes": [[1, 600]]},
        "namespace": {"sessions": 50, "nodes": 500, "value_bytes": [[1, 100]]},
    }
    plan = [step.partition(":")[::2] for step in steps or ["idle", "mix:1000"]]
    if any(kind != "idle" and not (kind in MIXES | FAULTS and rate.isdigit()) for kind, rate in plan):
        sys.exit(fleet.__doc__)
    began = time.monotonic()
    with cluster(f"--nodes={size}", f"--zones={ZONES}", *([f"--shards={shards}"] if shards else [])) as nodes:
        status = nodes.status()
        called = replicas_of(nodes, home_of(status))
        print(f"{size} nodes are up after {time.monotonic() - began:.1f} s, with {len(status['shards'])} shards and {len(called)} replicas of the namespace")
        for kind, rate in plan:
            print(kind, rate)
            if kind == "idle":
                time.sleep(SETTLING_SECONDS)
                measure(nodes, Load())
            elif kind in MIXES:
                with load(nodes, called, workload, seconds=STEADY_SECONDS, rate=int(rate), mix=MIXES[kind]) as running:
                    measure(nodes, running)
            else:
                with load(nodes, called, workload, seconds=FAULT_SECONDS, rate=int(rate), mix=MIXES["mix"]) as running:
                    running.sleep_until(STRIKE_AT - 1)
                    strike(nodes, running, victims_of(kind, nodes), FAULTS[kind])
            drop_tables(nodes)


def sessions(count: str = "10000", rate: str = "20000", fault: str = "", others: str = "0", cpu: str = "0.2") -> None:
    """The namespace, at one write in ten. Sessions call its replicas, or so many gateways. A fault (zone, freeze) strikes two replicas, or (starve) leaves one that share of its CPU. Each referee prints its share."""
    if fault not in ("", "zone", "freeze", "starve"):
        sys.exit(sessions.__doc__)
    referees = -(-int(count) // SESSIONS_MAX)
    workload = {"namespace": {"sessions": int(count) // referees, "nodes": 20_000 // referees, "value_bytes": [[1, 100]]}}
    mix = {"ns_get": 87.3, "ns_children": 2.7, "ns_set": 10}
    # A referee makes threads for all the cores that it may use, so several would crowd each other and the servers.
    cores = sorted(os.sched_getaffinity(0))
    each = int(len(cores) * REFEREES_SHARE_OF_CORES) // referees
    os.sched_setaffinity(0, servers_cores := cores[each * referees :])
    with cluster(f"--nodes={5 + int(others)}", f"--zones={ZONES}", "--shards=1") as nodes:
        home = home_of(nodes.status())
        replicas = replicas_of(nodes, home)
        called = [node for node in nodes.nodes if node not in replicas] or replicas
        victims = sorted(replicas, key=lambda node: node["id"] != home["sequencer"])[:2]
        seconds, all_loading = FAULT_SECONDS if fault else STEADY_SECONDS * min(referees, 2), threading.Barrier(referees)

        def share(number: int) -> None:
            os.sched_setaffinity(0, cores[each * number :][:each] or cores)  # Of this thread, and so of what it starts.
            with load(nodes, called, workload, seconds=seconds, rate=int(rate) // referees, mix=mix):
                os.sched_setaffinity(0, servers_cores)
                all_loading.wait(seconds)
                if number == 0 and fault == "starve":
                    starve(nodes, Load(), replicas, home["sequencer"], float(cpu))
                elif number == 0 and fault:
                    strike(nodes, Load(), victims, FAULTS[fault])
                elif number == 0:
                    measure(nodes, Load())

        with ThreadPoolExecutor(referees) as pool:
            list(pool.map(share, range(referees)))


def lost_zone(size: str = "400", shards: str = "78", rate: str = "5000") -> None:
    """The shipped Rust client, while the zone of the MetaStore's leader freezes. Prints the stalls of the shards that were led there."""
    with cluster(f"--nodes={size}", f"--zones={ZONES}", f"--shards={shards}") as nodes:
        bench = nodes.command("bench", f"--shards={shards}", "--keys=20000", "--zipf=0", "--reads=50", f"--rate={rate}")
        subprocess.run([*bench, "--seconds=1"], check=True, capture_output=True)
        status = nodes.status()
        victims = zone_of(nodes, status["meta_store"]["leader"])
        lost = sum(nodes.node(it["sequencer"]) in victims for it in status["shards"] if it["tables"])
        options = ["--no-load", "--filled", "--threads=4", f"--ranges={shards}", f"--seconds={STEADY_SECONDS}", "--json"]
        with subprocess.Popen([*bench, *options], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as running:
            time.sleep(STRIKE_AT + 1)
            nodes.send(signal.SIGSTOP, victims)
            result = json.loads(running.communicate()[0])
            after = nodes.status(next(node for node in nodes.nodes if node not in victims))
            nodes.send(signal.SIGKILL, victims)
    stalls = sorted((it["longest_stall_ms"] for kind, it in result["kinds"].items() if kind.startswith("write")), reverse=True)[:lost]
    shed = result["kinds"].get("shed", {}).get("ops_per_second", 0) * result["seconds"]
    misses = f"shed {shed:.0f}, failed {result['failed']['count']}, wrong {result['wrong']['count']}"
    print(f"{lost} leaders lost: their writes stalled for {stalls[lost // 2]:.0f} ms at the median, and {stalls[0]:.0f} at most; {misses}")
    print(f"nodes, by how many shards they lead: {leaders_by_count(status)} before, and {leaders_by_count(after)} after")


def leaders_by_count(status: Json) -> dict[int, int]:
    return dict(sorted(Counter(Counter(it["sequencer"] for it in status["shards"]).values()).items()))


def light_clients(size: str = "200", clients: str = "80", servers_cores: str = "5") -> None:
    """Many clients each make 60 calls a second, of a table on all nodes. They have the cores that the servers do not."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[: int(servers_cores)])
    shards = f"--shards={int(size) // 5}"
    with cluster(f"--nodes={size}", shards, "--tune=threads=2,store_memory_mib=64") as nodes:
        os.sched_setaffinity(0, cores[int(servers_cores) :])
        bench = nodes.command("bench", shards, "--keys=20000", "--zipf=0")
        subprocess.run([*bench, "--fill=1/1"], check=True, capture_output=True)
        options = ["--no-load", "--reads=99.8", f"--threads={clients}", f"--rate={60 * int(clients)}", "--warm-up=6", "--json"]
        result = json.loads(subprocess.run([*bench, *options], check=False, capture_output=True).stdout)
    reads = "{p50:.1f}/{p99:.1f}".format(**result["kinds"]["read"]["latency_ms"])
    print(f"done {result['ops_per_second']:.0f}/s on {result['server_cores']:.2f} cores, r {reads}, failed {result['failed']['count']}")


def crowd(count: str = "60000", others: str = "6") -> None:
    """So many sessions join through gateways, all hear of each of three changes, and a third move. It needs stratum-lab beside the program."""
    with cluster(f"--nodes={5 + int(others)}", f"--zones={ZONES}", "--shards=1") as nodes:
        replicas, file = replicas_of(nodes, home_of(nodes.status())), nodes.file.with_name("called.json")
        called = [{key: it for key, it in node.items() if key != "zookeeper" or node not in replicas} for node in nodes.nodes]
        file.write_text(json.dumps(json.loads(nodes.file.read_text()) | {"nodes": called}))
        options = [f"--cluster={file}", f"--sessions={count}", f"--watchers={count}", "--changes=3", "--seconds=3"]
        sys.exit(subprocess.run([f"{STRATUM}-lab", "sessions", *options], check=False).returncode)


FIGURES: list[Callable[..., None]] = [fleet, sessions, lost_zone, light_clients, crowd]
