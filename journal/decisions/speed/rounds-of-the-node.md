# A budget of rounds for the whole node

**Tried, and not kept.** It is fd3315a8.

## The problem
Five shards cost 38% more than one under Kestrel's mix, and the target is 15%. With 12,000 puts a second and nothing else, they cost 63 to 96% more,
before [thrifty rounds](thrifty-rounds.md) and after.

One write to a peer already carries what all shards have queued, and one sync serves all logs. But the five shards have five different sequencers,
so their messages go between different pairs of nodes, and there is little to merge. Each makes its own rounds, and every node applies each round.
Only fewer rounds can help.

## What was tried
- **Shared rounds.** A node counts its busy logs. With *k* of them, a proposer's gap grows to *k* ms, at most 5. It grows only while commands keep
  arriving throughout it, so clients that wait for each answer do not stretch it.
- **Paced syncs.** With several busy logs, syncs begin at least 1 ms apart.

Five nodes on four cores, five shards, 12,000 puts a second, two runs each:

| | server cores | TCP segments/s |
| --- | --- | --- |
| before thrifty rounds | 2.58, 2.35 | 21,700, 19,400 |
| thrifty rounds | 2.30, 2.41 | 17,700, 17,700 |
| and shared rounds | 2.28, 2.31 | 15,500, 14,300 |
| and paced syncs | 2.36, 2.28 | 15,000, 14,100 |
| one shard, thrifty | 1.41, 1.23 | 5,700, 6,100 |

## Why it was not kept
The gain was within the noise, and it adds up to 4 ms to a write. But the cores were shared with other work, and a starved cluster batches by
itself: the median write took 10 to 16 ms in every five-shard row. So this does not show that it gains nothing.

## Next
Measure that commit on idle cores, with Kestrel's mix. Try also to begin all shards' rounds on one grid of the wall clock, so that one wake-up and one
sync serve them all with no longer a gap. That needs timers finer than a millisecond.
