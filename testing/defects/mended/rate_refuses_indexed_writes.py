#!/usr/bin/env -S python3 -B
"""A table with a global index is offered more puts than its rate allows. Meanwhile another client deletes rows.

docs/usage.md: "Deletes are never refused", "A call counts once", and "A steady flood is held within 5% of the rate".
The reads that plan an indexed write, and its parts, each meet the rate again. With CONTROL=1 the table has no index.
"""
import itertools
import os
import time

from lib import Cluster, in_background, need, say, verdict

RATE, DELETES, SETTLING, SECONDS = 20, 20, 4, 8
cluster = Cluster(nodes=1)
cluster.ok("PUT", "/v1/tables/t")
if not os.environ.get("CONTROL"):
    cluster.must("table", "index", "t", "email", "--unique")
for number in range(DELETES):
    cluster.ok("PUT", f"/v1/tables/t/rows/old{number}/", {"email": f"old{number}"})
cluster.must("quota", "set", "table", "t", "--rate", RATE)
puts, numbers, began = [], itertools.count(), time.monotonic()


def flood():
    while (elapsed := time.monotonic() - began) < SETTLING + SECONDS:
        number = next(numbers)
        code = cluster.http("PUT", f"/v1/tables/t/rows/{number}/", {"email": number})[0]
        if elapsed > SETTLING:
            puts.append(code)
        time.sleep(0.02)


threads = [in_background(flood) for _ in range(4)]
time.sleep(SETTLING)
deletes = [cluster.http("DELETE", f"/v1/tables/t/rows/old{number}/") for number in range(DELETES)]
for thread in threads:
    thread.join()
say(f"{puts.count(200)} of {len(puts)} puts were applied")
need(puts.count(429) > len(puts) / 2, "that was no flood")
refused = [answer for code, answer in deletes if code == 429]
verdict([refused and f"{len(refused)} of {DELETES} deletes were refused: {refused[0]}",
         puts.count(200) < RATE * SECONDS / 2 and f"{puts.count(200)} puts were applied, where the rate allows {RATE * SECONDS}"],
        "no delete was refused, and the puts reached the rate")
