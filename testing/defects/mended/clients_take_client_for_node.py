#!/usr/bin/env -S python3 -B
"""With an authority of one's own, a service's certificate names its host, and is good for servers too. It answers at an address that clients were given.
The Go client sends it its calls, as does a Python client that has a revocation list.

docs/security.md: a client cannot pass for a node.
"""
from lib import need, verdict
from lib.authorities import Site

site = Site()
site.build_go()
site.issue("unused", "ca")
site.revoke("unused")
need(not site.go()() and not site.python()(), "the clients do not work to begin with")
heard = site.put_service_in_place_of_node()
errors = site.go()(), site.python()()
verdict([heard and "the service was called", *("is no node" not in it and f"the cause is not named: {it}" for it in errors)], "both refused it")
