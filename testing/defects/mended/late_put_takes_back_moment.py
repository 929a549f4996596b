#!/usr/bin/env -S python3 -B
"""The connection of one PUT to S3 breaks, and the node sends it again. The bucket carries out the first try too, some seconds late.
Meanwhile rows were written, `backup wait` printed a moment, and the cluster was stopped.

docs/backup.md: a write that lands late "takes no moment back". The object that names the newest points is overwritten in place, as the map's copy once was. The printed
moment must not be refused, nor a restore without `--at` take an earlier one. With CONTROL=1 the first try is lost.
"""
import os

from lib import Cluster, need, ops_s3, say, verdict, wait_for
from lib.cluster import BASE_PORT
from lib.instance_backups import SMALL
from lib.ops_cluster import row, value

ENV = {"AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b", "AWS_REGION": "x"}
held, is_armed = {}, False


class Delaying(ops_s3.Handler):
    def do_PUT(self):
        if not is_armed or held or not self.key().endswith("/points-head"):
            return super().do_PUT()
        held[self.key()], self.close_connection = self.body(), True


s3 = ops_s3.S3(BASE_PORT + 39)
s3.RequestHandlerClass = Delaying
place = ("s3://bucket/p", "--endpoint", s3.endpoint)
cluster = Cluster(shards=1, tune=SMALL, env=ENV)
cluster.ok("PUT", "/v1/tables/t")
cluster.must("backup", "start", *place, "--ship-every", "500ms")
cluster.must("backup", "wait")
is_armed = True
need(wait_for(lambda: held, 10), "no restore point was stored")
for k in range(20):
    cluster.ok("PUT", row(k), {"v": k})
moment = cluster.must("backup", "wait")
cluster.shut_down()
if not os.environ.get("CONTROL"):
    s3.objects.update(held)
code, said = cluster.cli("backup", "verify", *place, "--at", moment)
say(moment, said)
restored = Cluster(second=True, tune=SMALL, env=ENV, command=("restore", *place))
missing = sum(value(restored, row(k)) == "missing" for k in range(20))
verdict([code and "the moment that `backup wait` printed is refused", missing and f"a restore of the latest lacks {missing} of 20 rows"],
        "all rows are there")
