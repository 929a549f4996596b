# A large etcd deletion is outrun by fast writers, and crawls over long keys

It was later mended by [the jobs layer](../../decisions/replica/background-jobs.md). What follows was written before that.

## How it showed
In an attack on [D5's fix](d5-deletion-never-ended.md), on five processes. The keys are gone at once, and nothing is lost. But until the deletion
is recorded its watchers hear nothing, and other large deletions are refused.
- 3,000 keys were deleted while transactions of 125 puts added keys after them. With 32 in flight the watcher heard after 7 s. With 128 it had not after 12 s,
  and did 3 s after the writers stopped.
- With no writers, 5,000 keys of 5,000 bytes took 70 s, and 68 s at e51ed8b. With keys of 3,000 bytes it took 1 s.

## Cause
A step passes 2,000 keys, old or new, and the deletion ends only at the end of its range. The next step's tick was proposed only 11 ms after the last was applied, and then waited behind all the writes in flight.

A step also reads all of its keys before it records any. From about 4 KB a key, the reading uses up the step's work, and it records only one.

## Fix
Steps do what they did, and come sooner. One that records less than an eighth of the keys that it read sets its timer as a `Timer::Rush`, which writes the same row.
Until that fires, the leader proposes ordinary ticks without waiting for each: one every millisecond, or every two ticks' time if that is longer, and at most 128 or half a second of them in flight.
A step also finds the keys that the last one read in the player's cache of ranges.

## Tests
`it_ends_though_more_new_keys_come_between_two_steps_than_a_step_passes` and `it_ends_soon_though_its_keys_are_long` were expected to fail, and pass unchanged. In the simulator a step takes no time, so they flatter the fix.
When the watcher heard, on five processes that shared four cores of a busy machine, at 30,000 to 70,000 puts a second:

| | before | now |
| --- | --- | --- |
| one writer, with 128 Txns in flight | 1.4 to 8.8 s | 1.1 s, and up to 6.4 s with earlier limits on the ticks |
| five, with 32 each | 13.6 s | 5.2 s |
| five, with 128 each | 13.4 s, or not in 15 s | 11.6 s |
| 5,000 keys of 5,000 bytes | 70 s | 22 s |

## Cost
While a deletion is rushed, its steps take up to half of the apply thread, and others may wait half a second more. Bystanders waited 0.6 s at most in those runs. With 128 ticks in flight and no limit on their time, they waited 2.2 s.
Each tick is an entry of the log. A replica of an older build reads each step's keys anew, so it may fall behind meanwhile. A leader of an older build does not rush.

## Attacked
By a reviewer who did not write it. **The first fix made a new stall.** A tick fires every timer that is due, and only the rushed one was timed. So beside other work in steps, the ticks came far faster than they were applied.
On one node, four leases of 150,000 keys were revoked during a deletion of 4,000 long keys. A bystander waited 0.3 s before the fix, and 9.3 s with it. Now the whole tick is timed, and it waited 1.1 s. Each is one run, on a busy machine.
`rushed_ticks_are_few_while_they_fire_costly_steps_of_other_work_and_end_with_their_own` fails without that, and also shows that the log falls silent afterwards. Another reviewer only read that mend, and found nothing: the time that is measured paces the leader's ticks, and is no part of the replicated state.
A third ran that scene again on 6a16fc57, twice, and the bystander waited 0.5 and 0.3 s.

Only read: a rushed tick bears the same time as any other, there are at most 1,000 a second, and a leader whose player has stopped sends no more once 128 are in flight.

## What is left
It still takes a step for each long key, and must still pass every key that was added, which takes seconds when writers use all of the CPU.
`it_ends_soon_though_it_has_thousands_more_long_keys_than_a_step_reads` is expected to fail.

- A frontend could propose steps itself, with a key to begin at. But a step does not name its deletion. One that landed late would make a later deletion skip keys, and those would come back.
- To stop reading at half of a step's work would mend the long keys, and to count the keys that are left would end it with the last old one. Both change what an entry of the log does, and no change of protocol could be begun so near the release.
