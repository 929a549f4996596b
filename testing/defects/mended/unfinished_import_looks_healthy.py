#!/usr/bin/env -S python3 -B
"""`stratum import etcd` is killed half way. The key-value store refuses every client from then on, as it should.

`stratum status` is to "say what is wrong with the cluster". It said that the cluster was healthy, with no word of an import, and
`--check` succeeded. With CONTROL=1 the import ends.
"""
import os

from lib import STRATUM, Cluster, need, say, verdict, wait_for
from lib.import_sources import SourceEtcd
from lib.instance_backups import SMALL, put
from lib.security_logins import b64, gateway

cluster = Cluster(nodes=3, shards=1, tune=SMALL)
source = SourceEtcd(cluster)
for k in range(300):
    put(source.client, f"k{k}", "x" * 100_000)


def refusal():
    status, answer = gateway(cluster, "kv/range", {"key": b64("a")})
    return status != 200 and str(answer)


importer = cluster.spawn(STRATUM, "import", "etcd", "--snapshot", source.save("etcd.db"), output="import.log")
need(wait_for(refusal, 30, pause=0.01), "the import did not begin")
if not os.environ.get("CONTROL"):
    importer.terminate()
importer.wait(40)
wait_for(lambda: not refusal(), 15)
code, said = cluster.cli("status", "--check")
say(code, said, refusal())
is_hidden = refusal() and (code == 0 or "An import has not ended" not in said)
if refusal():
    cluster.must("import", "etcd", "--discard")
verdict([is_hidden and "kv refuses every client, and status does not say so",
         not wait_for(lambda: not cluster.findings(), 30) and f"with no import left, status says {cluster.findings()}"], "status is right")
