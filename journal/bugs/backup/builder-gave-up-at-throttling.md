# A restore failed after a second of throttling

Found by an independent tester (a model). The bucket said 503 just as the shards began to read, and `restore --node` failed at once.

## Cause
An archive is patient only once it has answered, since its address may be wrong. Each shard's builder opens one of its own.

## Fix
A builder's archive is patient from the start, since the node that gave it the order has read from there.

## Cost
A builder that cannot reach the bucket at all says so only after three minutes.

## Test
`restore_fails_at_short_throttling`.
