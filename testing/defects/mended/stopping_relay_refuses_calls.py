#!/usr/bin/env -S python3 -B
"""A relay that is stopping refuses a few etcd calls before it sends GOAWAY. Each call that it takes must succeed."""
import re
import signal
import time

from lib import Cluster, in_background, need, say, verdict, wait_for, wire
from lib.compat_clients import Etcd, Session, put_request

PASSED_ON = r'(?:kv|namespace)_connections\S*via="gateway"'

cluster = Cluster(nodes=6)
cluster.must("shard", "move", "s1", "n1,n2,n3,n4,n5")
*replicas, relay = cluster.nodes
sent, answered, endings = {}, {}, {}


def metric(node, pattern):
    return sum(map(float, re.findall(rf"^\S*{pattern}\S* (\S+)$", cluster.http("GET", "/metrics", node=node)[1], re.MULTILINE)))


def connect_through_relay():
    """For a moment after the move, the node may still have its replica."""
    try:
        clients = Session(cluster._address(relay, "zookeeper")), Etcd(cluster._address(relay, "etcd"))
        return metric(relay, PASSED_ON) == 2 and clients
    except OSError:
        return None


def keep_writing(name, client, send, receive):
    """At a steady rate, as many threads that share one connection do, until that ends."""
    waiting, sent[name], answered[name] = [], 0, 0
    client.socket.settimeout(0.002)
    while True:
        try:
            while waiting:
                answered[name] += receive(waiting[0])
                waiting.pop(0)
        except TimeoutError:
            pass
        except OSError as error:
            endings[name] = type(error)
            return client.hang_up()
        if client is not etcd or not etcd.must_go:
            waiting.append(send(sent[name]))
            sent[name] += 1
            time.sleep(0.008)
        elif not waiting:
            return client.hang_up()


def put(number):
    stream = etcd.send(wire.PUT, put_request(f"a/{number}"))
    etcd.flush()
    return stream


need(clients := wait_for(connect_through_relay, 30), "the node does not relay")
session, etcd = clients
need(session.make("/a") == 0 and etcd.put("a"), "ordinary writes are refused")
threads = [in_background(keep_writing, "ZooKeeper", session, lambda number: session.send(wire.CREATE, wire.create(f"/a/{number}")),
                         lambda _: session.next()[1] == 0),
           in_background(keep_writing, "etcd", etcd, put, lambda stream: etcd.read(stream) is not None)]
need(wait_for(lambda: len(answered) == 2 and min(answered.values()) > 50, 30), "the clients are not served")
began = time.monotonic()
relay.stop(signal.SIGTERM)
say(f"{relay} took {time.monotonic() - began:.2f} s to stop")
for thread in threads:
    thread.join(10)
created = int.from_bytes(cluster.zookeeper(replicas[0]).call(wire.GET_CHILDREN, wire.string("/a") + b"\0")[1][:4], "big")
verdict([not etcd.must_go and "the etcd client was not told to go away",
         sent["etcd"] != answered["etcd"] and f"{sent['etcd'] - answered['etcd']} etcd writes got no answer",
         endings.get("ZooKeeper") is not ConnectionError and f"the ZooKeeper client was not hung up on in good order: {endings}",
         created != answered["ZooKeeper"] and f"{created} ZooKeeper writes took effect, and {answered['ZooKeeper']} were answered"],
        f"sent: {sent}; answered: {answered}")
