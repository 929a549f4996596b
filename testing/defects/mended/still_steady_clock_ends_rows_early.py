#!/usr/bin/env -S python3 -B
"""All five nodes are up, and every wall clock is right. The steady clock of one follower stands still while it runs. It takes a write, and
after 12 quiet seconds an overwrite, and a row with 10 s to live.

docs/guarantees.md: a minority of nodes whose clocks stand still ends no life early. docs/backup.md: a write sent after the moment is not
restored. But by that clock the node's last poll began no earlier than any command was made, so it serves for ever. With CONTROL=1 the clock runs.
"""
import os
import time

from lib import need, verdict
from lib.backups import quiet_moment, restore, start_backup
from lib.false_clocks import ClockedCluster, Mortals
from lib.ops_cluster import row, value

cluster = ClockedCluster(shards=1)
cluster.ok("PUT", "/v1/tables/t")
folder = start_backup(cluster, "--ship-every", "1s")
right, _, (*_, wrong) = cluster.roles()
cluster.drift(wrong, 0 if os.environ.get("CONTROL") else -1)
cluster.ok("PUT", row("a"), {"v": 1}, node=wrong)
time.sleep(5)
moment = quiet_moment()
time.sleep(5)
cluster.ok("PUT", row("a"), {"v": 2}, node=wrong)
mortals = Mortals(cluster, wrong, "p", 10, kinds=["row"])
need(mortals.sent, "the write was refused")
problems = mortals.early_ends(right)
cluster.end_drift(wrong)
restored = restore(cluster, folder, moment)
verdict([*problems, restored and value(restored, row("a")) != 1 and "the restore has a write that was sent 6 s after its moment"],
        "the row lasted, and the restore has no later write")
