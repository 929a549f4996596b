# A replica that waited at a fork failed its ZooKeeper and etcd clients

Found by an independent tester (a model). [The rule that keeps old stores](../recovery/serving-parent-destroyed-a-childs-last-rows.md) caused it.

## How it showed
`replica_at_fork_refuses_clients`, which is its test. A node missed a split, and returned while all of the child's replicas were down. It failed every etcd call.

## Cause
A node relays only while its replica says that it cannot serve. This one seemed to play, and passed no barrier.

## Fix
It says so for as long as it stands at that position. It does not step down, since a replica that has stepped down makes no fork, and a recovery needs one.
Relaying whenever a replica lags was not taken: under load all of them lag.

## Cost
That replica serves no stale reads meanwhile, and its node still counts as unhealthy.
