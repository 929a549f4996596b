#!/usr/bin/env -S python3 -B
"""The intermediate above a node's certificate expires. The Go client goes on writing on its connection, as does a Python client that has a list.

docs/security.md: an open connection whose certificate has lost its authority carries nothing more. With CONTROL=1 the clients are new.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from lib import need, verdict
from lib.authorities import Site
from lib.log_faults import CONTROL

site = Site()
site.build_go()
site.issue("unused", "ca")
site.revoke("unused")
site.join(f"{site.folder}/ca.pem", "top")
site.issue("a", "ca", seconds=15)
expired = time.time() + 18
site.renew_node("a")
site.join(f"{site.at}/n1.pem", "n1", "a")
time.sleep(2.5)
writers = site.go(), site.python()
need(not any(write() for write in writers), "the clients do not work to begin with")
time.sleep(max(0, expired - time.time()))
errors = ThreadPoolExecutor().map(lambda write: write(), (site.go(), site.python()) if CONTROL else writers)
verdict([not error and f"the {name} client wrote to a node below an expired intermediate" for name, error in zip(("Go", "Python"), errors)],
        "the node was refused")
