#!/usr/bin/env -S python3 -B
"""With an authority of one's own, a service's certificate names its host, and is good for servers too. It answers at an address that clients were given.
A Python client with no revocation list sends it its calls.

docs/security.md: a client cannot pass for a node.
"""
from lib import need, verdict
from lib.authorities import Site

site = Site()
need(not site.python()(), "the client does not work to begin with")
heard = site.put_service_in_place_of_node()
error = site.python()()
verdict([heard and "the service was called"], error)
