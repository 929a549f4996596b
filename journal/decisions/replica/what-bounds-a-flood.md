# What bounds a flood

It goes on from [catching up, measured](catching-up-measured.md). A shard took 154,000 to 196,000 of 250,000 puts a second, and its leader blamed apply.

Code: `replica/stack/src/replica/{lag_reports,inbox}.rs` and `replica/layers/src/sessions/{by_request,ring}.rs`. b8b49bbb has the traces, the switches and the driver.

## The roofline
A put has 690 B. Apply copies it twice, hashes it twice, and misses the cache for its slot, its old row and its session. That is about 0.7 µs (*arithmetic*), or 1.4 million a second on one thread.
Apply takes 3.0 to 3.8 µs on a full machine, whose 32 virtual cores the nodes and the load share. So **the present code's ceiling is 260,000 to 330,000 a second**, if its player never waits.

| of apply's samples in an overload, before | |
| --- | --- |
| finding and keeping a request's answer in its session | 22% |
| the store's table | 14% |
| copies | 7% |
| hashes, for the rolling digest and the row's checksum | 7% |
| decoding, metering, dispatch and the answer, none over 3% | half |

## What was wrong
1. **The player idled while writes waited "for apply".** Lag beyond 4 ms stretched a proposer's gaps, and doubled them at 16 ms. But entries come in bursts, so a player that is two thirds used lags 12 ms.
2. **The player answered its own commands**, unless it was behind. The stretch kept it from being behind.
3. **A session's answers were searched with several cache misses.** Requests that come by way of five nodes, or as retries, fill gaps among tens of thousands.

## Each change
A plain release build of b8b49bbb, on an idle machine of 32 virtual cores. Five nodes had their data in memory, and the referee offered 300,000 puts a second for 14 s. One run each, and no answer was wrong.
All rows have the sessions' groups. The cache held nine tenths of the rows.

| | thousands a second | the leader's player: applying; with its hand-offs | its lag, ms: median; p99 |
| --- | --- | --- | --- |
| as before | 137 | 62%; 87% | 12; 72 |
| large entries are answered beside apply, while others are in flight | 167 | 71%; 95% | 13; 62 |
| 24 ms of lag are free, on all nodes | 192 | 73%; 98% | 29; 94 |
| **both** | **207** | 76%; 98% | 24; 97 |
| no stretch, no spare tenth, and all rows cached | 216 | 78%; 100% | 48; 340 |
| both, on three nodes under `stratum bench`, before its audits began | 283 and 253 | | |

**An overload costs throughput.** Offered 250,000, the same build took 231,000 to 249,000. Offered 300,000, the leader refuses most, the referee sends them to the followers, and all that takes cores from apply.

The sessions' groups were not timed apart on that machine. On a busy one, the search and the layer around it fell from 16 and 19% of apply's samples to 6%.

With a tenth of gets and 330,000 offered, both changes gave 165,000 against 161,000, and **the leader lagged 741 ms against 134**. The followers proposed nearly all writes then, and they do not hear of its lag.
So only the leader now has the free lag. Large entries are always answered aside, which needs no condition. **That last form was not timed on an idle machine.**
On 16 cores of a machine at a load of 68 to 200, three nodes of 882d1703 took 137,000, 123,000 and 93,000, in turn with 3c680dcc's 118,000, 148,000 and 132,000. Their threads waited for a core longer than they ran, so that shows no gain, and rules out no loss.
882d1703 also ends apply batches early while the player does not lag, which the trial did not.

## Catching up
The same build and machine, with both changes, and 250,000 offered. One run each.

| `scripts/benchmark catch_up` | thousands a second: before; while it was down; while it returned | healthy after |
| --- | --- | --- |
| 4f5a5b8a, for comparison | 154; 196; 167 | 16.3 s |
| five nodes, two million rows | 231; 244; 197, which is 81% | 31.1 s |
| three nodes, ten million rows, the donor killed at half | 243; 249; 192, which is 77% | **not in 120 s**; installed at 110 |

- **Both floors are missed**, though the shard takes more while a replica returns than it took when whole.
- With two million rows, the copy began after 5.8 s, took 12 s with its audit, and eleven rounds took 11 s. The rate was lowest, at 140,000 to 186,000, while the donor and its partner audited.
- With ten million, the second copy began at 15 s and took 35, its audit passed at 66, and nine rounds took until 110. The three nodes' files took up to 94 GB, and the receiver discarded its old store for room.
  The leader waited 13 s for its drains, and for 8 s took 11,000 a second. We take that for its limit of 24 unmerged files, but did not trace it.
- The driver waited for ten times too many commands of the referee's fill, and so began about 10 s late. That is mended.

## Cold reads
Nothing was changed. One node on a busy machine had two million rows on its disk, a budget of 256 MiB, and 6,500 cold gets a second. **A cold get took 69 µs of its thread**: 44 in the program, nearly all RocksDB's, and 25 in the kernel.
No function of the program had over 2%. The same get takes 15 µs in a loop, so we take the rest for cold caches: each is on another thread, which has just woken. The floor needs one thread that begins many reads and sleeps once.
RocksDB does that only with io_uring, which the build lacks.

## Wrong guesses
- That apply's CPU was the limit. The metric names the pace, and the pace was slower than the player.
- That the referee writes to all nodes. It does only with retries.

## What is left
- **Hand-offs take a fifth of the leader's player.** Each batch goes back to a busy loop for the next read. The apply thread could take that from the read-ahead itself.
- The store's write, which is a quarter of apply, could run beside the next batch.
- Followers that propose could heed the leader's lag, while it has readers.
- An audit takes four cores on each of two replicas, whatever else needs them. Rounds shrink slowly on a full machine.
