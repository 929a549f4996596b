"""What the restore of one table costs the main job."""

import base64
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from .by_referee import REFEREE, kestrel_at, referee, show
from .machine import Cluster, Json, cluster

ROW_BYTES = 600
ALONE_SECONDS = 10


def run(nodes: Cluster, *arguments: object) -> str:
    return subprocess.run(nodes.command(*arguments), check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def fill(nodes: Cluster, rows: int) -> None:
    run(nodes, "table", "create", "large")
    with subprocess.Popen(nodes.command("table", "import", "large", "-"), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as importer:
        assert importer.stdin
        for row in range(rows):
            text = base64.b64encode(os.urandom(ROW_BYTES * 3 // 4))
            importer.stdin.write(b'{"partition":"p%d","sort":"%d","columns":{"owner":%d,"text":"%b"}}\n' % (row // 10, row, row % 1000, text))
    run(nodes, "table", "index", "large", "owner")


def p99_of(seconds: list[Json]) -> str:
    reads, writes = ([it[kind]["p99_ms"] for it in seconds] or [0] for kind in ("reads", "writes"))
    return f"r {statistics.median(reads):.1f}, worst {max(reads):.1f}; w {statistics.median(writes):.1f}, worst {max(writes):.1f}"


def table_restore(rate: str = "225000", rows: str = "1700000", seconds: str = "100", count: str = "5") -> None:
    """kestrel.json at that rate, while a table with an index is restored. Gives the median and the worst second's p99."""
    subprocess.run([REFEREE / "run", "--help"], capture_output=True)  # It is built now, so that its clock starts with ours.
    with cluster(f"--nodes={count}") as nodes, tempfile.TemporaryDirectory() as archive, ThreadPoolExecutor() as pool:
        fill(nodes, int(rows))
        run(nodes, "backup", "start", archive)
        moment = run(nodes, "backup", "wait", "--timeout=5m")
        started = time.monotonic()
        loading = pool.submit(referee, "load", kestrel_at(rate, seconds=int(seconds)), "--promises-only", nodes=nodes)
        while not loading.done() and sum(it["load"]["reads_per_second"] for it in nodes.status()["shards"]) < int(rate) / 4:
            time.sleep(0.5)
        time.sleep(ALONE_SECONDS)
        began = time.monotonic()
        print(run(nodes, "table", "restore", "large", archive, "--at", moment, "--to", "copy"))
        ended, report = time.monotonic(), loading.result()
    phase = report["phases"][0]
    first, last = (int(it - started - phase["start_s"]) for it in (began, ended))
    show(report)
    print(f"it took from second {first} to {last}")
    print("before:", p99_of(phase["timeline"][:first]))
    print("during:", p99_of(phase["timeline"][first : last + 1]))
    for calls in ("reads", "writes"):
        print(calls, "p99 by second:", *(f"{it[calls]['p99_ms']:.0f}" for it in phase["timeline"]))


FIGURES: list[Callable[..., None]] = [table_restore]
