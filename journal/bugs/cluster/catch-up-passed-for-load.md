# A replica's catch-up passed for load, and split a shard

Found by the customer's list, and earlier seen on 400 servers.

## How it showed
One key took 400 writes a second. Two replicas returned after 45 s, and the shard split for good.

## Cause
A shard's rate of writes was the highest that any replica had *applied* in the last second.

## Fix
From format 9 each replica reports the writes that it has proposed itself, and the shard's rate is their sum. Until then it is the median of what the replicas apply.

The median alone is wrong when most replicas catch up together, as after a restart of all. To leave out those that lag fails too: a backlog of 45 s is played before its lag reaches a second.

## Cost and test
One more field in a report. The script is `returning_replica_splits_hot_key`.
