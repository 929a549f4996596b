# Without TLS, anyone could set root's password after `auth enable`

Found by the customer's list: `auth_enable_leaves_http_open`.

## How it showed
A caller who was refused at etcd's port set root's password at the HTTP port, and logged in.

## Cause
Without TLS every caller had every right at the HTTP port. Besides `/v1/users`, it could grant itself `admin cluster`, join for the secret, or have a backup sent to itself.

## Fix
Once users are enabled, every path for administrators takes an administrator's password, by HTTP's Basic scheme. A node that does not know the users yet refuses, except for the paths
that bring the MetaStore up. So a stranger can still give `resume` or `recover` to a node that has started while the MetaStore is down. The peers' port is open without TLS, as before.

## What went wrong
- A node followed the users only from the first etcd call on. So the first version left `recover` open on a node that no etcd client had called. It now follows them from its start.
- The first version locked the operator out for good if root had no password, or if a restore had lost the users. The cluster's secret now serves in place of one.

## Cost
Scripts that administer such a cluster need `STRATUM_LOGIN`.

## Tests
The script, and `without_tls_administration_takes_a_password_unless_it_brings_the_meta_store_up`.
