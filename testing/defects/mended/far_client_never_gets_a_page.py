#!/usr/bin/env -S python3 -B
"""A client is on another continent: 220 ms of round trip, no loss, and all the bandwidth that it wants. It scans a partition of 1,000
rows of 1 KB, which is one page.

A new TCP connection needs six or seven round trips to bring 1 MB. The Rust and Go clients hear a node only when a whole message has
come, so after 1 s they say that it "said nothing", and close the connection while its bytes are arriving. Every retry begins on a new
connection and meets the same end, however long the deadline is. The same page comes over HTTP in about two seconds. The scan must succeed.

The clients here are `stratum table scan` and the Go one. The delay is of packets, by a TUN device, in a network namespace of the script's own, so it
takes root. With CONTROL=1 the round trip is 20 ms, and this passes.
"""
import fcntl
import os
import queue
import socket
import struct
import sys
import time
import urllib.request

from lib import Cluster, in_background, need, say, sh, verdict
from lib.serving_clients import GoClient

ROUND_TRIP = 0.02 if "CONTROL" in os.environ else 0.22
ROWS, PATIENCE = 1000, 30
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001

if "OWN_NETWORK" not in os.environ:
    os.environ["OWN_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv])
sh("ip", "link", "set", "lo", "up")
cluster = Cluster(nodes=1, shards=1)
node = cluster.nodes[0]
host = node.entry["table"].rsplit(":", 1)[0]
# As long as the node's own, so that it can take its place in the routes. What is sent to `far` comes back to `near`, late.
near, far = "100" + host[3:], "101" + host[3:]
tun, on_the_way = os.open("/dev/net/tun", os.O_RDWR), queue.Queue()
fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"far", TUN_WITHOUT_HEADER))
sh("ip", "address", "add", near, "peer", far, "dev", "far")
sh("ip", "link", "set", "far", "up", "txqueuelen", "20000")


def take_packets():
    while True:
        packet = os.read(tun, 2000)
        if packet[0] >> 4 == 4:
            on_the_way.put((time.monotonic() + ROUND_TRIP / 2, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))


def deliver_packets():
    while True:
        due, packet = on_the_way.get()
        if (wait := due - time.monotonic()) > 0:
            time.sleep(wait)
        os.write(tun, packet)


def copy(source, sink):
    try:
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 16):
            sink.sendall(data.replace(host.encode(), far.encode()))
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def relay(listener, port):
    while True:
        client, server = listener.accept()[0], socket.create_connection((host, port))
        in_background(copy, client, server)
        in_background(copy, server, client)


def from_afar(door):
    port = int(node.entry[door].rsplit(":", 1)[1])
    in_background(relay, socket.create_server((near, port)), port)
    return f"{far}:{port}"


in_background(take_packets)
in_background(deliver_packets)
cluster.ok("PUT", "/v1/tables/t")
cluster.ok("POST", "/v1/tables/t/rows/p", [{"sort": f"{k:04}", "put": {"v": "x" * 1000}} for k in range(ROWS)])
cluster.ok("PUT", "/v1/tables/t/rows/large/s", {"n": 7, "v": "x" * 1_000_000})

began = time.monotonic()
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
page = direct.open(f"http://{from_afar('http')}/v1/tables/t/rows/p", timeout=20).read()
need(page.count(b'"sort"') == ROWS, "the page does not come over HTTP either")
say(f"over HTTP the page takes {time.monotonic() - began:.1f} s")

address = from_afar("table")
code, text = cluster.cli("table", "scan", "t", "p", "--node", address, "--timeout", PATIENCE)
go = GoClient(cluster, [address]).order(f"get large s {PATIENCE * 1000}")
verdict([go != "ok 7" and f"Go did not get a large row: {go}",
         (code != 0 or len(text.splitlines()) != ROWS) and f"the scan failed after {PATIENCE} s: {text[-200:]}"], "the scan gave every row")
