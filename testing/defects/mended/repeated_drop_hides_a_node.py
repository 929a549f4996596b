#!/usr/bin/env -S python3 -B
"""One node is paused while an instance is dropped, so the command names it. The operator gives the command again, to learn whether it has heard.

It must name that node for as long as it may still serve, and say that the instance has gone only afterwards.
"""
import signal

from lib import Cluster, need, verdict, wait_for
from lib.instance_backups import PORT, SMALL
from lib.ops_cluster import at

cluster = Cluster(nodes=3, shards=1, tune=SMALL)
asked, _, absent = cluster.nodes
cluster.must("instance", "create", "kv", "staging", "--port", PORT)


def drop_says(words):
    return wait_for(lambda: words in cluster.cli("instance", "drop", "staging", "--yes", *at(asked))[1], 25)


absent.send(signal.SIGSTOP)
need(drop_says(f"{absent.id} may still serve"), "the drop does not name the node")
is_named_again = drop_says(f"{absent.id} may still serve")
absent.send(signal.SIGCONT)
verdict([not is_named_again and "a repeat does not name the node that has not heard",
         is_named_again and not drop_says("every node has dropped it") and "no repeat confirms the drop"], "a repeat tells who has heard")
