"""Threads count, and a watch follows them, while nodes are killed and paused."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

import stratum
from cluster import NODES, PATIENCE, connect, order

THREADS = 6
PARTITIONS = [b"a", b"b", b"c"]
# For each thread, between one fault and the next.
ADDS_MIN = 20

# It is given one node, so it has to learn of the others before that one dies.
client = connect(nodes=NODES[:1])
table = client.create_table("counters")
table.configure_feed(3600)
watch = table.watch()
sums: list[list[int]] = [[] for _ in range(THREADS)]
seen: dict[bytes, list[int]] = {partition: [] for partition in PARTITIONS}
stop = threading.Event()


def count(thread: int) -> None:
    while not stop.is_set():
        sums[thread].append(table.add(PARTITIONS[thread % len(PARTITIONS)], "", "n"))


def follow() -> None:
    for batch in watch:
        for change in batch.changes:
            seen[change.row.partition].append(change.row["n"])


def wait_until(condition: Callable[[], bool], tasks: list[Future[None]]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not condition():
        for task in tasks:
            if task.done():
                task.result()
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.01)


def let_all_go_on(tasks: list[Future[None]]) -> None:
    goals = [len(mine) + ADDS_MIN for mine in sums]
    wait_until(lambda: all(len(mine) >= goal for mine, goal in zip(sums, goals)), tasks)
    let_the_watch_catch_up(tasks)


def let_the_watch_catch_up(tasks: list[Future[None]]) -> None:
    total = sum(map(len, sums))
    wait_until(lambda: sum(map(len, seen.values())) >= total, tasks)


with ThreadPoolExecutor(THREADS + 1) as pool:
    counters = [pool.submit(count, thread) for thread in range(THREADS)]
    tasks = [*counters, pool.submit(follow)]
    try:
        wait_until(lambda: len(client._nodes._known) == len(NODES), tasks)
        for fault in ["kill 1", "restart 1", "kill 2", "restart 2", "kill 3", "restart 3"]:
            let_all_go_on(tasks)
            order(fault)
        for fault in ["pause 1", "resume 1"]:
            let_all_go_on(tasks)
            order(fault)
        stop.set()
        for counter in counters:
            counter.result()
        let_the_watch_catch_up(tasks)
    finally:
        stop.set()
        watch.close()

for at, partition in enumerate(PARTITIONS):
    answers = sorted(it for mine in sums[at :: len(PARTITIONS)] for it in mine)
    each_once = list(range(1, len(answers) + 1))
    assert answers == each_once, f"an add was lost or made twice: {answers}"
    assert seen[partition] == each_once, f"the watch missed or repeated one: {seen[partition]}"
    row = table.get(partition)
    assert row and row["n"] == len(answers), row

order("kill 1")
order("kill 2")
try:
    table.within(1).add("a", "", "n")
    raise AssertionError("a write was acknowledged without a majority")
except stratum.OutcomeUnknown:
    client.close()
