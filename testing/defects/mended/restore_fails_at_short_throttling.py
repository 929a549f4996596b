#!/usr/bin/env -S python3 -B
"""A cluster is restored from S3, with `restore --node`. The bucket has answered the command and the node, and says 503 SlowDown for 20 s
just as a shard's builder begins to read. The restore must wait, and succeed.

With CONTROL=1 the same 20 s begin later, at the builder's first read of a snapshot.
"""
import os
import time

from lib import Cluster, fail, need, say, succeed, wait_for
from lib.cluster import BASE_PORT
from lib.ops_s3 import S3, Handler

ENV = {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy"}


class Throttling(Handler):
    def do_GET(self):
        server = self.server
        if server.opened is not None:
            # The command, the node that was asked and the builder each begin with this object.
            server.opened += self.key().endswith("/identity")
            is_due = server.opened >= 3 and (not os.environ.get("CONTROL") or "/base" in self.key())
            if is_due and not server.since:
                server.since = time.monotonic()
        if server.since and time.monotonic() - server.since < 20:
            return self.reply(503, b"<Error><Code>SlowDown</Code></Error>")
        super().do_GET()


s3 = S3(BASE_PORT + 30)
s3.RequestHandlerClass, s3.opened, s3.since = Throttling, None, None
place = ("s3://backups/one", "--endpoint", s3.endpoint, "--region", "us-east-1")
cluster = Cluster(nodes=1, env=ENV)
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("PUT", "/v1/tables/t/rows/p/s", {"v": 1})
cluster.must("backup", "start", *place)
cluster.must("backup", "wait")
cluster.shut_down()

node = cluster.nodes[0]
node.wipe()
node.start()
need(wait_for(lambda: cluster.http("GET", "/healthz")[0], 20), "the empty node does not answer")

s3.opened = 0
code, said = cluster.cli("restore", *place, "--node", node.entry["http"], "--nodes", 1)
need(s3.since, f"nothing was throttled: {said}")
if code != 0:
    fail(f"the restore failed after {time.monotonic() - s3.since:.0f} s of throttling: {said[-350:]}")
say(cluster.ok("GET", "/v1/tables/t/rows/p/s"))
succeed("the restore outlasted the throttling")
