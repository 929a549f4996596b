#!/usr/bin/env -S python3 -B
"""An upgrade from the last release (named by OLD) is held. Before the last node is upgraded, someone gives `upgrade hold` again, with the
old program and at the old node. That node takes it for its own upgrade, and refuses.

docs/operations.md: the format does not rise before `upgrade finalize`. So the upgrade must still be held, and a node must be able to go back.
With CONTROL=1 the old program is not run.
"""
import os
import signal
import time

import lib.cluster
from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib.instance_backups import SMALL
from lib.ops_cluster import at

OLD = lib.cluster.STRATUM = os.path.abspath(need(os.environ.get("OLD"), "OLD names no program"))
cluster = Cluster(nodes=3, shards=1, tune=SMALL)
first, second, last = cluster.nodes


def restart(node, program):
    node.stop(signal.SIGTERM)
    node.entry["argv"][0] = program
    node.start()
    return wait_for(lambda: not cluster.unhealthy(node), 30)


lib.cluster.STRATUM = STRATUM
need(restart(first, STRATUM), f"{first} did not return")
say(cluster.must("upgrade", "hold"))
need(restart(second, STRATUM), f"{second} did not return")
if not os.environ.get("CONTROL"):
    lib.cluster.STRATUM = OLD
    say("the old program:", cluster.cli("upgrade", "hold", *at(last)))
    lib.cluster.STRATUM = STRATUM
need(restart(last, STRATUM), f"{last} did not return")
time.sleep(8)
is_held = "held open" in cluster.cli("status")[1]
verdict([not is_held and "the upgrade is no longer held", not restart(last, OLD) and f"{last} cannot go back: {last.last_words()}"],
        "the upgrade is held, and a node can go back")
