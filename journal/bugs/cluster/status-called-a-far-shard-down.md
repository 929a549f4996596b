# Status called a far shard down

**Found by** an independent tester (a model), on e48733ea. a3b352b3 has it too.

With 200 ms of round trip between one node and the rest, all served. But that node's status said `DOWN` and pointed to `recover`, and the others said that it did not answer.
Status gave each node 150 ms, wherever it was.

## What failed
Each node also got its recent round trip, up to 250 ms. `status_calls_far_shard_down` then still failed one run in five, with "n6 does not answer".
By the code, that measure loses a quarter each second, and of two nodes that watch each other only one pings. So the other's falls to nothing. Nor is there any before the first ping.

## Fix
Every node gets 350 ms, and the measure is no longer used. The choice of shards for a new table had the same short wait, and now has 400 ms.

## Cost
Status takes 200 ms longer while a node has stopped answering and is not yet seen as down. A node that is over 350 ms away is said not to answer.

## Test
`status_calls_far_shard_down`.
