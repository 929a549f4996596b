#!/usr/bin/env -S python3 -B
"""A client's certificate has a serial number whose first bit is set, so that it is negative, as from tools that put random bytes there.
Nodes take it. `stratum certs revoke` reports success, but lists the positive number with those bytes, and the certificate goes on working.

A revoked certificate gets no answer (S1), or else the command must fail. With CONTROL=1 the number is positive.
"""
import time
from pathlib import Path

from lib import Cluster, need, sh, verdict
from lib.log_faults import CONTROL

cluster = Cluster(nodes=1, tls=True)
at = f"{cluster.dir}/certs"
Path(at, "extensions").write_text("extendedKeyUsage=clientAuth\n")
sh("openssl", "req", "-new", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=root", "-keyout", f"{at}/own.key", "-out", f"{at}/own.csr")
sh("openssl", "x509", "-req", "-in", f"{at}/own.csr", "-CA", f"{at}/ca.pem", "-CAkey", f"{at}/ca.key", "-days", "1",
   "-set_serial", "1234567890" if CONTROL else "-1234567890", "-out", f"{at}/own.pem", "-extfile", f"{at}/extensions")
need(cluster.http("GET", "/v1/tables", who="own", timeout=20)[0] == 200, "the certificate is refused to begin with")
code, _ = cluster.cli("certs", "revoke", f"{at}/own.pem", "--certs", at)
time.sleep(4)
verdict([code == 0 and cluster.http("GET", "/v1/tables", who="own")[0] == 200
         and "`certs revoke` succeeded, and the certificate is still served"], "the certificate is refused, or the command said that it failed")
