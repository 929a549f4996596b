# An expired upper intermediate vouched, and a P-521 authority could not revoke

Found by independent testers (models), who tried the fixes of certificates.

| what showed | cause | fix | test |
| --- | --- | --- | --- |
| A client below an expired intermediate was served, if a lower one was in `ca.pem` too. | Each authority was judged by its own end. | An intermediate ends with its path through the others in the file. A cross-signed copy of a root does not shorten that. | `expired_upper_intermediate_vouches` |
| `stratum certs revoke` said that another authority had issued the certificate. | It checked the signature with a library that lacks P-521. | It uses the check that the lists use. | `p521_authority_cannot_revoke` |
