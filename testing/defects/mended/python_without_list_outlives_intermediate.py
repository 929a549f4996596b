#!/usr/bin/env -S python3 -B
"""The intermediate above a node's certificate expires before that does. A Python client with no revocation list goes on writing on its connection.

docs/security.md: an open connection whose certificate has lost its authority carries nothing more. With CONTROL=1 the client is new.
"""
import time

from lib import need, verdict
from lib.authorities import Site
from lib.log_faults import CONTROL

site = Site()
site.join(f"{site.folder}/ca.pem", "top")
site.issue("a", "ca", seconds=12)
site.renew_node("a")
site.join(f"{site.at}/n1.pem", "n1", "a")
time.sleep(2.5)
error_of_write = site.python()
need(not error_of_write(), "the client does not work to begin with")
time.sleep(12)
error_of_write = site.python() if CONTROL else error_of_write
verdict([not error_of_write() and "it wrote to a node below an expired intermediate"], "the node was refused")
