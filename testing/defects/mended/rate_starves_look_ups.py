#!/usr/bin/env -S python3 -B
"""Clients offer a table more look-ups in a unique index than its rate allows.

docs/usage.md: "A steady flood is held within 5% of the rate", and docs/global-indexes.md counts a look-up that finds its row as two reads.
Each of those is checked alone. So the first takes the one token that there is, the second is refused, and hardly any look-up is answered.
"""
import time

from lib import Cluster, in_background, need, say, verdict

RATE, SETTLING, SECONDS = 20, 4, 8
cluster = Cluster(nodes=1)
cluster.ok("PUT", "/v1/tables/t")
cluster.must("table", "index", "t", "email", "--unique")
cluster.ok("PUT", "/v1/tables/t/rows/ada/", {"email": "ada@example.org"})
cluster.must("quota", "set", "table", "t", "--rate", RATE)


def answered_a_second(*call):
    codes, began = [], time.monotonic()

    def flood():
        while (elapsed := time.monotonic() - began) < SETTLING + SECONDS:
            codes.extend([cluster.http(*call)[0]][:elapsed > SETTLING])
            time.sleep(0.02)
    for thread in [in_background(flood) for _ in range(4)]:
        thread.join()
    say(call[1], f"{codes.count(200)} of {len(codes)} were answered")
    need(codes.count(429) > len(codes) / 2, "that was no flood")
    return codes.count(200) / SECONDS


need(answered_a_second("GET", "/v1/tables/t/rows/ada/") > RATE / 2, "gets do not reach the rate")
found = answered_a_second("POST", "/v1/tables/t/lookup", {"email": "ada@example.org"})
verdict([found < RATE / 4 and f"{found:.1f} look-ups a second are answered, where the rate allows {RATE / 2}"], "look-ups got their share")
