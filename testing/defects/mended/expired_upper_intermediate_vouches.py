#!/usr/bin/env -S python3 -B
"""A node's ca.pem has a whole chain: the root, an intermediate, and the issuing authority below that. The upper intermediate expires.

docs/security.md: "A revoked or expired intermediate vouches for nobody, even if it is in `ca.pem`." But a client under it still connects, though
`openssl verify` refuses it. With CONTROL=1 it is the lower one that expires.
"""
import time

from lib import need, sh, verdict
from lib.authorities import Site
from lib.log_faults import CONTROL

site = Site()
site.issue("upper", "ca", 86400 if CONTROL else 10)
site.issue("lower", "upper", 10 if CONTROL else 86400)
site.issue("below", "lower", subject="/CN=root", extensions="extendedKeyUsage=clientAuth\n")
site.join(f"{site.at}/ca.pem", "top", "upper", "lower")
time.sleep(2.5)
need(site.cluster.http("GET", "/v1/tables", who="below")[0] == 200, "the client does not work to begin with")
time.sleep(11)
need(not sh("openssl", "verify", "-CAfile", f"{site.at}/ca.pem", f"{site.at}/below.pem", check=False), "the chain has not expired")
verdict([site.cluster.http("GET", "/v1/tables", who="below")[0] == 200 and "a client under an expired intermediate was served"], "it was refused")
