"""One of Kestrel's shards at its real size and rate, on three nodes with the budget that 8 GB of memory gives."""

import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from .by_bench import show
from .catching_up import compare_replicas, fill, is_healthy, log_of, show_steps, stored_bytes
from .machine import Cluster, Json, cluster, has_threads, peak_mib

RATE = 28_125
WARM_SECONDS, STEPS = 45, 10
# A machine of 8 GB would still have so new a file in its page cache.
CACHED_SECONDS = 10


def evict_files(nodes: Cluster, is_over: threading.Event) -> None:
    while not is_over.wait(1):
        for path in (it for node in nodes.nodes for it in Path(node["data"]).glob("stores/*/generation-*/*.sst")):
            with suppress(OSError), path.open("rb") as file:
                if time.time() - path.stat().st_mtime > CACHED_SECONDS:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def bytes_read_from_disk(node: Json) -> int:
    return int(Path(f"/proc/{node['pid']}/io").read_text().split()[9])


@contextmanager
def load(nodes: Cluster, rows: str, seconds: int) -> Iterator[None]:
    """Enters once the load has warmed the caches, and shows each tenth of it at its end."""
    step = seconds // STEPS
    options = [f"--rate={RATE}", f"--warm-up={WARM_SECONDS}", f"--seconds={step}", *[f"--then={RATE}:{step}"] * (STEPS - 1)]
    command, is_over = nodes.command("bench", f"--keys={rows}", "--no-load", "--filled", "--json", *options), threading.Event()
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as bench:
        threading.Thread(target=evict_files, args=(nodes, is_over), daemon=True).start()
        try:
            time.sleep(WARM_SECONDS)
            yield
            for result in json.loads(bench.communicate()[0]):
                show(result)
        finally:
            is_over.set()
            bench.kill()
    if bench.returncode:
        sys.exit("an answer was wrong")


def hold(nodes: Cluster, leader: Json, rows: str, seconds: int) -> None:
    with load(nodes, rows, seconds):
        cold, read = nodes.counter("stratum_table_cold_gets_total"), bytes_read_from_disk(leader)
        time.sleep(seconds)
        cold, read = nodes.counter("stratum_table_cold_gets_total") - cold, bytes_read_from_disk(leader) - read
        print(f"{cold / seconds:.0f} cold gets a second, and {read / seconds / 1e6:.0f} MB/s from the leader's disk")


def rebuild(nodes: Cluster, follower: Json, rows: str, seconds: int) -> None:
    with load(nodes, rows, seconds):
        nodes.send(signal.SIGKILL, [follower])
        while has_threads(follower):
            time.sleep(0.01)
        shutil.rmtree(follower["data"])
        began = time.time()
        nodes.restart([follower])
        while not (is_back := is_healthy(follower)) and time.time() - began < seconds:
            time.sleep(0.2)
        print(f"emptied, {follower['id']} is {'healthy' if is_back else 'NOT healthy'} after {time.time() - began:.0f} s")
        show_steps(log_of(nodes, follower), began)
    compare_replicas(nodes)


def full_shard(rows: str = "37000000", seconds: str = "600", rebuild_seconds: str = "200", folder: str = "") -> None:
    """Kestrel's load on one shard whose files leave the page cache each second, and then a rebuild. A folder keeps its rows for the next run."""
    is_filled = bool(folder) and Path(folder, "n1.toml").exists()
    with cluster("--nodes=3", *([] if is_filled else ["--shards=1", "--tune=store_memory_mib=4096"]), kept_in=folder) as nodes:
        if not is_filled:
            began = time.monotonic()
            fill(nodes, rows)
            print(f"filled at {int(rows) / (time.monotonic() - began):.0f} rows a second")
        leader = nodes.node(nodes.status()["shards"][0]["sequencer"])
        print(f"{leader['id']} leads. GB:", *(f"{stored_bytes(it) / 1e9:.1f}" for it in nodes.nodes))
        if int(seconds):
            hold(nodes, leader, rows, int(seconds))
        if int(rebuild_seconds):
            rebuild(nodes, next(it for it in nodes.nodes if it is not leader), rows, int(rebuild_seconds))
        print("each node's peak, in MiB:", *map(peak_mib, nodes.nodes))


FIGURES: list[Callable[..., None]] = [full_shard]
