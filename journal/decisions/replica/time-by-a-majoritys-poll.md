Replaced in part by [time between two bounds](time-between-two-bounds.md) and [lifetimes with no poll before a write](lifetimes.md). The poll of a majority stays.

# Time by a majority's poll

## The problem
In [the first design](replicated-time.md) a node polled every 10 s at most, took the median of those who answered, and counted on by its steady clock.
The log takes the highest stamp, so one node's count moved a shard's time for good. Five scripts showed it on real processes.

## The rule
- The voters are the log's servers, or the replicas if it has fewer than three.
- A time is sure if a majority of all voters shows it, within a second, on a wall clock or on a running clock. That is the last sure time, counted on.
- Otherwise stamps bear the time that a majority has reached, and commands that start a lifetime are refused.
- A poll serves for 500 ms, while the node's own two clocks agree on its age. A lifetime takes one that began after its command was made.

`apply` is as it was, so no format changes. The rule holds once every replica is upgraded.

## Options
| option | why not |
| --- | --- |
| only the time that a majority has reached | two slow clocks and two silent nodes stamp low, and rows expire when the others return |
| a limit on each step, in `apply` | it cannot tell an outage from a leap |
| a poll for each write | a round trip more for all, for the sake of few |
| a poll that begins when the batch is taken | the proposer would send one batch of lifetimes for each round trip |

## What failed
- The first draft believed the nodes whose two clocks had not parted. A node whose clocks both leap looks like that, and beside two servers without a replica it would have decided alone.
- It sent the layers' own entries with the last poll's time, however old. A restore would then have had a lease's end from after its moment.
- It counted the log's time on by the difference of two polls, from a time that it had read after the first. The seeded test of timers found the log ahead on its second seed.
- After all clocks stepped back, each node lost the time between its two polls around the step: a script showed a lead of 21.6 s where we expected 29 s. An idle node loses more than the leader, which polls for the backup.
  So a time that is given to a backup while the log is ahead now goes into the log.
- With an even number of servers whose clocks all differed, no time was ever sure, and the simulation's tables refused every lifetime. If all answer, the lower median now counts, as it did before.

## Cost
A round trip before a write with a time to live, and before a node's first write to a shard after half a second of quiet. A busy replica polls four times a second, beside its writes.
Each batch reads both clocks twice. An idle shard sends nothing.
With two of five servers down, one wrong clock can have every new lifetime refused.

## Tests
`time/vote.rs` tries every poll of up to seven nodes, with seven errors for each clock. `timers_keep_true_time_whatever_a_minority_of_clocks_does` judges timers by the true time.

## What is left
- Of two nodes that disagree, where one has never known the time, the other's steady clock decides. Nothing tells a wrong clock at a start from a leap of both clocks of the other, and we take the first for likelier.
- Likewise, most of those who answer outvote nodes that have never known the time, if both clocks of each agree.
- A change of a TTL node's data renews it without a poll of its own, since its command does not say that the node has a TTL.
