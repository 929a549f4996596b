#!/usr/bin/env -S python3 -B
"""A late try to stop a feed undoes a later, acknowledged call that kept it, if that came within a second of the last change.

docs/http.md: with `if_revision`, "a try that arrives late then cannot undo what was done since". A call that changes nothing
renews the revision, but not within a second of the last change. So the abandoned try still names the present revision,
and the feed's changes are deleted. The script holds that try back itself, as a network would.

CONTROL=1 waits for over a second before the later call.
"""
import os
import time

from lib import Cluster, need, verdict

FEED = "/v1/tables/t/feed"
cluster = Cluster(tune={"store_memory_mib": 32})
cluster.ok("PUT", "/v1/tables/t")


def keep_feed(revision=0):
    while revision := cluster.ok("PUT", f"{FEED}?retention_ms=3600000&if_revision={revision}").get("other_revision"):
        pass


keep_feed()
late = need(cluster.ok("DELETE", f"{FEED}?if_revision=0").get("other_revision"), "no revision is told")
time.sleep(1.2 if os.environ.get("CONTROL") else 0.3)
keep_feed()
cluster.ok("PUT", "/v1/tables/t/rows/p/s", {"v": 1})
time.sleep(2)
cluster.ok("DELETE", f"{FEED}?if_revision={late}")
status, answer = cluster.http("GET", "/v1/tables/t/watch?once")
verdict([status != 200 and f"the late try stopped the feed: {answer}"], "the late try changed nothing")
