#!/usr/bin/env -S python3 -B
"""O14: nodes can be upgraded one at a time from the last release.

Under load and with a backup running, two nodes go from OLD (the last release) to this build and back, and then all five go to this build.
Every kind of command goes through each build while both have replicas. No answer may be wrong, no write lost, and no replica may diverge.
The format must rise at the end and no sooner, the shards must end with leases off, the cluster must outlive a kill of all,
and the backup must have no hole.
"""
import os
import time

from common import STRATUM, need, verdict, wait_for
from rolling import Rolling

OLD = os.path.abspath(need(os.environ.get("OLD"), "set OLD to the program of the last release"))
rolling = Rolling(OLD)
cluster, nodes = rolling.cluster, rolling.cluster.nodes
rolling.roll(nodes[:2], STRATUM)
need(rolling.formats_of_builds() == [rolling.old_format + 1] * 2 + [rolling.old_format] * 3, "OLD is not one format behind this build")
rolling.send_every_command(nodes[0], "new-minority")
time.sleep(12)  # Time for the format to rise, if it wrongly may.
rolling.roll(nodes[:2], OLD)
time.sleep(12)
rolling.roll(nodes[:4], STRATUM)
rolling.send_every_command(nodes[4], "old-minority")
rose_early = rolling.has_risen()
rolling.roll(nodes[4:], STRATUM)
has_risen = wait_for(rolling.has_risen, 30)
time.sleep(12)  # Time for the load to go on in the new format.
rolling.send_every_command(nodes[0], "upgraded")
leases_are_off = wait_for(lambda: "lease" in cluster.must("layer", "list", "--shard", "s2"), 30)
verdict([rose_early and "the format rose beside an old node", not has_risen and "the format did not rise", not leases_are_off and "leases are still on",
         *rolling.problems()], f"{rolling.load.count()} writes are there after the upgrade, and in its backup")
