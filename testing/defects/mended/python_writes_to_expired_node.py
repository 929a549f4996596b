#!/usr/bin/env -S python3 -B
"""A node's certificate expires while a Python client is connected. The client goes on sending it rows. The Go client stops.

docs/security.md: an open connection whose certificate has expired carries nothing more. With CONTROL=1 the client is new.
"""
import time

from lib import need, verdict
from lib.authorities import Site
from lib.log_faults import CONTROL

site = Site()
site.renew_node("ca", seconds=12)
time.sleep(2.5)
error_of_write = site.python()
need(not error_of_write(), "the client does not work to begin with")
time.sleep(14)
error_of_write = site.python() if CONTROL else error_of_write
verdict([not error_of_write() and "it wrote to a node whose certificate had expired"], "the node was refused")
