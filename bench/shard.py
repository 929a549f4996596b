#!/usr/bin/env -S python3 -B
"""One shard at Kestrel's rate, once its fill's compactions are over. EVICT=1 drops the leader's files from the page cache each second."""
import glob, os, time
import rig
from rig import env, fill, measure, start, say, in_background, spent, Meter, offer, memory
from lib import wait_for
ROWS = env("ROWS", 2_300_000)
cluster = start(env("NODES", 5), store_memory_mib=env("MEMORY_MIB", 128), flush_every=env("FLUSH_EVERY", "10s"))
rig_must = cluster.must
cluster.must = lambda *args, timeout: rig_must(*args, timeout=600)
fill(cluster, ROWS)
leader = cluster.roles()[0]
def evict():
    while True:
        for path in glob.glob(f"{leader.data}/stores/*/generation-*/*.sst"):
            try:
                fd = os.open(path, os.O_RDONLY)
                if time.time() - os.fstat(fd).st_mtime > 10: os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
                os.close(fd)
            except OSError: pass
        time.sleep(1)
def written(): return sum(spent(it)["compaction written"] for it in cluster.nodes)
began = time.monotonic()
warm = offer(cluster, ROWS, 28_125, env("WARM", 30)); warm.reader.join()
while time.monotonic() - began < env("SETTLE", 60):
    before = written(); time.sleep(3)
    if written() == before: break
if env("EVICT", 0): in_background(evict)
for _ in range(env("TIMES", 1)): measure(cluster, "RESULT", ROWS, 28_125, env("SECONDS_EACH", 100))
