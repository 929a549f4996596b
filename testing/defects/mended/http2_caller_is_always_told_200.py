#!/usr/bin/env -S python3 -B
"""A caller that is not gRPC speaks HTTP/2, as a balancer's health check does once its backend is set to h2 for gRPC's sake.

gRPC tells of every failure under the status 200. So the etcd port must serve such a caller as it does over HTTP/1.1, with the same
checks, and the tables' port must answer 415.
"""
import json
import subprocess

from lib import Cluster, need, verdict, wait_for
from lib.compat_clients import Etcd
from lib.json_gateway import Gateway, coded

cluster = Cluster(nodes=3)
etcd = cluster._address(None, "etcd")


def status(path, *more, door="etcd", version="--http2-prior-knowledge"):
    command = ["curl", "-s", "--noproxy", "*", "-m", "20", "-o", "/dev/null", "-w", "%{http_code}", version, *more]
    return subprocess.run([*command, f"http://{cluster.nodes[0].entry[door]}{path}"], capture_output=True, text=True).stdout


def put(key, *more):
    return status("/v3/kv/put", "-d", json.dumps({"key": coded(key)}), *more)


seen = {"a put": (put("colour"), "200"), "its key": (Etcd(etcd).count("colour"), 1), "an unknown path": (status("/nothing"), "404"),
        "a page of another site": (put("other", "-H", "origin: http://example.net"), "403"),
        "the tables' port": (status("/health", door="table"), "415")}
token = Gateway(etcd).enable_auth()
seen["a put with no token"] = (put("secret") == "200", False)
seen["a put with one"] = (put("secret", "-H", f"authorization: {token}"), "200")
cluster.kill(*cluster.nodes[1:])
need(wait_for(lambda: status("/health", version="--http1.1") == "503", 60), "the lone node still says that it is healthy")
seen["/health with no majority"] = (status("/health"), "503")
verdict([got != right and f"{what}: {got}, not {right}" for what, (got, right) in seen.items()], "every answer was true")
