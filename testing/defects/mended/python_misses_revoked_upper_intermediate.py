#!/usr/bin/env -S python3 -B
"""The root issued A, A issued B, and B the node's certificate. The client's ca.pem has all three, and A is revoked.
The Python client, even a new one, still writes to the node. So does the Go client, if the node shows no chain. Commands refuse it.

docs/security.md: a revoked intermediate vouches for nobody, even if it is in ca.pem. With CONTROL=1 ca.pem has only the root.
"""
import time

from lib import need, verdict
from lib.authorities import Site
from lib.log_faults import CONTROL

site = Site()
site.build_go()
site.issue("a", "ca")
site.issue("b", "a")
site.renew_node("b")
site.join(f"{site.at}/alone.pem", "n1")
site.join(f"{site.at}/n1.pem", "n1", "b", "a")
site.join(f"{site.folder}/ca.pem", "top", *([] if CONTROL else ["a", "b"]))
time.sleep(2.5)
need(not site.python()() and not site.go()(), "the clients do not work to begin with")
site.revoke("a")
need("Revoked" in site.cluster.cli("table", "list", "--certs", site.folder, "--timeout", 2)[1], "the commands do not go by the list")
error = site.python()()
site.join(f"{site.at}/ca.pem", "top", "a", "b")
site.join(f"{site.at}/n1.pem", "alone")
time.sleep(2.5)
verdict([not error and "a new Python client wrote to a node below a revoked intermediate",
         not site.go()() and "a new Go client wrote to it"], error)
