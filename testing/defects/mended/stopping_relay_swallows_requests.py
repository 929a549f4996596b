#!/usr/bin/env -S python3 -B
"""A node that relays gets SIGTERM while an etcd client and a ZooKeeper client each send it 100 small writes a second.

The relay stopped reading at once, but kept each connection open and said nothing. So the clients went on sending, and every write of
that time hung and then failed with an unknown outcome.

docs/operations.md: on SIGTERM a node "hangs up on each ZooKeeper client as soon as it owes it nothing", refuses new writes so that they
can go elsewhere, and answers those that it has taken. So the etcd client must be told to go away, and get every answer. The ZooKeeper
client must be hung up on by the node's gateway, and not reset, and no write without an answer may have taken effect.
Once a client has had its last answer, at most a few more writes may cross the hang-up. An idle etcd client must be told to go away too.
CONTROL=1 stops a node with a replica, which sends no GOAWAY.
"""
import contextlib
import re
import signal
import time

from lib import Cluster, in_background, need, say, verdict, wait_for, wire
from lib.compat_clients import Etcd, Session, put_request
from lib.log_faults import CONTROL

CROSSING_MAX = 20
PASSED_ON = r'(?:kv|namespace)_connections\S*via="gateway"'

cluster = Cluster(nodes=6)
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
*replicas, relay = cluster.nodes
victim = next(node for node in cluster.roles()[2] if node is not relay) if CONTROL else relay
sent, answered, crossing, endings, confirmed = {}, {}, {}, {}, []


def metric(node, pattern):
    return sum(map(float, re.findall(rf"^\S*{pattern}\S* (\S+)$", cluster.http("GET", "/metrics", node=node)[1], re.MULTILINE)))


def connect():
    """For a moment after the move, the node may still have its replica."""
    try:
        clients = Session(cluster._address(victim, "zookeeper")), *(Etcd(cluster._address(victim, "etcd")) for _ in range(30))
        return (CONTROL or metric(relay, PASSED_ON) == len(clients)) and clients
    except OSError:
        return None


def keep_writing(name, client, send, receive):
    """At a steady rate, as many threads that share one connection do, until that ends."""
    waiting, sent[name], answered[name], crossing[name] = [], 0, 0, 0
    client.socket.settimeout(0.002)
    while True:
        try:
            while waiting:
                answered[name] += receive(waiting[0])
                waiting.pop(0)
                crossing[name] = 0
        except TimeoutError:
            pass
        except OSError as error:
            endings[name] = type(error)
            return client.hang_up()
        if client is not etcd or not etcd.must_go:
            waiting.append(send(sent[name]))
            sent[name] += 1
            crossing[name] += 1
            time.sleep(0.008)
        elif not waiting:
            return client.hang_up()


def put(number):
    stream = etcd.send(wire.PUT, put_request(f"a/{number}"))
    etcd.flush()
    return stream


def read_put(stream):
    """A refusal is an answer too."""
    confirmed.append(etcd.read(stream) is not None)
    return True


need(clients := wait_for(connect, 30), "the node does not relay")
session, etcd, *idle = clients
need(session.make("/a") == 0 and all(client.put("a") for client in (etcd, *idle)), "ordinary writes are refused")
threads = [in_background(keep_writing, "ZooKeeper", session, lambda number: session.send(wire.CREATE, wire.create(f"/a/{number}")),
                         lambda _: session.next()[1] == 0),
           in_background(keep_writing, "etcd", etcd, put, read_put)]
need(wait_for(lambda: len(answered) == 2 and min(answered.values()) > 150, 30), "the clients are not served")
began = time.monotonic()
victim.stop(signal.SIGTERM)
say(f"{victim} took {time.monotonic() - began:.2f} s to stop")
for thread in threads:
    thread.join(10)
for client in idle:
    with contextlib.suppress(OSError):
        while not client.must_go:
            client._receive()
survivor = next(node for node in replicas if node is not victim)
created = int.from_bytes(cluster.zookeeper(survivor).call(wire.GET_CHILDREN, wire.string("/a") + b"\0")[1][:4], "big")
stored = Etcd(cluster._address(survivor, "etcd")).count("a/")
of_relay = [not etcd.must_go and "the etcd client was not told to go away",
            not all(client.must_go for client in idle) and "an idle etcd client was not told to go away",
            sent["etcd"] != answered["etcd"] and f"{sent['etcd'] - answered['etcd']} etcd writes got no answer",
            endings.get("ZooKeeper") is not ConnectionError and f"the ZooKeeper client was not hung up on in good order: {endings}"]
verdict([*([] if CONTROL else of_relay),
         *(count > CROSSING_MAX and f"{count} {name} writes were sent between the last answer and the hang-up"
           for name, count in crossing.items()),
         stored != sum(confirmed) and f"{stored} etcd writes took effect, and {sum(confirmed)} were confirmed",
         created != answered["ZooKeeper"] and f"{created} ZooKeeper writes took effect, and {answered['ZooKeeper']} were answered"],
        f"sent: {sent}; answered: {answered}; after the last answer: {crossing}")
