#!/usr/bin/env -S python3 -B
"""The disk is full, so a delete on a table with a feed is refused. Room is made, and the client sends the same request again.

A refusal may be retried, so the delete must now take effect. It must not have been kept as the request's answer. It needs root.
"""
import os
import shutil

from lib import Cluster, need, verdict, wait_for
from lib.ops_cluster import row

cluster = Cluster(nodes=1, shards=1, disk=("tmpfs", 400), tune={"store_memory_mib": 32, "disk_reserve_mib": 100})
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t/feed?retention_ms=86400000")
cluster.ok("PUT", row("a"), {"v": 1})
delete = f"{row('a')}?session={cluster.ok('POST', '/v1/sessions')['session']}&request=1"
filler = f"{cluster.nodes[0].data}/filler"
with open(filler, "wb") as file:
    os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(filler).free - (50 << 20))
need(wait_for(lambda: cluster.http("DELETE", row("b"))[0] == 503, 20), "deletes are taken on a full disk")
status, answer = cluster.http("DELETE", delete)
need(status == 503 and "feed" in str(answer), f"the delete is not refused for its feed: {answer}")
os.remove(filler)
need(wait_for(lambda: cluster.http("DELETE", row("b"))[0] == 200, 20), "there is still no room")
status, answer = cluster.http("DELETE", delete)
verdict([status != 200 and f"there is room, and the retry gets {answer}", cluster.http("GET", row("a"))[0] != 404 and "the row is still there"],
        "the retry takes effect")
