"""Figures of transactions, which the Rust client's example `transfers` takes."""

import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from .machine import STRATUM, Meter, cluster

TRANSFERS = Path(STRATUM).parent / "examples/transfers"
SETTLING_SECONDS = 1.5


def transfers(*loads: str, seconds: str = "8", program: str = str(TRANSFERS)) -> None:
    """Eight shards, under each TRANSFERS:ZIPF[:PLAIN_CALLS[:DEBITS]] in turn. Build `--example transfers` first."""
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


FIGURES: list[Callable[..., None]] = [transfers]
