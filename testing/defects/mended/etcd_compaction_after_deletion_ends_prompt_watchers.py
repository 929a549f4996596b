#!/usr/bin/env -S python3 -B
"""An operator deletes 100,000 keys, and compacts at the newest revision to free their room. One other write has come between. There is no fault.
A watcher of one of those keys, which is up to date and reads all the time, never hears of its deletion: it is cancelled as compacted. So is a
watcher of a key in that range which does not exist, and an observer of an election in that range is ended.

They are made to wait while the deletion is recorded, and the compaction does not wait for that. In etcd all go on. CONTROL=1 runs Debian's etcd.
"""
import time

from lib import need, verdict
from lib.compat_clients import COMPACT, Etcd, Watches, servers
from lib.wire import field

_, (address, *_) = servers("etcd", shards=1)
for _ in range(2):
    etcd, observer = Etcd(address), Etcd(address, 10)
    etcd.put_many([f"job/{k:05}" for k in range(100_000)])
    watches = {key: Watches(address, [field(1, key)]) for key in ("job/00007", "job/none")}
    observing = observer.send("/v3electionpb.Election/Observe", field(1, "job/leader"))
    observer.flush()
    time.sleep(1)
    need(etcd.delete_prefix("job/"), "no deletion")
    need(etcd.call(COMPACT, field(1, etcd.put("other"))) is not None, "no compaction")
    time.sleep(5)
    need(etcd.put("job/none") and etcd.put("job/leader/1"), "no put")
    told = {key: watch.next(10) for key, watch in watches.items()}
    ended = [f"the watcher of {key} got {it and it[2]}" for key, it in told.items() if not it or it[2] != "events"]
    if ended := ended + ["the observer was ended"] * (observer.read(observing) is None):
        break
    etcd.delete_prefix("job/")
verdict(ended, "all went on")
