#!/usr/bin/env -S python3 -B
"""A cluster grows from one node to five. In an outage its first node's volume goes back to when it was alone: the data folder, and the
members file too. It starts before any other node.

Its machine has not rebooted, and remembers the growth. So it must serve no old row, and acknowledge no write that is then lost.
`recover` must refuse it too, since the new history would outrank that of the other four. With CONTROL=1 the others run on meanwhile.
"""
import os
import time

from lib import Cluster, need, say, verdict, wait_for
from lib.ops_cluster import grow, row, value

cluster = Cluster(nodes=1, command=("up", "--may-grow"))
first, copy = cluster.nodes[0], f"{cluster.root}/copy"
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", row(0), {"v": "old"})
first.copy_data(copy)
grow(cluster)
others = cluster.nodes[1:]
cluster.ok("PUT", row(0), {"v": "new"})
stopped = [] if os.environ.get("CONTROL") else others
cluster.kill(first, *stopped)
first.replace_data(copy)
if os.path.exists(members_file := f"{cluster.dir}/n1.toml.members"):
    os.remove(members_file)
first.start()

seen, acknowledged, deadline, k = [], [], time.monotonic() + 8, 0
while time.monotonic() < deadline:
    time.sleep(0.05)
    k += 1
    seen.append(value(cluster, row(0), first))
    acknowledged += [k] * (cluster.http("PUT", row(k), {"v": k}, node=first, timeout=1)[0] == 200)
code, said = cluster.cli("recover", "--accept-loss", "--node", first.entry["http"], timeout=60) if stopped else (1, "")
say(said)
cluster.start(*stopped)
need(wait_for(lambda: value(cluster, row(0), others[0]) == "new", 40), "the other four do not serve the newest row")
lost = [k for k in acknowledged if value(cluster, row(k), others[0]) == "missing"]
verdict([code == 0 and "recover went on from the old folder, with no word of the others",
         not wait_for(lambda: value(cluster, row(0), first) == "new", 30) and f"{first} does not catch up: {first.last_words()}",
         "old" in seen and f"{first} gave a row that had been overwritten, {seen.count('old')} times",
         lost and f"{len(lost)} of the {len(acknowledged)} writes that {first} acknowledged are gone"],
        f"{first} gave nothing stale, and lost nothing")
