#!/usr/bin/env -S python3 -B
"""The Java client's `transaction` must run its body again if that fails an assertion on rows of different instants.

With CONTROL=1 it throws an IllegalStateException instead. It takes Java and Maven: see lib/clients_java.py.
"""
import os

from lib import Cluster, verdict
from lib.clients_java import java, printed_by

cluster = Cluster(nodes=1, tune={"store_memory_mib": 64})
cluster.ok("PUT", "/v1/tables/accounts")
outcome = printed_by(*java(cluster, "clients_stale_assertion"), cluster.nodes[0].entry["table"], "exception" if os.environ.get("CONTROL") else "assertion")
verdict([not outcome.startswith("returned 100") and f"the transaction {outcome}"], f"the transaction {outcome}")
