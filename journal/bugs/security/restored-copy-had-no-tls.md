# The restored copy of a cluster with TLS had none

## How it showed
After `restore --dir`, every local user could read the copy. The command that it printed failed with "corrupt message", since `STRATUM_CERTS` was still set.

## Cause
A backup did not say whether its cluster had TLS, and `restore` did not look at the operator's certificates.

## Fix
From format 8 a backup's map says so. Then, or if the operator has certificates, a local copy gets TLS, under an authority of its own. A restore onto nodes without TLS is refused.
`--insecure` overrides both, and a local copy without TLS says that it has none. A command that has certificates for a local cluster without TLS says what to unset.

## Options not taken
- *Sign the copy's certificates with the cluster's authority.* Its clients would work at once, but a scratch copy would hold keys that the real cluster trusts.
- *Always use TLS.* It would break every script that restores a plain cluster.

## Test
`restored_copy_has_no_tls`.
