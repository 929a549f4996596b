# Writing behind apply, and puts that are read in place

*2027-01-10.* Code: `replica/store/src/buffered/behind.rs`, `databases/table/src/frontend/plain_put.rs`, `Gathered` in `replica/stack/src/handle.rs`, and `stratum/src/allocator.rs`.
It follows [what bounds a flood](what-bounds-a-flood.md). 250,000 puts a second of 600 B were to be the floor, and 500,000 the aim. **Neither is shown.**

All builds here are incremental ones, which are slower than a plain build. "Before" is e864ecb3. The machine has 32 EPYC cores: 24 for five nodes, and 8 for the referee. Data was in memory.

## Where the time went
One profile with stacks, of three nodes at 200,000 a second, in µs a put.

| | leader | follower | roofline (arithmetic) |
| --- | --- | --- | --- |
| the frontend: decoding, checks, the proposal, the reply | 6.4 | | 0.4: two copies, and a few misses |
| the proposer, and handing out answers | 1.7 | | 0.2 |
| sockets, and sending to the log servers | 2.7 | 0.7 | 0.3 for each socket |
| apply: layers and table | 2.1 | 2.1 | 0.35 |
| apply: the store's write | 1.0 | 1.1 | 0.25 |
| the log's file, drains and compaction | 2.0 | 3.9 | 1 |

Five nodes spend 44 to 57 µs on a put when they keep up. So 500,000 a second would take 22 cores or more, however quick apply is.
In an overload the leader's writes waited for the player's pace 50 to 75% of the time.

## What changed
| change | its own gain |
| --- | --- |
| **A player with a backlog leaves the store's write to another thread**, for batches of 128 keys or more | Offered 250,000, then 375,000, then 500,000, three runs did 241, 253, 250; 267, 255, 242; and 144, 220, 225 thousand. Without it they did 213, 232, 238; 193, 212, 228; and 196, 185, 203. The 144 waited for a drain. |
| **A put of one row is read in place.** Its columns are copied once, and make no map | The leader's loops took 11.0 and 10.9 µs, not 11.9 and 12.1. |
| A turn's writes join the replica's queue under one lock. Their digests are made on the core that encoded them. A batch has room for its header. Writes in flight are boxed, and answers are taken from the mailbox together | Built together. 11.9 and 12.1 µs, not 13.7 and 12.5. In the profile, digests fell from 1.6% to 0.5%, and queueing from 3.4% to 2.3%. |
| The proposer prefetches a batch's commands | 11.0 and 10.9 µs, against 11.0 and 11.4. That is within the noise. |
| `mi_malloc` for alignments of up to 8. The aligned call asks for more and takes a slow path, for sizes that are no power of two | One pair: 22.3 µs a put on three nodes, not 23.1. The host took CPU from the other pairs. |
| Apply prefetches the next command, and its buffer's next room | Timed only with the row above, in overloads: 2.8 µs for layers and table, against 2.8 to 3.2. |
| A session's answers lie lowest first, and a fold stops counting a window once it knows enough | Not timed. They were 0.7% of a follower's samples, and 0.4% of an overloaded node's. |

`flood.json`'s rows and rate for 14 s with no fault, and `kestrel.json` with 300,000 rows for 8 s, in turn, with every answer checked and the replicas compared after the flood:

| | before | with all of these |
| --- | --- | --- |
| puts done, of 250,000 a second | 161, 198, 204 thousand | 211, 230, 223 thousand |
| the five nodes' µs a put | 112, 103, 99 | 89, 88, 87 |
| `kestrel.json` at 300,000: cores | 5.53, 5.73, 5.15 | 5.63, 5.35, 5.25 |

Both floods dropped calls, and the main job shows no gain above its noise. No stored or sent byte has changed.

## Why the store, and not the player, has the second thread
The plan was to show a batch once another thread had stored it, while the player applied the next. But layers' hooks expect their memory to be at the view that they are shown, events gather by the batch,
and flushes and forks expect the store to have all that was shown. So the store takes the batch at once, and lays it over its last snapshot until the rows are in its table. The stack's order of steps is as it was.
Whatever changes the store or passes it on first ends the insertion, and an assertion holds that no write overtakes it. It costs a second buffer of a batch's size while there is a backlog, and one wake-up of a thread for each such batch.

A put that is read in place must give the very bytes that decoding gives, since a retry through another node is known by its digest. So it takes only entries in their shortest encoding, and leaves any other call to prost.

## What failed
Each was tried twice, offered 300,000 and then 400,000. The host took CPU from the first round, so these are the second round's thousands. The build as it is did 227 and 232.

| setting | done |
| --- | --- |
| apply batches of at most 512 KiB, to stay in the core's cache | 201, 225 |
| the same, on a loop however long they take | 216, 238 |
| 16 entries in flight, not 8 | 230, 244 |
| that, and always writing behind | 248, 257 |
| 16 entries, reads of the log of 2 MiB, and larger kept buffers | 194, 241 |
| 16 entries, and no longer gaps for a player that lags | **300**, 256 |

The last kept up with 300,000 once, at 48 µs a put. But in its overload the player was about 65 ms behind, not 27, and every read waits for that. It was not kept.

Not built: the digest on the second thread, which is 0.09 µs; one hash for digest and row, which is 0.05; and decoding ahead, since decoding is 0.1. We had guessed that each was several times that.

## What stands in the way
- **An overload feeds itself.** Refused clients retry and turn to followers, sessions' windows grow, and a put costs 60 to 90 µs, not 45. Layers and table then take 2.7 µs, not 2.0. So 250,000 holds for 4 s over a million rows,
  and not for 14 s over two million, where compactions come too.
- **A player with a backlog works only three quarters of its time.** In the run with the longest backlog, layers and table took 67%, and handing over 9%. The rest is 1.7 ms between two batches. It holds the showing of the batch, the way to a loop and back, and the next read of the log.
  We did not time those apart. To keep the player on its thread from batch to batch is what we would try next.
- **The log's files, drains and compactions take 3 to 6 µs on each of five replicas**, which is more than apply.
