Replaced in part by [one answer to "can this replica serve?"](../replica/one-answer-to-can-it-serve.md). The probes stay, as one of its sensors.

# Serving, by evidence of progress

2027-01-01

**The problem.** A shard counted as serving unless every node's log reported an outage, or no replica had a store. With
hung disks, a stuck apply, or a sequencer whose majority had been wiped, status said "2 of 2 serve" while nothing did.
`stratum recover` took status's word while the MetaStore was down, skipped such shards, and succeeded.

**Options.**

| | cost when idle | |
| --- | --- | --- |
| A heartbeat entry | five syncs a shard each period, and then flushes, trims and backup segments | No shard is ever idle. |
| A write whenever someone asks | the same, at the rate of scrapes | Status would take as long as the slowest shard. |
| Only watch what is waiting | a timer | It misses the wiped majority, and only the node that was written to knows. |
| Watch, and probe on doubt | a timer a shard, each second | Chosen. |

Each node looks at each of its shards once a second. If it has not moved on, and has work waiting, it gets an empty
command, which takes the way of any other. If its log only complains, it gets a read barrier, since a backfill complains
for hours. With no progress 2 s later it has stalled. A node that cannot commit also tells the other replicas, every 10 s,
and they probe for themselves. So each node's `/healthz` and metrics are true without asking anyone, and the rule for the
cluster is the same in status and in the alert: a shard serves if any of its replicas does.

The old alert fired if any one node could not use a shard, and not if every node was wrong. The new one counts the shards
that nobody vouches for, which includes those whose nodes cannot be scraped.

**What it does not see.** Disks that hang under a shard that nobody writes to: the first write shows it. `recover` does
not rely on any of this, and sends a write through every shard before it acts and before it succeeds.

**Verify** called a replica that a move was filling a failure, and gave no digests at all if asked on that very node. Such a
replica is now listed apart. The project's own checks still demand every digest (`Verification::is_unanimous`).
