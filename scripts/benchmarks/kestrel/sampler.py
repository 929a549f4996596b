"""Notes what a machine and its servers have used so far, every two seconds."""

import os
import re
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from ..machine import get, tcp_counters
from .layout import HTTP, Machine, Server

PERIOD_SECONDS = 2
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
SECTOR_BYTES = 512
METRIC = re.compile(r'^stratum_(\w+?)(?:_total)?\{(?:.*limit="(\w+)")?.*\} (\S+)$', re.MULTILINE)
KEPT_METRICS = re.compile(
    r"(storage_commit|entry|namespace_request)_seconds_(sum|count)|write_wait_seconds|storage_written_bytes|log_(barrier_rounds|seals|backfill_bytes)"
    r"|table_(calls|cold_gets|forwarded|shed)|namespace_(received|connections)|gateway_streams(_opened)?"
    r"|replica_lag_seconds|snapshots_installed|shard_moves|store_bytes|meta_campaigns"
)


def watch(machine: Machine) -> None:
    while True:
        time.sleep(PERIOD_SECONDS - time.time() % PERIOD_SECONDS)
        sample = {"time": round(time.time(), 2), "machine": cpu() | pressure() | disks() | network() | programs()}
        machine.note("samples", sample | {"servers": {it.name: metrics(it) for it in machine.servers}})


def cpu() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1 : 1 + len(CPU_STATES)]
    return {f"cpu {state}": int(it) / TICKS_A_SECOND for state, it in zip(CPU_STATES, ticks, strict=True)}


def pressure() -> dict[str, float]:
    """The seconds for which some thread waited for each."""
    return {f"waited for {it.name}": round(int(it.read_text().split()[4].removeprefix("total=")) / 1e6, 3) for it in Path("/proc/pressure").glob("[cm]*")}


def disks() -> dict[str, float]:
    rows = [it.read_text().split() for it in Path("/sys/block").glob("*/stat") if it.with_name("device").exists()]
    reads, read, reading, written = (sum(int(row[column]) for row in rows) for column in (0, 2, 3, 6))
    busy = max((int(row[9]) for row in rows), default=0)
    return {"disk reads": reads, "disk read": read * SECTOR_BYTES, "disk reading": reading / 1e3, "disk written": written * SECTOR_BYTES, "disk busy": busy / 1e3}


def network() -> dict[str, float]:
    tcp = tcp_counters()
    devices = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    sent: dict[str, float] = {f"{unit} on {it[0]}": int(it[column]) for it in devices for unit, column in (("bytes", 9), ("packets", 10)) if int(it[column])}
    return sent | {f"tcp {it}": tcp[it] for it in ("RetransSegs", "ActiveOpens", "CurrEstab")}


def programs() -> dict[str, float]:
    """The seconds that the servers and the clients ran, also by the names of threads, and that their threads were ready and had no core."""
    nanoseconds = Counter[str]()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            name, _, rest = (process / "stat").read_text().partition("(")[2].rpartition(")")
            if name.startswith(("stratum", "referee")):
                user, system = (int(it) for it in rest.split()[11:13])
                nanoseconds.update({"own user": user * 10**9 // TICKS_A_SECOND, "own system": system * 10**9 // TICKS_A_SECOND})
                for thread in (process / "task").iterdir():
                    nanoseconds.update(nanoseconds_of(thread))
    return {name: round(it / 1e9, 2) for name, it in nanoseconds.items()}


def nanoseconds_of(thread: Path) -> dict[str, int]:
    with suppress(OSError):
        ran, queued = (int(it) for it in (thread / "schedstat").read_text().split()[:2])
        return {f"thread {(thread / 'comm').read_text().strip()}": ran, "own queued": queued}
    return {}


def metrics(server: Server) -> dict[str, float]:
    """Each is summed over its labels, but for what a write waited for."""
    sums: dict[str, float] = {}
    with suppress(OSError):
        for name, limit, value in METRIC.findall(get({"http": server.address(HTTP)}, "/metrics")):
            if KEPT_METRICS.fullmatch(name) and float(value):
                key = f"{name} {limit}".strip()
                sums[key] = round(sums.get(key, 0) + float(value), 3)
    return sums
