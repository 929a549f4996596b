# E4: a ZooKeeper quota was accepted, and ignored

## How it showed
`zk_quota_ignored`.

## Cause
A quota is set by writing nodes below `/zookeeper/quota`, which were taken like any others.

## Fix
To make or write a node there fails with `Unimplemented`, in the second format. Old ones can be deleted.

## Tests
`a_quota_that_nothing_would_enforce_is_refused`, seen to fail without the fix.

## Cost
A copy of a ZooKeeper's tree must leave its quotas out.
