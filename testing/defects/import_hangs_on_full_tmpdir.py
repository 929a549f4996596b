#!/usr/bin/env -S python3 -B
"""An etcd snapshot of 300 MB is imported on a machine whose TMPDIR has too little room. That is tried with several sizes, as it depends on timing.

docs/import.md, "When it stops": an import that cannot go on stops, and says what to do (O25). Often it does: "set TMPDIR to one with room".
But at other times it hangs with no word, in the midst of a cut-over's outage. The likely cause: a put to the `Scratch` store
(stratum/src/commands/import/scratch.rs) is stalled behind a flush when that meets ENOSPC, and RocksDB then holds it while it waits for room.
The import must fail, and say why.

With CONTROL=1 there is room.
"""
import os

from lib import Cluster, fail, need, say, sh, succeed, wire
from lib.import_sources import SourceEtcd
from lib.script import private_mounts

private_mounts()
cluster = Cluster(nodes=1)
source = SourceEtcd(cluster)
for key in range(600):
    need(source.client.call(wire.PUT, wire.field(1, f"k{key}") + wire.field(2, os.urandom(500_000))) is not None, "a put failed")
snapshot = source.save("etcd.db")
source.stop()
scratch = cluster.env["TMPDIR"] = f"{cluster.root}/scratch"
os.mkdir(scratch)
sh("mount", "-t", "tmpfs", "none", scratch)
cluster.mounts.append(scratch)

for megabytes in [1000] if os.environ.get("CONTROL") else [200, 120, 150, 100, 180, 220] * 3:
    sh("mount", "-o", f"remount,size={megabytes}m", scratch)
    code, said = cluster.cli("import", "etcd", "--snapshot", snapshot, timeout=60)
    if code is None:
        fail(f"with {megabytes} MB in TMPDIR the import has not ended in 60 s")
    say(megabytes, code, said[:200])
succeed("each import ended")
