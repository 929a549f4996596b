# A certificate with a negative serial number could not be revoked

Found by an independent tester (a model): `revoke_misses_negative_serial`.

## How it showed
`certs revoke` succeeded, and the certificate went on working.

## Cause
rcgen lists every serial number as a positive one, so it put a zero byte in front. Nodes compared the raw bytes.

## Fix
Serial numbers are compared as unsigned, on lists and in certificates. So lists that were written earlier count too, which refusing in the command would not have achieved. The Python client does the same. Go's library refuses such a certificate by default.

## Cost
If one authority has issued both -1 and 255, revoking either revokes both. Other programs that read `ca.crl` still see only the positive number.

## Tests
The script. The Python client's part has no test.
