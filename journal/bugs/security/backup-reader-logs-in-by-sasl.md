# A backup's reader can log in by SASL

Found by the customer's list. **It is open: no fix keeps both DIGEST-MD5 and whole backups.**

## How it shows
A backup has `MD5(user:realm:password)` of each user that `stratum access password` made. With that, a caller logs in to the running cluster.

## Why
In RFC 2831 the client proves that it knows that hash, by a digest of it and of both nonces. The server checks by computing the same digest, and must answer with another, for a nonce that the client chooses.
So what a server stores is enough to be the client, as section 3.9 says. ZooKeeper's clients have no other mechanism for passwords, such as SCRAM.

A cluster that is restored from a backup alone must take its users' logins. So the backup alone is enough to compute them. Either its reader can log in, or a restore needs something that is not in it.

## Options not taken
None was built, since each breaks that promise of restores.
- *Encrypt the hash under the cluster's secret, or its CA's key.* A restore needs neither today, and a disaster may take both. Every SASL client would then be locked out until its password is set again. So it would after a change of the secret.
- *Leave the hash out of backups.* The same, after every restore.
- *Another realm for each cluster.* The hash for a new realm takes the password.

The way out is a key for backups that operators know they must keep. That is a new feature.

## Tests
`backup_reader_logs_in_by_sasl` is expected to fail.
