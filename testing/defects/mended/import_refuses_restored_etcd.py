#!/usr/bin/env -S python3 -B
"""An etcd was once restored with `etcdutl snapshot restore --bump-revision N --mark-compacted`, the way that keeps its revisions from going back.

That leaves a record with no key in its file, which no client can see or delete, and which outlasts compaction. The importer takes it
for a key, and stops with `the key "" is empty, or has over 32 KiB`. So that etcd can never move in. It must be imported, with the keys
that its clients see, and revisions must go on above its own.

etcd 3.7.5 wrote the snapshot. It took five keys, was restored with N = 1000000000, took a sixth, and was compacted.
"""
import os

from lib import Cluster, say, verdict
from lib.import_sources import contents

# As that etcd answered.
REVISION = 1_000_000_003
EXPECTED = {b"/config/%d" % k: (b"a value", 2, 2, 1, 0) for k in range(5)} | {b"/config/new": (b"since the restore", REVISION, REVISION, 1, 0)}

cluster = Cluster(nodes=3)
code, text = cluster.cli("import", "etcd", "--snapshot", os.path.abspath("stratum/tests/etcd/bumped.db"))
say(text)
found, now = contents(cluster._address(None, "etcd")) or ({}, 0)
verdict([code != 0 and f"the import says: {text}", code == 0 and found != EXPECTED and "the keys differ from etcd's",
         code == 0 and now <= REVISION and f"the revision is {now}, and was {REVISION} in etcd"], "it was imported")
