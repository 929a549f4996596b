#!/usr/bin/env -S python3 -B
"""`stratum certs` issues a certificate under an authority of your own with a P-521 key. It must be able to revoke it too.

It says that another authority issued it. With CONTROL=1 the key is P-384.
"""
import os
import subprocess
import tempfile

from lib import STRATUM, sh, verdict

with tempfile.TemporaryDirectory() as at:
    sh("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", f"ec_paramgen_curve:P-{384 if os.environ.get('CONTROL') else 521}",
       "-nodes", "-subj", "/CN=Own", "-keyout", f"{at}/ca.key", "-out", f"{at}/ca.pem")
    sh(STRATUM, "certs", "--certs", at, "client", "ada")
    revoked = subprocess.run([STRATUM, "certs", "--certs", at, "revoke", f"{at}/ada.pem"], capture_output=True, text=True)
verdict([revoked.returncode != 0 and revoked.stderr.strip()], "it was revoked")
