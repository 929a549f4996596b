# A client's certificate of version 1 was refused

Found by the customer's list: `tls_version_1_client_refused`.

## How it showed
A certificate from a plain `openssl x509 -req` got the alert "certificate unknown". The commands could not load it either.

## Cause
rustls leaves certificates to webpki, which reads only version 3.

## Fix
The node checks such a certificate itself: that an authority in `ca.pem` signed it, its dates, and the handshake's signature. It has no extensions to check. Revocation lists apply as to any other. It cannot vouch for another, or be a server's.

## What went wrong
The first try mended how a client loads its certificate for calling. It builds a server's settings too, which failed likewise.

## Cost
Each handshake parses the caller's certificate twice more. One that an intermediate has signed needs that intermediate in `ca.pem`, and one whose authority has name constraints is still refused. Either would take a verifier of chains of our own.

## Tests
The script, now also in TLS 1.2 and through the commands. It no longer passes for a note in the guide. `a_certificate_of_version_1_counts_unless_it_is_expired_forged_or_revoked` has the refusals.
