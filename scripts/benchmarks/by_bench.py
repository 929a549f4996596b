"""Figures that `stratum bench` takes. It costs far less an operation than the referee."""

import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable

from .machine import STRATUM, Json, cluster

MILLION_ROWS = "--keys=1000000"


def run(command: list[str]) -> list[Json]:
    done = subprocess.run([*command, "--json"], capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stdout[-500:] + done.stderr[-500:])
    printed = json.loads(done.stdout)
    results: list[Json] = printed if isinstance(printed, list) else [printed]
    for result in results:
        show(result)
    return results


def show(result: Json) -> None:
    kinds = (
        "{} {p50:.2f}/{p99:.1f}".format(kind if kind == "shed" else kind[0], **it["latency_ms"])
        for kind, it in result["kinds"].items()
    )
    misses = {"failed": result["failed"]["count"], "unsent": result["unsent"]}
    print(
        f"{result['ops_per_second'] / 1000:.1f}k/{result['offered_per_second'] / 1000:g}k",
        *kinds,
        f"cores {result['server_cores']:.2f}+{result['own_cores']:.0f}",
        *(f"{what} {count}" for what, count in misses.items() if count),
    )


def table(read_percent: str, seconds: str, first_rate: str, *rates: str) -> None:
    """A million rows of 600 B, at each rate in turn. Cores are the servers' + the bench's."""
    steps = [f"--rate={first_rate}", f"--seconds={seconds}", *(f"--then={it}:{seconds}" for it in rates)]
    with cluster() as nodes:
        run(nodes.command("bench", MILLION_ROWS, f"--reads={read_percent}", *steps))


def hot_key(reads: str = "1000000", seconds: str = "60") -> None:
    """One row, read at this rate and written 1,000 times a second."""
    rate = int(reads) + 1000
    options = [f"--rate={rate}", f"--reads={100 * int(reads) / rate}", f"--seconds={seconds}"]
    with cluster() as nodes:
        run(nodes.command("bench", "--keys=1", *options))


def lone() -> None:
    """An idle cluster's CPU, then reads and writes 5 ms apart, each sent as it falls due."""
    with cluster() as nodes:
        time.sleep(2)
        before = nodes.cpu_seconds()
        time.sleep(10)
        print(f"idle: {(nodes.cpu_seconds() - before) / 10:.3f} cores")
        for reads in (100, 0):
            options = ["--rate=200", "--tick=0", "--keys=1000", "--seconds=5"]
            run(nodes.command("bench", f"--reads={reads}", *options))


def barriers(*rates: str) -> None:
    """Barrier rounds a second with leases off, at each rate of reads."""
    with cluster() as nodes:
        subprocess.run(nodes.command("layer", "disable", "lease"), check=True)
        subprocess.run(nodes.command("bench", "--seconds=1"), check=True, capture_output=True)
        for rate in rates:
            before = nodes.counter("stratum_log_barrier_rounds_total")
            options = ["--reads=100", "--no-load", "--warm-up=0", "--seconds=4"]
            [result] = run(nodes.command("bench", f"--rate={rate}", *options))
            rounds = nodes.counter("stratum_log_barrier_rounds_total") - before
            print(f"  {rounds / result['seconds']:.0f} rounds/s")


def slow_follower(rate: str) -> None:
    """The table mix, then the same while a follower is stopped for 90 ms in every 100."""
    with cluster() as nodes:
        command = nodes.command("bench", f"--rate={rate}", "--seconds=10")
        run(command)
        done = threading.Event()
        slowing = threading.Thread(target=stutter, args=(nodes.follower()["pid"], done))
        slowing.start()
        try:
            run(command)
        finally:
            done.set()
            slowing.join()


def crowded(rate: str = "30000", neighbours: str = "12", cores_each: str = "2") -> None:
    """Each node has cores of its own. Three phases of the table mix, and from the second on so many busy programs share the leader's cores."""
    cores, each = sorted(os.sched_getaffinity(0)), int(cores_each)
    with cluster("--shards=1") as nodes:
        own = {node["id"]: cores[each * n : each * (n + 1)] for n, node in enumerate(nodes.nodes)}
        for node in nodes.nodes:
            os.sched_setaffinity(0, own[node["id"]])
            nodes.restart([node])
            nodes.await_healthy(30)
        os.sched_setaffinity(0, cores[each * len(own) :])
        nodes.file.write_text(json.dumps(json.loads(nodes.file.read_text()) | {"nodes": nodes.nodes}))
        subprocess.run(nodes.command("bench", "--seconds=1"), check=True, capture_output=True)

        def leader() -> str:
            return str(next(it["sequencer"] for it in nodes.status()["shards"] if it["tables"]))

        first = leader()
        spinning = ["taskset", "-c", ",".join(map(str, own[first])), "sh", "-c", "sleep 7; while :; do :; done"]
        spinners = [subprocess.Popen(spinning) for _ in range(int(neighbours))]
        try:
            run(nodes.command("bench", "--no-load", f"--rate={rate}", "--seconds=5", *[f"--then={rate}:8"] * 2))
        finally:
            for spinner in spinners:
                spinner.kill()
        print(f"led by {first}, and then by {leader()}")


def neighbour(quota: str = "500", seconds: str = "8") -> None:
    """On nine nodes with TLS, a client makes 1,000 calls a second: alone, beside 520 puts of 100 KB a second, and once those have a quota."""
    with cluster("--nodes=9", "--shards=1", "--tls") as nodes:
        subprocess.run([STRATUM, "certs", "client", "loud", "--certs", nodes.file.parent / "certs"], check=True, capture_output=True)
        subprocess.run(nodes.command("access", "grant", "loud", "admin", "cluster"), check=True, capture_output=True)
        quiet = nodes.command("bench", "--keys=1000", "--reads=50", "--rate=1000", f"--seconds={seconds}")
        run(quiet)
        loud = ["bench", "--as=loud", "--table=large", "--keys=1000", "--no-load", "--reads=0", "--value-bytes=100000", "--rate=520", "--seconds=600"]
        flood = subprocess.Popen(nodes.command(*loud), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            run(quiet)
            subprocess.run(nodes.command("quota", "set", "client", "loud", "--rate", quota), check=True, capture_output=True)
            time.sleep(5)
            run(quiet)
            if flood.poll() is not None:
                sys.exit("the flood ended early")
            subprocess.run(nodes.command("quota", "list"), check=True)
        finally:
            flood.kill()


def stutter(pid: int, done: threading.Event) -> None:
    while not done.wait(0.01):
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.09)
        os.kill(pid, signal.SIGCONT)


def log(rate: str = "250000") -> None:
    """Appends of 600 B to a bare log."""
    run([f"{STRATUM}-lab", "log", "--scratch", f"--rate={rate}"])


FIGURES: list[Callable[..., None]] = [table, hot_key, lone, barriers, slow_follower, crowded, neighbour, log]
