"""Figures of transactions and global indexes. The Rust client's examples take most, so build with `--examples` first."""

import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from .by_referee import kestrel_at, referee, show
from .machine import STRATUM, Meter, cluster

TRANSFERS = Path(STRATUM).parent / "examples/transfers"
LOOK_UPS = TRANSFERS.with_name("look_ups")
SETTLING_SECONDS = 1.5
# The functions that exist only for transactions, conditions and global indexes.
OWN_SYMBOLS = re.compile(r"::(transactions|holds|global|condition|later_reads|plain_look_up)::|Transact|FromSettings|held|global_index")


def transfers(*loads: str, seconds: str = "8", program: str = str(TRANSFERS)) -> None:
    """Eight shards, under each TRANSFERS:ZIPF[:PLAIN_CALLS[:DEBITS]] in turn."""
    for load in loads:
        rate, *rest = load.split(":")
        with cluster("--shards=8") as nodes:
            addresses = ",".join(node["table"] for node in nodes.nodes)
            with subprocess.Popen([program, addresses, rate, seconds, *rest], stdout=subprocess.PIPE, text=True) as offering:
                time.sleep(SETTLING_SECONDS)
                meter = Meter(nodes.nodes)
                time.sleep(float(seconds) - 1)
                cores = sum(meter.read().cores.values())
                lines = offering.communicate()[0].splitlines()
            print(load, *lines, f"{cores:.1f} cores", sep=" | ")
            if offering.returncode:
                sys.exit(offering.returncode)


def look_ups(rows: str = "100000", reads: str = "30000", writes: str = "4000", seconds: str = "2", program: str = str(LOOK_UPS)) -> None:
    """Sixteen shards build global indexes, and then show the CPU of each kind of call. Reads and writes are rates a second."""
    with cluster("--shards=16") as nodes:
        addresses, pids = (",".join(str(node[key]) for node in nodes.nodes) for key in ("table", "pid"))
        subprocess.run([program, addresses, pids, "16", rows, reads, writes, seconds], check=True)


def unused_transactions(rate: str = "225000", seconds: str = "10") -> None:
    """The share of the nodes' CPU that transactions and global indexes take under kestrel.json, which uses neither. It needs perf."""
    with cluster("--shards=8") as nodes, tempfile.TemporaryDirectory() as folder:
        pids, profile = ",".join(str(node["pid"]) for node in nodes.nodes), f"{folder}/perf.data"
        with subprocess.Popen(["perf", "record", "--quiet", "--freq=2000", f"--pid={pids}", f"--output={profile}"]) as sampling:
            try:
                show(referee("load", kestrel_at(rate, seconds=int(seconds)), "--promises-only", nodes=nodes))
            finally:
                sampling.send_signal(signal.SIGINT)
        report = ["perf", "report", f"--input={profile}", "--stdio", "--quiet", "--fields=sample,symbol"]
        lines = subprocess.run(report, check=True, capture_output=True, text=True).stdout.splitlines()
    counts = [(int(line.split()[0]), line) for line in lines if line.strip()]
    own, total = sum(count for count, line in counts if OWN_SYMBOLS.search(line)), sum(count for count, _ in counts)
    print(f"{own} of {total} samples: {own / total:.3%}")


FIGURES: list[Callable[..., None]] = [transfers, look_ups, unused_transactions]
