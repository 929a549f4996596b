"""The first node of a grown cluster goes back to when it was alone."""
import os
import time

from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib import cluster as clusters
from lib.cluster import Node
from lib.ops_cluster import grow, row, value


def start_after_reboot(node: Node) -> None:
    """Starts the node with an empty /dev/shm, as on a machine that has just booted."""
    node.entry["argv"] = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm && exec "$@"', "sh", *node.entry["argv"]]
    node.start()


def judge_first_node_put_back(reboots: bool, founder: str | None = None) -> None:
    """A `founder` is an earlier release, which knew no `--may-grow`. The copy is from before its upgrade."""
    clusters.STRATUM = founder or STRATUM
    cluster = Cluster(nodes=1, command=("up",) if founder else ("up", "--may-grow"))
    clusters.STRATUM = STRATUM
    first, copy = cluster.nodes[0], f"{cluster.root}/copy"
    cluster.ok("PUT", "/v1/tables/t")
    cluster.ok("PUT", row(0), {"v": "old"})
    first.copy_data(copy)
    if founder:
        cluster.upgrade_at_once(first)
        cluster.must("node", "allow-growth")
    grow(cluster)
    others = cluster.nodes[1:]
    cluster.ok("PUT", row(0), {"v": "new"})
    stopped = [] if os.environ.get("CONTROL") else others
    cluster.kill(first, *stopped)
    first.replace_data(copy)
    if os.path.exists(members_file := f"{cluster.dir}/n1.toml.members"):
        os.remove(members_file)
    if reboots:
        start_after_reboot(first)
    else:
        first.start()

    seen, acknowledged, deadline, k = [], [], time.monotonic() + 8, 0
    while time.monotonic() < deadline:
        time.sleep(0.05)
        k += 1
        seen.append(value(cluster, row(0), first))
        acknowledged += [k] * (cluster.http("PUT", row(k), {"v": k}, node=first, timeout=1)[0] == 200)
    cluster.start(*stopped)
    need(wait_for(lambda: value(cluster, row(0), others[0]) == "new", 40), "the other four do not serve the newest row")
    lost = [k for k in acknowledged if value(cluster, row(k), others[0]) == "missing"]
    say(f"{first} {'has ended' if first.has_ended(5) else 'runs on'}, and its log ends: {first.last_words()}")
    verdict(["old" in seen and f"{first} gave a row that had been overwritten, {seen.count('old')} times",
             lost and f"{len(lost)} of the {len(acknowledged)} writes that {first} acknowledged are gone"],
            f"{first} gave nothing stale, and lost nothing")
