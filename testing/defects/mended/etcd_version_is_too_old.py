#!/usr/bin/env -S python3 -B
"""kubeadm refuses an etcd that says it is older than 3.5.24. The etcd port must say a later version, and have what etcd mended on the way.

Those of its fixes that a client can see are tried: a deletion at the compacted revision, a watch from the future or from -1, and the
renewal of a revoked lease.
"""
import json
import urllib.request

from lib import Cluster, need, verdict, wire
from lib.compat_clients import Etcd, Watches, first, revision_of
from lib.wire import field

cluster = Cluster(nodes=3)
address = cluster._address(None, "etcd")
etcd = Etcd(address)
version = json.load(urllib.request.urlopen(f"http://{address[0]}:{address[1]}/version"))["etcdserver"]


def first_answer(path, request):
    stream = etcd.open(path)
    etcd.write(stream, wire.framed(request))
    return etcd.read(stream)


def first_revisions(watches):
    return (answer := watches.next(30)) and answer[3]


need(etcd.put("a", "1"), "an ordinary put fails")
deleted = revision_of(etcd.call("/etcdserverpb.KV/DeleteRange", field(1, "a")))
need(etcd.call("/etcdserverpb.KV/Compact", field(1, deleted)) is not None, "a compaction fails")
at_compaction, from_future = (Watches(address, [field(1, "a") + field(3, start)]) for start in (deleted, deleted + 2))
need(etcd.put("a", "2") and etcd.put("a", "3"), "an ordinary put fails")
lease = etcd.grant(60, 7)
need(etcd.call("/etcdserverpb.Lease/LeaseRevoke", field(1, lease)) is not None, "a revocation fails")

verdict([
    tuple(map(int, version.split("."))) < (3, 5, 24) and f"it says {version}",
    (first_revisions(at_compaction) or [])[:1] != [deleted] and "a deletion at the compacted revision is not told",
    first_revisions(from_future) != [deleted + 2] and "a watch from the future hears something else first",
    not first(first_answer(wire.WATCH, field(1, field(1, "a") + field(3, (1 << 64) - 1))), 4) and "a watch from -1 is taken",
    first(first_answer("/etcdserverpb.Lease/LeaseKeepAlive", field(1, lease)), 3) and "a revoked lease is renewed",
], f"it says {version}, and behaves so")
