Replaced in part by [read rounds of the node](read-rounds-of-the-node.md). Its rule stays.

# The read round

**The problem.** [With leases off](../replica/leases-off-by-default.md), `seek` on `kestrel.json` fell from about 310,000 operations a
second to under 100,000.

**The result.** Each figure is one run of `seek` with five nodes, on 32 AMD EPYC cores of which the referee kept 13. Every answer was right.

| | operations a second | server cores | for each core |
| --- | --- | --- | --- |
| before | 77,637 | 4.8 | 16,200 |
| after | 276,364 | 9.7 | 28,500 |
| after, while the host withheld 135 CPU-seconds | 196,338 | 9.1 | 21,500 |

That is fewer runs than we want. They are of 695370bd, which has every design below behind a switch, and times each round. The program
as merged has the same settings, and no run of its own. Leases gave 35,000 to 44,500 for each core on a like machine.

## The rule
A majority of trusted, unsealed servers must answer after the read has arrived. If the sequencer is among them, the read waits for its
commit point. If not, it waits for their highest tail, as before. So a follower asks the sequencer and one more server at once, and a
late sequencer costs a millisecond or two.

`testing/models/src/log/barrier.rs` broke no promise in 1.25 million states with a rollback, nor in 0.7 million with absent servers.
Each of these gave a stale read: a commit point from before the read arrived; that of a restarted sequencer; the highest that other
servers know; and the sequencer with only one more.

## Where the time went
We expected CPU, and it was waiting. At 150,000 operations a second leases took 4.7 to 5.2 cores and barriers 5.2 to 5.7, but the reads'
p99 was 3.1 ms against 7.1. Timers at each stage (5601adf2) gave these medians at the sequencer, for a read of 3.4 ms:

| stage | ms |
| --- | --- |
| the round's messages | 0.5 |
| waiting for apply | 0.0, and 1.4 at p99 |
| waiting for the round to begin, and for a worker after it | 1.2 |
| outside the barrier, where a read by lease takes 1.2 in all | 1.7 |

**The cause was a convoy.** A round lets many reads go at once. While one worker serves them it takes in few new ones, so those join
one later round. Meanwhile the other workers find nothing to do, and leave. The next burst then needs a millisecond for each that it
gets back. With leases the flow is even, and they stay.

## Each change by itself
`scripts/trial` in those commits switches designs in one running cluster, in random order. Each cell is the median of three runs, with
the range of the p99. A flush that falls in a run can double its p99, so believe the medians.

At 150,000 operations a second, for 4 s each (5601adf2):

| design | cores | reads' p50, ms | p99 |
| --- | --- | --- | --- |
| leases | 4.9 | 1.2 | 3.1 (3.0 to 3.2) |
| the old round | 5.3 | 3.4 | 7.1 (7.0 to 8.1) |
| + the commit point | 5.5 | 3.3 | 6.8 (6.5 to 17.4) |
| + a bare majority | 4.9 | 3.3 | 6.5 (6.5 to 6.6) |
| + overlap, after a timer of 0.5 ms | 5.1 | 3.5 | 7.1 (6.8 to 7.2) |
| that, asking the others after 4 ms instead of 1 | 4.9 | 3.4 | 6.9 (6.6 to 7.7) |
| that, where followers wait for the sequencer and its reads wait for no apply | 4.9 | 3.4 | 6.6 (5.7 to 6.7) |
| that, where all threads poll every 0.2 ms | 5.6 | 2.7 | 5.5 (4.9 to 5.9) |

At 200,000, for 2.5 s each (695370bd):

| design | cores | reads' p50, ms | p99 |
| --- | --- | --- | --- |
| the old round | 7.0 | 4.4 | 10.4 (8.9 to 10.4) |
| commit point, bare majority, and overlap after a timer | 6.5 | 4.3 | 8.9 (8.8 to 9.1) |
| **A**: the same, and overlap at once | 6.6 | 3.8 | 8.3 (6.9 to 8.3) |
| A, asking all servers | 7.5 | 3.7 | 8.8 (8.1 to 9.3) |
| A, and a backlog of 0.3 ms gets a worker, not 1 ms | 7.1 | 3.0 | 6.4 (6.1 to 7.5) |
| A, and a backlog of 0.1 ms does | 7.7 | 3.1 | 7.4 (6.6 to 17.2) |
| A, and control polls every 0.2 ms, not 0.4 | 7.2 | 3.1 | 6.7 (6.4 to 7.1) |
| A, and a worker stays through 8 slack turns, not 1 | 6.9 | 2.4 | 4.5 (4.3 to 4.9) |
| A, with 8 turns and 0.3 ms | 8.3 | 2.4 | 5.3 (5.1 to 7.2) |
| **chosen**: A, with 8 turns, 0.3 ms, and polls of 0.2 | 8.4 | 2.0 | 4.0 (3.6 to 5.9) |
| that, with no overlap | 9.0 | 2.2 | 4.5 (4.4 to 5.2) |
| that, asking all servers | 9.4 | 2.0 | 4.8 (4.2 to 5.8) |
| A, and tasks that sockets wake go first | 6.6 | 3.3 | 7.7 (7.0 to 11.5) |
| A, and tasks that a round lets go go first | 6.6 | 3.9 | 8.2 (7.7 to 8.3) |

We chose by the p99 times the root of the cores, a rule set before the runs. **Keeping workers, with nothing else, came a close second,**
at 29,000 operations a core. It had no run of `seek`, and may be the better design where cores matter more than the highest rate.

The three settings of threads hold only within 8 ms of a round. So reads by lease, and loads with no reads, keep the old ones.

## Wrong guesses
- That the round's messages were the cost. A bare majority saves 0.6 to 1 core, but its round takes 0.9 ms instead of 0.5, since the
  slower of two often misses a poll that the second of four makes.
- That reads were waiting for syncs. The commit point gained nothing that we could measure here. It matters when disks are slow:
  `a_read_waits_for_no_append_that_is_on_its_way_to_the_disks`.
- That a timer of 0.5 ms would make rounds overlap. Tokio rounds it up to a millisecond or more, and by then the round had ended.
- That the sequencer's reads must be spared their wait for apply. We tried that on top of the lease layer, and it was not worth a new rule.

## What is left
Below the busy threshold threads wake for each message, and rounds still grow with reads.
With forty replicas each runs its own rounds, and nothing paces or relays them.
