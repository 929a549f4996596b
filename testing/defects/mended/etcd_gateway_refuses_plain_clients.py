#!/usr/bin/env -S python3 -B
"""Two ordinary calls go to the JSON gateway. One puts a value of 100 bytes as the `base64` command encodes it, with a line break.
The other has the headers that Node's fetch sends to a host name with a dot, among them "accept-language: *".

etcd takes both. Stratum refuses the line break, and takes the second for a browser's. kv.md lists neither difference, so both must be taken.
CONTROL=1 runs it on etcd.
"""
import base64
import http.client
import json

from lib import need, verdict
from lib.compat_clients import servers

VALUE = b"v" * 100

cluster, addresses = servers("etcd", nodes=1, shards=1)


def put(value, headers=None):
    connection = http.client.HTTPConnection(*addresses[0], timeout=10)
    connection.request("POST", "/v3/kv/put", json.dumps({"key": "aw==", "value": value.decode()}), headers or {})
    answer = connection.getresponse()
    return answer.status, answer.read().decode()


need(put(base64.b64encode(VALUE))[0] == 200, "an ordinary put is refused")
fetch = {"host": f"etcd.example.test:{addresses[0][1]}", "accept": "*/*", "accept-language": "*", "sec-fetch-mode": "cors", "user-agent": "node"}
answers = {"base64 with a line break": put(base64.encodebytes(VALUE)), "a call as by Node's fetch": put(base64.b64encode(VALUE), fetch)}
verdict([answer[0] != 200 and f"{what} is told {answer}" for what, answer in answers.items()], "both were taken")
