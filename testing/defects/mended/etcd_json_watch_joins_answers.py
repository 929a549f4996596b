#!/usr/bin/env -S python3 -B
"""A client watches through the JSON gateway from a past revision, so that several answers are ready together.

etcd sends each answer as an HTTP chunk of its own. OpenStack's etcd3gw and lua-resty-etcd read each chunk as one JSON value, and
hear nothing more if it has two. So every chunk must be one whole answer.
"""
import json
import socket

from lib import Cluster, in_background, need, verdict
from lib.compat_clients import Etcd
from lib.json_gateway import coded

WRITERS, PUTS = 4, 200
cluster = Cluster(nodes=1)
address = cluster._address(None, "etcd")


def write(name):
    etcd = Etcd(address)
    need(all(etcd.put(f"a/{name}/{number}", "x" * 200) for number in range(PUTS)), "an ordinary put is refused")


first = Etcd(address).put("other") + 1
write(0)
body = json.dumps({"create_request": {"key": coded("a/"), "range_end": coded("a0"), "start_revision": first}})
connection = socket.create_connection(address, timeout=60)
connection.sendall(f"POST /v3/watch HTTP/1.1\r\nhost: localhost\r\ncontent-length: {len(body)}\r\n\r\n{body}".encode())
answer = connection.makefile("rb")
while need(answer.readline(), "the watch has no head") != b"\r\n":
    pass
writers = [in_background(write, name) for name in range(1, WRITERS)]
events, joined = 0, 0
while events < WRITERS * PUTS:
    lines = answer.read(need(int(answer.readline(), 16), "the watch ended")).splitlines()
    answer.readline()
    events += sum(len(json.loads(line)["result"].get("events", [])) for line in lines)
    joined += len(lines) > 1
for writer in writers:
    writer.join()
verdict([joined and f"{joined} chunks had several answers"], "each answer had its own chunk")
