# Restarts put the comparison of replicas off for ever

Found by the customer's list: `restarts_put_off_comparison`, which is its test.

## How it showed
With a rolling restart every five hours, a damaged file stayed in use for a whole day.

## Cause
Each replica slept for 6 to 12 hours from its own start, and began an audit only if it happened to lead as it woke.

## Fix
From format 9 on, the shard's state has the time at which the next audit is due, and the leader looks at that every two seconds. The time moves on only once a majority has given its digest, so a restart in mid-audit
costs no turn either. It goes by the leader's wall clock, since the checksum layer lies below the log's time. One that is more than a period ahead counts as due, so a wrong clock costs one audit too many, and none too few.

A note in each data folder would have needed no format. But a new replica has none, and would begin the wait anew whenever it came to lead.

## Cost
One small entry for each audit, and one a minute after a shard first starts. After a restore or a long outage, all shards are audited at once, a minute after they start.
