# A move made a replica fetch its snapshot twice

It was [later mended](../../decisions/replica/catching-up-in-rounds.md#how-it-works). What follows was written before that.

## How it showed
`stratum-sim upkeep`, on seeds 97000752 and 97001560, of 2,000 new ones. 55 s after the faults had ended, a node that had come back on an empty disk was still waiting for a snapshot.
Both fail on 6a16fc57 too. No answer was wrong, and the shard had a majority throughout.

## Cause
A move waits for its newcomers and for a majority. It does not wait for an old replica that is fetching a snapshot, and a transfer that breaks off starts again from nothing.
Both seeds copy at 20 KB a second, so one copy fits in the time, and two do not. At the default rate, such a copy is one of 5 to 7 GB.

| seed | what happened |
| --- | --- |
| 97000752 | The receiver was moved away. n4 came back at 254.6 s, during the repair that replaced it, and began a copy of 33 s. The repair ended at 280.4 s, and took the shard from n4. 13 ms later the controller gave it back, for balance, and n4 began again. |
| 97001560 | The donor was moved away. n8 began a copy of 23 s from n7 at 183.5 s. A move took the shard from n7 at 205.8 s, when nearly all was copied. n8 went on asking n7 for 10 s, which is its patience, and began again from n10 at 216.3 s. |

Neither waits for good. A build that went on watching after the limit saw every node healthy 4.2 s and 0.9 s later.

## What would mend it
None of this was tried, since the seeds came up after the last check had begun. None of it changes a protocol.
- A receiver gives up at once on a donor that is no longer a replica: see `ask`, in `replica/services/src/snapshot/receiver.rs`. That saves the 10 s, which is more than the second seed lacks, but not the copy.
- A receiver tries last those donors that a move is about to drop. That saves the copy, unless the move begins later.
- The first seed is harder. The controller could call off a repair whose lost node is back and fetching, but that node may be further from ready than its replacement.

## Test
The two seeds were the tests at first. Each change of timing took them elsewhere, so that they passed with nothing mended.
`testing/sim/src/stack/moves.rs` now stages both stories: it empties a node, waits for its first chunk, and drains the donor, or moves the shard off the receiver and back.
(An operator's move off the donor does not show it, since that waits for every node that it names.)
Each is expected to fail, since the copy starts over. A third test makes no move, and passes.
The random simulation was not changed: its waits excuse no copy in vain, so about one seed of `upkeep` in a thousand still meets this.

## Half mended
*2027-01-08.* A donor that is moved away now stays for its receivers, and that test passes. A receiver stays for 10 s, in case the shard comes back.
Its test passed too, and failed again at 91d6ee70, where the copy starts over about 10 s after the move. We infer that the wait ran out. It is listed as open again.

## The test passed by chance
*2027-01-09.* CI found that the expected failure no longer failed, though nothing had mended the bug. A table's creation had gained a read of the MetaStore, which we take to have shifted the timing
of the test's one seed. It now runs that seed and fifteen more, so it demands all that it did. No second reader has checked this change.
ec261224 has a mend that is still to be taken over: rounds go on until the log reaches back to them.

## Mended
The inference that the wait ran out was wrong. The copy had ended, and was installed. But the log had been trimmed past it while the replica was away, when its pin did not count.
It fetched no later round, since few entries were left to play, and then could not play them. Rounds now go on until the log reaches back to them.
A replica that stays away for over 10 s still gives its copy up.
