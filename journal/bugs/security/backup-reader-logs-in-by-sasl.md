# A backup's reader could log in by SASL

Found by the customer's list.

## How it showed
A backup had `MD5(user:realm:password)` of each user that `stratum access password` made. With that, a caller logged in to the running cluster.

## Why
In RFC 2831 the client proves that it knows that hash, by a digest of it and of both nonces. The server checks by computing the same digest, and must answer with another, for a nonce that the client chooses.
So what a server stores is enough to be the client, as section 3.9 says. ZooKeeper's clients have no other mechanism for passwords, such as SCRAM.

A cluster that is restored from a backup alone must take its users' logins. So the backup alone is enough to compute them. Either its reader can log in, or a restore needs something that is not in it.

## Fix
From format 8 a backup has that hash wrapped (RFC 3394) under a key that the cluster's `secret` gives. A restore under the same secret unwraps it. Under another it stays wrapped in the users' register,
also through later backups, until `access unseal` is given the old secret. So a lost secret delays only SASL's clients, and never the restore.

The wrapping needs no nonce, so an unchanged map still compares equal. In base64 it is as long as the hash in hexadecimal, so a full register still fits after a restore.

## Every secret that logs in

| secret | in a backup |
| --- | --- |
| SASL's MD5 | wrapped |
| a password for etcd, or a `digest` ACL's | only a hash, which logs nobody in, though it allows guessing |
| the keys of etcd's tokens and of table sessions | none: they come from the `secret` |
| a ZooKeeper session's password | **It was in snapshots and logs**, and let their reader resume a live session. The log now gets only its SHA-256. |
| an imported session's password | It is no secret, and [a name decides](imported-session-taken-over.md). |

A frontend must know whether to hash a password before it knows the session, or a replica that is behind would put it in the log as it is. So a new one begins with a mark of four bytes, and has 96 random bits.

## Options not taken
- *Leave the hash out of backups.* Every SASL client would be locked out after every restore, until its password is set again.
- *A key of its own for backups.* Each node would need one more setting, with no safe default. Every node has the secret already.
- *Another realm for each cluster.* The hash for a new realm takes the password.
- *Hash older sessions' passwords in place.* Earlier backups have them already.

## What is left
Objects that were written before format 8 keep their secrets until they expire. The changelog says to change those passwords.

## Tests
`backup_reader_logs_in_by_sasl`, `backup_holds_what_logs_in` and `only_the_key_that_sealed_a_password_gives_it_back`.
