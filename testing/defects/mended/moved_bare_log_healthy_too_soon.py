#!/usr/bin/env -S python3 -B
"""A bare log of 300 MB is moved to five other nodes. Meanwhile its old servers get new disks in turn, as the guarantees allow:
never more than two at once, and the next only when `/healthz` is 200 on the last.

Until the new servers have copied the log, its entries are on the old ones alone. But an old server that comes back empty
answers 200 at once, since it no longer counts as a keeper of the log. So the operator goes on, and acknowledged entries are
lost for good. `/healthz` must hold the operator back until the entries are safe, or the entries must survive some other way.
With CONTROL=1 the move has ended before the first disk is replaced.
"""
import os

from lib import Cluster, in_background, need, say, verdict, wait_for
from lib.log_faults import APPEND, CONTROL, create_log
from lib.wire import field, fields, framed

ENTRIES, ENTRY_BYTES, NAME = 300, 10**6, field(1, "l")
cluster = Cluster(nodes=10, shards=1)
shard = create_log(cluster, "l")
need(wait_for(lambda: not cluster.unhealthy(), 30), "the nodes are not healthy to begin with")


def servers():
    segments = cluster.ok("GET", f"/v1/shards/{shard}/chain")["segments"]
    return [cluster.node(name) for name in segments[-1]["config"]["servers"]]


old = servers()
new = [node for node in cluster.nodes if node not in old]
door, filler = cluster.tables(old[0]), os.urandom(ENTRY_BYTES)
stream = door.open(APPEND)
for position in range(ENTRIES):
    door.write(stream, framed(NAME + field(2, b"%08d" % position + filler)))
    outcome = fields(fields(door.read(stream) or b"").get(1, [b""])[0])
    need(outcome.get(1) == [position], f"entry {position} was not acknowledged: {outcome}")
need(wait_for(lambda: not cluster.unhealthy(), 30), "the nodes are not healthy after the appends")
say(f"{ENTRIES} entries are acknowledged on {old}")

mover = in_background(lambda: cluster.cli("shard", "move", shard, ",".join(map(str, new)), timeout=150))
need(wait_for(lambda: set(servers()) == set(new), 30, pause=0.02), "the move did not begin")
if CONTROL:
    mover.join()
for pair in (old[:2], old[2:4], old[4:]):
    cluster.kill(*pair)
    for node in pair:
        node.wipe()
    cluster.start(*pair)
    need(wait_for(lambda: not cluster.unhealthy(*pair), 60, pause=0.02), f"{pair} did not become healthy")
    say(f"{pair} have new disks, and /healthz is 200 there")


def has_entry(node, position):
    try:
        answer = cluster.tables(node, timeout=2).call("/stratum.log.v1.Logs/Follow", NAME + field(2, position) + field(3, position + 1))
    except OSError:
        return False
    return fields(answer or b"").get(2) == [b"%08d" % position + filler]


def can_read(position):
    return any(has_entry(node, position) for node in new)


is_whole = wait_for(lambda: can_read(ENTRIES - 1) and can_read(ENTRIES // 2) and can_read(0), 30)
verdict([not is_whole and f"acknowledged entries cannot be read on any server, 30 s later; {new[0]} says "
                          f"{cluster.http('GET', '/healthz', node=new[0])[1]!r}"],
        f"the {ENTRIES} entries survived")
