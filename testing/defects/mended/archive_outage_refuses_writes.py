#!/usr/bin/env -S python3 -B
"""A backup to S3 runs, and the bucket begins to answer 503. A client goes on overwriting the same 20 rows, so the data stays at 2 MB.
The log that is kept for the backup must be trimmed before it has filled the disks: no write may be refused.

With CONTROL=1 the bucket stays up.
"""
import base64
import os
import time

from lib import Cluster, in_background, need, say, verdict, wait_for
from lib.cluster import BASE_PORT
from lib.ops_s3 import S3, Handler

SECONDS = int(os.environ.get("SECONDS_MAX", "110"))


class Failing(Handler):
    def reply(self, code, body=b""):
        super().reply(*((503, b"<Error><Code>SlowDown</Code></Error>") if self.server.is_down else (code, body)))


s3 = S3(BASE_PORT + 30)
s3.RequestHandlerClass, s3.is_down = Failing, False
cluster = Cluster(nodes=3, disk=("tmpfs", 400), env={"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy"})
cluster.ok("PUT", "/v1/tables/t")
cluster.must("backup", "start", "s3://backups/one", "--endpoint", s3.endpoint, "--region", "us-east-1")
cluster.must("backup", "wait")
s3.is_down = not os.environ.get("CONTROL")
began, written, refused = time.monotonic(), [], []


def overwrite(first):
    for turn in range(10**9):
        due = time.monotonic() + 0.1
        value = base64.b64encode(os.urandom(75_000)).decode()
        code, answer = cluster.http("PUT", f"/v1/tables/t/rows/p{first}-{turn % 5}/s", {"v": value})
        (written if code == 200 else refused if code == 503 and "disk space" in str(answer) else []).append((time.monotonic(), answer))
        time.sleep(max(0, due - time.monotonic()))


for first in range(4):
    in_background(overwrite, first)
wait_for(lambda: False, SECONDS)
need(len(written) > 1000, f"only {len(written)} writes")
say(f"{len(written) // 10} MB written;", cluster.findings())
verdict([refused and f"after {refused[0][0] - began:.0f} s, {len(refused)} writes were refused over {refused[-1][0] - refused[0][0]:.0f} s, "
         f"and the last that was taken was {time.monotonic() - written[-1][0]:.0f} s ago: {refused[-1][1]}"], "writes went on")
