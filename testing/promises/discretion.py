#!/usr/bin/env -S python3 -B
"""S10: logs tell no secret, password or stored value, and a backup's credentials are never stored, sent or logged.

Six nodes log all that they can, through forwarding, failed conditions, malformed writes, a split, a lost disk, and a backup to an S3
that then refuses. All traffic is captured, so this needs a network namespace of its own. `the_most_talkative_node_tells_no_secret`
has the keys of TLS, and sessions' passwords.
"""
import http.server
import re
import socket
import subprocess
import time
import urllib.parse
from pathlib import Path

from common import SMALL, Cluster, await_health, config_of, in_background, log_of, need, verdict, wire

VALUE, PASSWORD, KEY_ID, KEY = "a-customers-own-data", "correct-horse-battery", "AKIAOFTHISSCRIPT", "a-key-that-must-not-be-found"
need(subprocess.check_output(["ip", "-o", "link", "show", "up"]).count(b"\n") == 1, "run it in a network namespace of its own")
objects, on_the_wire, is_refusing = {}, set(), False


class S3(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def answer(self):
        url, sent = urllib.parse.urlparse(self.path), self.rfile.read(int(self.headers.get("content-length", 0)))
        name, query, code, body = urllib.parse.unquote(url.path).split("/", 2)[-1], dict(urllib.parse.parse_qsl(url.query)), 200, b""
        if is_refusing:
            code, body = 403, b"<Error><Code>AccessDenied</Code></Error>"
        elif self.command == "PUT":
            objects[name] = sent
        elif "list-type" in query:
            entry = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            entries = [entry.format(it, len(data)) for it, data in sorted(objects.items()) if it.startswith(query.get("prefix", ""))]
            body = f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode()
        else:
            code, body = (200, objects[name]) if name in objects else (404, b"")
        self.send_response(code)
        for header in [("content-length", len(body)), ("etag", '"0"'), ("last-modified", "Thu, 01 Jan 2026 00:00:00 GMT")]:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body * (self.command != "HEAD"))

    do_GET = do_PUT = do_HEAD = answer


def capture():
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x0800))
    tap.setsockopt(socket.SOL_SOCKET, 33, 256 << 20)  # SO_RCVBUFFORCE
    while packet := tap.recv(1 << 17):
        is_for_s3 = int.from_bytes(packet[36:38], "big") == s3.server_port
        on_the_wire.update(word for word in (VALUE, KEY, *[KEY_ID] * (not is_for_s3)) if word.encode() in packet)


def tells(data, secret):
    """As text, in hexadecimal, or as a list of numbers."""
    return any(it.encode() in data for it in (secret, secret.encode().hex(), str(list(secret.encode()))[1:-1]))


s3 = http.server.ThreadingHTTPServer(("127.0.0.1", 0), S3)
s3.handle_error = lambda *_: None
in_background(s3.serve_forever)
in_background(capture)
cluster = Cluster(nodes=6, shards=1, tune=SMALL,
                  env={"RUST_LOG": "trace", "AWS_ACCESS_KEY_ID": KEY_ID, "AWS_SECRET_ACCESS_KEY": KEY, "NO_PROXY": "127.0.0.1"})
for path in ("t", "t/indexes/v", "t/feed?retention_ms=60000"):
    cluster.ok("PUT", f"/v1/tables/{path}")
cluster.must("backup", "start", "s3://bucket/here", "--endpoint", f"http://127.0.0.1:{s3.server_port}", "--ship-every", "1s")


def use():
    for node in cluster.nodes:
        cluster.ok("PUT", f"/v1/tables/t/rows/{node}/s", {"v": VALUE}, node=node)
        cluster.ok("GET", f"/v1/tables/t/rows/{node}/s", node=node)
        cluster.http("PUT", f"/v1/tables/t/rows/{node}/s?if_version=0", {"v": VALUE}, node=node)
        cluster.http("POST", f"/v1/tables/t/rows/{node}", [{"sort": "s", "add": {"v": 1}}], node=node)
        cluster.http("PUT", f"/v1/tables/t/rows/{node}/s", {"v": {"hex": VALUE}}, node=node)
    for node in map(cluster.node, cluster.shard()["log_servers"]):
        cluster.etcd(node).call(wire.PUT, wire.field(1, "key") + wire.field(2, VALUE))
        session = cluster.zookeeper(node)
        session.call(wire.SET_DATA, wire.set_data("/", VALUE))
        session.call(wire.AUTH, wire.i32(0) + wire.string("digest") + wire.string(f"ada:{PASSWORD}"))


use()
cluster.must("shard", "split", "s1")
time.sleep(3)
cluster.kill(victim := cluster.roles()[0])
victim.wipe()
victim.start()
await_health(cluster)
use()
cluster.must("backup", "wait")
is_refusing = True
use()
time.sleep(5)
pages = "".join(str(cluster.http("GET", path)) for path in ("/metrics", "/v1/status", "/v1/history")) + cluster.cli("backup", "status")[1]
cluster.shut_down()

logs = ("".join(map(log_of, cluster.nodes)) + pages).encode()
stored = b"".join([*objects.values(), *(path.read_bytes() for path in Path(cluster.dir).glob("n*/**/*") if path.is_file())])
secret = re.search(r'secret = "(.*)"', config_of(cluster, "n1").read_text())[1]
need(b"TRACE" in logs and b"AccessDenied" in logs and VALUE in on_the_wire and tells(stored, VALUE), "the search would find nothing")
verdict([*(tells(logs, it) and f"a log or a page tells {it}" for it in (VALUE, PASSWORD, KEY_ID, KEY, secret)),
         *(tells(stored, it) and f"{it} is stored" for it in (KEY_ID, KEY)), *(f"{it} is sent" for it in on_the_wire - {VALUE})],
        f"{len(logs) >> 20} MB of logs tell nothing, and no credential is in a folder, the backup or the traffic")
