"""The load. Tables get `stratum bench`, with the shipped client, and sessions get the referee. Both check every answer."""

import json
import random
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from .layout import HTTP, TABLE, ZOOKEEPER, Layout, Machine, Phase
from .servers import allow_all_open_files

TABLE_CALLS_A_SERVER = 5062.5
NAMESPACE_CALLS_A_SERVER = 562.5
SESSIONS_A_SERVER = 150
NAMESPACE_MIX = {"ns_get": 80, "ns_children": 9, "ns_set": 9, "ns_ephemeral": 1.5, "ns_lock": 0.5}
WARM_UP_SECONDS = 8


def bench(layout: Layout) -> list[object]:
    one_of_each_machine = ",".join(it.address(TABLE) for it in layout.servers if it.port == layout.port)
    return ["bench", "--node", one_of_each_machine, "--shards", layout.shards, "--keys", layout.rows]


def go_through_rows(machine: Machine, step: str) -> None:
    """With one process for each shard, so that all shards work at once."""
    layout = machine.layout
    if machine.host not in layout.table_clients:
        return

    def go_through(part: int) -> None:
        began = time.time()
        code = machine.start(step, "stratum", *bench(layout), f"--{step}", f"{part + 1}/{layout.shards}").wait()
        machine.note(step, {"name": f"range {part}", "began": began, "ended": time.time(), "why": f"FAILED with {code}" if code else ""})

    with ThreadPoolExecutor(layout.shards) as threads:
        list(threads.map(go_through, range(layout.table_clients.index(machine.host), layout.shards, len(layout.table_clients))))


def offer_table_calls(machine: Machine, at: int, phases: Sequence[Phase], tick: int, *, to_echo: bool) -> None:
    layout = machine.layout
    if machine.host not in layout.table_clients:
        return
    rate = TABLE_CALLS_A_SERVER * layout.scale / len(layout.table_clients)
    first, *later = phases
    pace = ["--rate", round(first.times * rate), "--seconds", first.seconds, *(f"--then={round(it.times * rate)}:{it.seconds}" for it in later)]
    pace += ["--warm-up", WARM_UP_SECONDS, "--threads", layout.table_threads, "--tick", tick, "--ranges", layout.shards, "--json"]
    echoes = ",".join(f"{it.host}:{layout.echo_port}" for it in reversed(layout.servers) if it.port == layout.port)
    words = ["echo", "--node", echoes, "--keys", layout.rows] if to_echo else [*bench(layout), "--no-load", "--filled"]
    time.sleep(max(at - WARM_UP_SECONDS - time.time(), 0))
    machine.note("runs", {"at": at, "began": time.time() + WARM_UP_SECONDS, "phases": phases})
    machine.start(f"{at}-tables", "stratum-lab" if to_echo else "stratum", *words, *pace).wait()


def offer_session_calls(machine: Machine, at: int, phases: Sequence[Phase], zookeepers: Sequence[str]) -> None:
    layout = machine.layout
    nodes = [{"id": it.name, "zookeeper": it.address(ZOOKEEPER), "http": it.address(HTTP)} for it in layout.servers if it.name in zookeepers]
    if machine.host not in layout.session_clients or not nodes:
        return
    # A session that loses its node tries the next in this list, which ZooKeeper's own clients shuffle.
    random.Random(machine.host).shuffle(nodes)
    allow_all_open_files()
    share = layout.scale / len(layout.session_clients)
    traffic = {"keys": {"zipf": 0.99}, "mix": NAMESPACE_MIX, "watchers": {"paths": 10, "per_path": 20}}
    with_warm_up = [phases[0]._replace(seconds=WARM_UP_SECONDS), *phases]
    workload = {
        "name": "sessions",
        "namespace": {"sessions": round(SESSIONS_A_SERVER * share), "nodes": 5000, "value_bytes": [[1, 100]]},
        "phases": [{"rate": round(it.times * NAMESPACE_CALLS_A_SERVER * share), "seconds": it.seconds} | traffic for it in with_warm_up],
    }
    source, cluster, result = (machine.out / f"{at}-{it}.json" for it in ("workload", "cluster", "sessions"))
    source.write_text(json.dumps(workload))
    cluster.write_text(json.dumps({"nodes": nodes}))
    machine.note("runs", {"at": at, "began": max(at, time.time() + WARM_UP_SECONDS), "phases": phases})
    options = ["--cluster", cluster, "--json", result, "--no-digests", "--start-at", at - WARM_UP_SECONDS]
    machine.start(f"{at}-sessions", "referee", "load", source, *options).wait()
