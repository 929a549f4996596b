#!/usr/bin/env -S python3 -B
"""A table's rate is below the count of keys in a batch get, or of rows in a look-up. Its only client sends one, and waits as it is told.

docs/usage.md: "A large call is let in whole, and later ones wait for it", and refused calls "wait in line. Each is told when to come back".
Each key is checked alone, so the first ones use the rate up, and the next fails the call. That happens again at every try.
"""
import time

from lib import Cluster, need, say, verdict, wait_for

ROWS, RATE = 60, 40
cluster = Cluster(nodes=1)
cluster.ok("PUT", "/v1/tables/t")
cluster.must("table", "index", "t", "team", "--global")
for number in range(ROWS):
    cluster.ok("PUT", f"/v1/tables/t/rows/r{number}/", {"team": "red"})
CALLS = {
    "a transaction": ("/v1/transactions", [{"table": "t", "partition": f"r{number}", "gets": [""]} for number in range(ROWS)]),
    "a batch get": ("/v1/tables/t/get", [{"partition": f"r{number}", "sort": ""} for number in range(ROWS)]),
    "a look-up": ("/v1/tables/t/lookup", {"team": "red"}),
}
for call in CALLS.values():
    cluster.ok("POST", *call)
cluster.must("quota", "set", "table", "t", "--rate", RATE)
time.sleep(2)


def is_let_in(path, body):
    """The line is never longer than the pause, since nobody else calls."""
    answers = []
    wait_for(lambda: answers.append(cluster.http("POST", path, body)[0]) or answers[-1] == 200, 12, pause=3)
    say(path, answers)
    need(set(answers) <= {200, 429}, f"{path} was answered {answers}")
    return 200 in answers


verdict([not is_let_in(*call) and f"{name} of {ROWS} rows is never let in by a rate of {RATE}" for name, call in CALLS.items()], "every call was let in")
