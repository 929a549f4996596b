# An etcd that was restored with a bumped revision could not be imported

Found by the customer's list: `import_refuses_restored_etcd`.

## How it showed
The import stopped with `the key "" is empty`.

## Cause
`etcdutl snapshot restore --bump-revision` leaves a record with no key, which outlasts compaction.

## Fix
That record counts only for the revision.

## Tests
The script. It built etcd 3.7.5, which takes a network, so it now reads a snapshot that this etcd wrote. Both forms fail with a3b352b3, and pass now.
