"""What machines did with their time between two instants, from their samples."""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Sequence

from ..machine import Json
from .sampler import CPU_STATES

Rates = defaultdict[str, float]
# Clients write at a shard's leader, so a server that proposes more is taken for one.
LEADERS_ENTRIES_A_SECOND_MIN = 20


class Usage:
    """One machine's counters, as rates a second. Those of its servers are summed."""

    def __init__(self, samples: Sequence[Json], began: float, ended: float) -> None:
        self.host: str = samples[0]["host"]
        self.rates: Rates = defaultdict(float)
        pairs = [(a, b) for a, b in itertools.pairwise(samples) if began <= (a["time"] + b["time"]) / 2 <= ended]
        seconds = sum(b["time"] - a["time"] for a, b in pairs)
        for a, b in pairs:
            for before, after in [(a["machine"], b["machine"]), *((a["servers"][name], it) for name, it in b["servers"].items() if a["servers"][name])]:
                for name, value in after.items():
                    # A counter falls when its process or its thread ends.
                    self.rates[name] += max(value - before.get(name, 0), 0) / seconds
        self.leads = sum(entries(pairs, name) > LEADERS_ENTRIES_A_SECOND_MIN * seconds for name in samples[0]["servers"])
        self.cores = sum(self.rates[f"cpu {it}"] for it in CPU_STATES)

    def __str__(self) -> str:
        return f"{self.host} ({describe([self])})"


def entries(pairs: Sequence[tuple[Json, Json]], server: str) -> float:
    counts = ([sample["servers"][server].get("entry_seconds_count", 0) for sample in pair] for pair in pairs)
    return float(sum(max(after - before, 0) for before, after in counts if before))


def total(machines: Sequence[Usage]) -> Rates:
    rates: Rates = defaultdict(float)
    for name, rate in itertools.chain.from_iterable(it.rates.items() for it in machines):
        rates[name] += rate
    return rates


def cores_by_use(rates: Rates) -> dict[str, float]:
    busy = sum(rates[f"cpu {it}"] for it in ("user", "nice", "system", "irq", "softirq"))
    return {
        "computing": rates["own user"],
        "in system calls": rates["own system"],
        "interrupts and other programs": max(busy - rates["own user"] - rates["own system"], 0),
        "withheld by the host": rates["cpu steal"],
        "waiting for the disk": rates["cpu iowait"],
        "idle": rates["cpu idle"],
    }


def describe(machines: Sequence[Usage]) -> str:
    rates, cores, count = total(machines), sum(it.cores for it in machines), len(machines)
    shares = ", ".join(f"{use} {used / cores:.0%}" for use, used in cores_by_use(rates).items())
    devices = [name.removeprefix("packets ") for name, rate in rates.items() if name.startswith("packets") and rate / count > 1000]
    each = "".join(f"{rates[f'packets {it}'] / count:,.0f} packets/s and {rates[f'bytes {it}'] / count / 1e6:.0f} MB/s sent {it}, " for it in devices)
    each += f"disk {rates['disk busy'] / count:.0%} busy"
    each += f", {rates['disk read'] / count / 1e6:.0f} MB/s read, {rates['disk written'] / count / 1e6:.0f} written"
    return f"{rates['own user'] + rates['own system']:.1f} of {cores:.0f} cores; {shares}; each: {each}"


def waits(machines: Sequence[Usage]) -> str:
    rates = total(machines)

    def mean_ms(name: str) -> float:
        return 1000 * rates[f"{name}_seconds_sum"] / max(rates[f"{name}_seconds_count"], 1e-9)

    queued = rates["own queued"] / len(machines)
    held = ", ".join(f"{name.split()[1]} {rate:.1f}" for name, rate in rates.items() if name.startswith("write_wait") and rate >= 0.05)
    threads = ", ".join(f"{name.removeprefix('thread ')} {rate:.1f}" for name, rate in rates.items() if name.startswith("thread ") and rate >= 0.05)
    sync = statistics.median(1000 * it.rates["storage_commit_seconds_sum"] / max(it.rates["storage_commit_seconds_count"], 1e-9) for it in machines)
    counts = ["table_calls", "table_cold_gets", "table_forwarded", "log_barrier_rounds", "entry_seconds_count", "storage_commit_seconds_count", "disk reads"]
    counts += ["namespace_received", "tcp RetransSegs", "tcp ActiveOpens"]
    return (
        f"{queued:.1f} threads of each waited for a core; an entry took {mean_ms('entry'):.1f} ms, a sync {mean_ms('storage_commit'):.1f}"
        f" (on the median machine {sync:.1f}), a read of the disk {1000 * rates['disk reading'] / max(rates['disk reads'], 1):.1f},"
        f" a ZooKeeper call {mean_ms('namespace_request'):.1f}; logs whose writes were held, by limit: {held or 'none'};"
        f" cores by thread: {threads}; a second: {', '.join(f'{rates[it]:,.0f} {it}' for it in counts if rates[it] >= 1)}"
    )
