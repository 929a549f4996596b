# A create2 in a multi was answered without its Stat

Found by the customer's list: `zk39_multi_create_has_no_stat`.

## How it showed
`CreateResult.getStat()` is null then, and a lock takes its fencing token from that.

## Cause
The reply copied ZooKeeper 3.8.0, to which the tests compare it. That has the same bug (ZOOKEEPER-4026).

## Fix
The step is answered as a `create2`.

## Cost
None.

## Tests
The script.
