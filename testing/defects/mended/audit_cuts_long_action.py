#!/usr/bin/env -S python3 -B
"""An administrator gives a client every right, after a long list of harmless grants, or in a request that is padded with spaces.

The audit log must have that grant, however long the request is.
"""
import http.client
import json

from lib import Cluster, need, verdict
from lib.rights_audit import lines_of

cluster = Cluster(nodes=1, tls=True, tune={"store_memory_mib": 64})
harmless = [{"right": "read", "on": "kv", "prefix": f"padding-{k}/"} for k in range(200)]
everything = {"right": "admin", "on": "cluster"}


def post(body):
    connection = http.client.HTTPSConnection(*cluster._address(None, "http"), timeout=30, context=cluster._tls("root", "http/1.1"))
    connection.request("POST", "/v1/access", body, {"content-type": "application/json"})
    need(connection.getresponse().status == 200, "the grant was refused")


def is_logged(body):
    lines = lines_of(cluster, lambda: post(body))
    return "admin" in "".join(line.split('action="', 1)[1][:-1] for line in lines if line.startswith(("asked", "continued")))


verdict([not is_logged(json.dumps({"client": "eve", "grant": [*harmless, everything]})) and "a long list hides a grant",
         not is_logged(json.dumps({"client": "mallory", "grant": [everything]}) + " " * 70_000) and "spaces hide a grant"],
        "the log has both grants")
