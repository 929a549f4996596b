#!/usr/bin/env -S python3 -B
"""A cluster of one that was founded without --may-grow starts by itself after a reboot, and takes no second node, by `join` or by a config.
One that was founded with it starts by itself after a restart. After a reboot it waits for `stratum resume`, and says so.
"""
from pathlib import Path

from lib import STRATUM, Cluster, say, verdict, wait_for
from lib.first_node import start_after_reboot
from lib.ops_cluster import row, value


def serves(cluster, seconds):
    return wait_for(lambda: value(cluster, row(0)) == "kept", seconds)


alone, growing = Cluster(nodes=1), Cluster(nodes=1, second=True, command=("up", "--may-grow"))
for cluster in alone, growing:
    cluster.ok("PUT", "/v1/tables/t")
    cluster.ok("PUT", row(0), {"v": "kept"})

first, host = alone.nodes[0], "127.9.9.9"
joined = alone.cli("node", "join", first.entry["http"], "--host", host, "--data", f"{alone.root}/joiner", timeout=10)
head, _, seeds = Path(alone.dir, "n1.toml").read_text().partition("[seeds]")
config = Path(alone.root, "n2.toml")
config.write_text(head.replace(first.entry["host"], host).replace("n1", "n2") + "[seeds]" + seeds)
second = alone.spawn(STRATUM, "node", "--config", config, output="n2.log")
has_ended = wait_for(lambda: second.poll() is not None, 20)
say(joined[1], alone.output("n2.log")[-300:])
problems = ["--may-grow" not in joined[1] and "`join` was not refused",
            not (has_ended and "--may-grow" in alone.output("n2.log")) and "a node with a config was not refused",
            "n2" in alone.must("node", "list") and "the cluster has a second node",
            alone.cli("node", "allow-growth")[0] == 0 and "it was allowed to grow after its founding"]
alone.kill(first)
start_after_reboot(first)
problems.append(not serves(alone, 30) and "the cluster that cannot grow did not start by itself")

first = growing.nodes[0]
growing.kill(first)
first.start()
problems.append(not serves(growing, 30) and "the cluster that may grow did not start by itself after a restart")
growing.kill(first)
start_after_reboot(first)
problems.append(serves(growing, 6) and "the cluster that may grow served after a reboot")
say(status := growing.cli("status")[1])
problems.append("stratum resume" not in status and "status does not name `stratum resume`")
growing.must("resume")
verdict([*problems, not serves(growing, 30) and "it does not serve after `resume`"], "each gave up only what it chose to")
