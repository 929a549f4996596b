"""Where the time went, step by step and phase by phase."""

import itertools
import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

from ..machine import Json
from .layout import Layout, Phase
from .servers import META_MEMBERS
from .usage import Usage, describe, waits

# Starts that are further apart than this belong to different events.
EVENT_GAP_SECONDS = 30
LAST_SHOWN = 3


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def spread(values: Sequence[float], digits: int = 1) -> str:
    return "half {}, 90% {}, last {}".format(*(f"{quantile(values, it):,.{digits}f}" for it in (0.5, 0.9, 1)))


class Results:
    def __init__(self, layout: Layout, folder: Path) -> None:
        self.layout, self.folder = layout, folder
        self.samples: defaultdict[str, list[Json]] = defaultdict(list)
        for sample in self.records("samples"):
            self.samples[sample["host"]].append(sample)

    def records(self, name: str) -> list[Json]:
        return [json.loads(line) for file in self.folder.rglob(f"{name}.jsonl") for line in file.read_text().splitlines() if line.endswith("}")]

    def show_machines(self, began: float, ended: float) -> None:
        used = {host: usage for host, samples in self.samples.items() if (usage := Usage(samples, began, ended)).cores}
        servers = [used[host] for host in {it.host for it in self.layout.servers} & used.keys()]
        namespace = {it.host for it in self.layout.servers[META_MEMBERS : 2 * META_MEMBERS]}
        groups = {
            "all servers": servers,
            "the namespace's servers": [it for it in servers if it.host in namespace],
            "the sessions' servers": [it for it in servers if it.rates["namespace_received"]],
            **{f"of {leads} leads, the servers": [it for it in servers if it.leads == leads] for leads in sorted({it.leads for it in servers})},
            "table clients": [used[it] for it in self.layout.table_clients if it in used],
            "session clients": [used[it] for it in self.layout.session_clients if it in used],
        }
        for name, machines in filter(lambda it: it[1], groups.items()):
            print(f"  {name}, on {len(machines)} machines: {describe(machines)}")
            if name.endswith("servers"):
                print(f"    {waits(machines)}")
            print(f"    the least idle: {min(machines, key=lambda it: it.rates['cpu idle'] / it.cores)}")

    def show_step(self, name: str, records: Sequence[Json]) -> None:
        began = min(it["began"] for it in records)
        ends = [it["ended"] - began for it in records]
        print(f"{name} of {len(records)}, from {began:.0f}; done after, s: {spread(ends)}; each took: {spread([it['ended'] - it['began'] for it in records])}")
        for it in sorted(records, key=lambda it: ("FAILED" not in it["why"], -it["ended"]))[:LAST_SHOWN]:
            print(f"  last: {it['name']} on {it['host']}, from {it['began'] - began:.1f} to {it['ended'] - began:.1f} s {it['why'].strip()}")
        self.show_machines(began, began + quantile(ends, 0.9))

    def show_run(self, at: int, began: float, phases: Sequence[Phase]) -> None:
        tables = [json.loads(text) for file in self.folder.rglob(f"{at}-tables.out") if (text := file.read_text())]
        sessions = [json.loads(file.read_text()) for file in self.folder.rglob(f"{at}-sessions.json")]
        for number, phase in enumerate(phases):
            print(f"{phase.name}: for {phase.seconds} s from {began:.0f}")
            if tables:
                show_tables([it[number] if isinstance(it, list) else it for it in tables], phase.seconds)
            if sessions:
                show_sessions([it["phases"][number + 1] for it in sessions])
            self.show_machines(began, began := began + phase.seconds)
        print(f"{len(tables)} table clients and {len(sessions)} referees ended; violations: {[it['violations'] for it in sessions if it['violations']]}")


def show_tables(clients: Sequence[Json], seconds: int) -> None:
    done = sum(it["ops_per_second"] * it["seconds"] for it in clients) / seconds
    offered, unsent = (sum(it[name] for it in clients) for name in ("offered_per_second", "unsent"))
    failed, wrong = (sum(it[name]["count"] for it in clients) for name in ("failed", "wrong"))
    shed = sum(it["kinds"].get("shed", {}).get("ops_per_second", 0) * it["seconds"] for it in clients)
    examples = sorted({example for it in clients for name in ("wrong", "failed") for example in it[name]["examples"]})[:LAST_SHOWN]
    print(f"  tables: {done:,.0f} of {offered:,} a second; {unsent:,} unsent, {shed:,.0f} shed, {failed:,} failed, {wrong} wrong", *examples, sep="; ")
    for verb in ("read", "write"):
        names = {name for it in clients for name in it["kinds"] if name.startswith(verb)}
        shards = {name: [it["kinds"][name] for it in clients if name in it["kinds"]] for name in names}
        # A shard's figure is the median of its clients'.
        p50, p99 = ({name: statistics.median(it["latency_ms"][at] for it in shard) for name, shard in shards.items()} for at in ("p50", "p99"))
        stalls = {name: max(it["longest_stall_ms"] for it in shard) for name, shard in shards.items()}
        for what, figures in [("p50", p50), ("p99", p99), ("longest stall", stalls)]:
            worst = sorted(figures, key=figures.__getitem__, reverse=True)[:LAST_SHOWN]
            print(f"    {verb}s' {what} by shard, ms: {spread(list(figures.values()))} (ranges {', '.join(it.split()[-1] for it in worst)})")


def show_sessions(clients: Sequence[Json]) -> None:
    done, offered = (sum(it[name] for it in clients) for name in ("achieved_rate", "rate"))
    failed = sum(it[verb]["failed"] for it in clients for verb in ("reads", "writes"))
    print(f"  namespace: {done:,.0f} of {offered:,.0f} a second; {failed:,} failed; {dict(sum((Counter(it['errors']) for it in clients), Counter[str]()))}")
    for verb in ("read", "write"):
        p50, p99 = (statistics.median(it[f"{verb}s"][at] for it in clients) for at in ("p50_ms", "p99_ms"))
        print(f"    {verb}s of the median referee, ms: {p50:.1f}/{p99:.1f}; longest stall {spread([it[f'longest_{verb}_stall_ms'] for it in clients], 0)}")


def show(layout: Layout, folder: Path) -> None:
    results = Results(layout, folder)
    starts = sorted(results.records("starts"), key=lambda it: it["began"])
    breaks = [n for n in range(1, len(starts)) if starts[n]["began"] - starts[n - 1]["began"] > EVENT_GAP_SECONDS]
    steps = [("start", starts[first:end]) for first, end in itertools.pairwise([0, *breaks, len(starts)])]
    for name, records in [*steps, *((it, results.records(it)) for it in ("fill", "read-back"))]:
        if records:
            results.show_step(name, records)
    runs = results.records("runs")
    for at, phases in sorted({it["at"]: it["phases"] for it in runs}.items()):
        results.show_run(at, statistics.median(it["began"] for it in runs if it["at"] == at), [Phase(*it) for it in phases])
