"""Figures that the referee takes, from outside."""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from .machine import BASE_PORT, STRATUM, Cluster, Json, cluster

REFEREE = Path(__file__).resolve().parents[2] / "testing/referee"


def workload(name: str) -> Json:
    return dict(json.loads(Path(REFEREE, "workloads", f"{name}.json").read_text()))


def referee(verb: str, load: Json, *options: str, nodes: int | Cluster = 5) -> Json:
    """Runs it against a cluster, or against so many new nodes."""
    target = [f"--cluster={nodes.file}"] if isinstance(nodes, Cluster) else [f"--up={nodes}", f"--base-port={BASE_PORT}"]
    with tempfile.TemporaryDirectory() as folder:
        source, report = Path(folder, "workload.json"), Path(folder, "report.json")
        source.write_text(json.dumps(load))
        command = [str(Path(REFEREE, "run")), verb, str(source), *target]
        environment = {**os.environ, "STRATUM": STRATUM}
        command += [f"--json={report}", *options]
        run = subprocess.run(command, capture_output=True, text=True, env=environment)
        if not report.exists():
            sys.exit(run.stdout[-500:] + run.stderr[-500:])
        return dict(json.loads(report.read_text()))


def latencies(part: Json) -> str:
    reads, writes = ("{p50_ms:.1f}/{p99_ms:.1f}".format(**part[it]) for it in ("reads", "writes"))
    return f"r {reads} w {writes}"


def show(report: Json) -> None:
    for phase in report["phases"]:
        cores, late = phase["server_cores"], phase["generator"]["lateness_p99_ms"]
        print(f"{phase['rate'] / 1000:.1f}k {latencies(phase)} cores {cores:.2f} late {late:.1f}")
    print(report["summary"])


def kestrel_at(rate: str, **changes: object) -> Json:
    load = workload("kestrel")
    load["phases"][0].update(rate=float(rate), **changes)
    return load


def seek(target: str = "stratum") -> None:
    """The highest rate on kestrel.json, for stratum, zookeeper or etcd ($ETCD)."""
    own_cores = len(os.sched_getaffinity(0)) * 13 // 32  # The referee keeps these, and the cluster has the rest.
    show(referee("seek", workload("kestrel"), f"--target={target}", f"--own-cores={own_cores}"))


def hold(rate: str) -> None:
    """kestrel.json at one rate for 60 s."""
    report = referee("load", kestrel_at(rate, seconds=60))
    show(report)
    seconds = report["phases"][0]["timeline"]
    print("read p99 by second:", *(f"{it['reads']['p99_ms']:.0f}" for it in seconds))
    sys.exit(report["exit"])


def scenario(name: str, nodes: str = "5") -> None:
    """One of the referee's own workloads, as it is."""
    report = referee("load", workload(name), nodes=int(nodes))
    show(report)
    sys.exit(report["exit"])


def leases(name: str, rate: str) -> None:
    """One of the referee's workloads at that rate, with read rounds and then with leases."""
    load = workload(name)
    load["phases"][0].update(rate=float(rate))
    for switch in ("disable", "enable"):
        with cluster() as nodes:
            subprocess.run(nodes.command("layer", switch, "lease"), check=True, capture_output=True)
            print(f"leases {switch}d")
            show(referee("load", load, "--promises-only", nodes=nodes))


def fault(kind: str, rate: str) -> None:
    """kestrel.json while the sequencer is struck (kill, pause or cut) from second 3 to second 9."""
    strike = {"at_s": 3, "do": kind, "who": "sequencer", "for_s": 6}
    report = referee("load", kestrel_at(rate, seconds=16, faults=[strike]), "--promises-only")
    show(report)
    phase = report["phases"][0]
    for calls in ("reads", "writes"):
        print(calls, "p99 by second:", *(f"{it[calls]['p99_ms']:.0f}" for it in phase["timeline"]))
    print(phase["errors"])


def namespace(first_rate: str = "40000") -> None:
    """The highest rate on the namespace alone, at six reads a write."""
    load = kestrel_at("10000", mix={"ns_get": 6, "ns_set": 1}, watchers={})
    del load["table"]
    show(referee("seek", load, f"--scale={float(first_rate) / 10_000}"))


FIGURES: list[Callable[..., None]] = [seek, hold, scenario, leases, fault, namespace]
