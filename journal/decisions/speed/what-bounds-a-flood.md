# What bounds a flood of writes

*2027-01-08.* Code: `replica/stack/src/replica/answers.rs`, `replica/store/src/buffered/row.rs`.

## The problem
`flood.json` did 117,000 to 173,000 writes a second, and the floor is 200,000. Nodes waited for their congestion window 70 to 90% of the time.

## What it was
On an idle machine, the apply thread of each node that proposed was 0.82 to 0.88 busy, and those of the others 0.5 to 0.6. The difference is answering: each
command's answer is decoded, put in a mailbox that a loop also locks, and its memory is freed on another core than took it. That node's player fell behind, its
flights took over 40 ms, and its window shrank. Clients were refused, went to a second node, and filled that one's apply thread too.

So a player that is behind now leaves the answers of a large entry to a clients' task. One that keeps up answers as before, so the main job has no new hop.

## Numbers
Five nodes on 22 idle cores, data in memory, two million rows. Each run offers 200,000 a second for 6 s, then 260,000 for 5 s, then 330,000 for 4 s. The referee checked
every answer, but its closing read-back and audit were left out, since they take a minute. Each pair ran in turn. A cell has the writes' p99 in ms, or in brackets the thousands done, if some failed.

| build | 200,000 | 260,000 | 330,000 |
| --- | --- | --- | --- |
| 151918b8 | (165), (200), 187 | (159), (170), (248) | (133), (139), (177) |
| 1557d111: [a packed index](cold-rows-and-scans.md), and one hash fewer in a drain | 815, 469, 47 | (194), (227), 1,065 | (146), (175), (193) |
| e89081bc, always answering on the apply thread | (200), 20, 19 | (140), (258), (257) | (94), (162), (175) |
| **e89081bc** | **19, 13, 12** | **34, 37, 36** | (207), (242), (255) |

The first run of each pair, which was the first row's and the third's, was slow even to load its rows. The machine's memory was then fresh.
e89081bc took 7.0 to 8.3 cores at 200,000, and 10.7 to 12.3 at 260,000. It also has the day's fair queues and pacing, and these, which were not timed apart in a cluster:

| change | its own gain |
| --- | --- |
| A row asks for 8 bytes less than its size class. mimalloc adds an alignment to each request that is no power of two, so a row of 768 bytes took 896. | A follower with a full cache has 2.43 GB, not 2.68. |
| A large write keeps up to 2 MiB of spare rooms, not 512 KiB. | 0.60 µs a put in the store's write, not 0.69. One run, with 4 MiB. |
| A session's window is searched by interpolation. | Not measured. The search was a fifth of apply in a storm of retries. To narrow both bounds by the numbers' distance, tried first, changed nothing. |

## Wrong guesses
- **The congestion window.** It does time an entry until it is applied, but it shrank only once a player was behind. It is unchanged.
- **Drains and compaction.** One store alone took 350,000 puts a second for 17 s, at 0.7 µs on the writer and 3.1 behind it. The new `stratum_drain_wait_seconds_total` showed
  under 2% in the last three rows above, on the three nodes that we watched. So drains were neither paced nor staggered further.
- **Prefetching a batch's keys.** A put reads no row, and the store's write already overlaps its misses.

## Missed
- **400,000 a second.** Apply takes about 2 µs a put, in a flat profile, so its one thread ends near 450,000. The leader's loops take some 10 µs a put to decode, queue, send and answer it.
- **Offered 330,000, it does less than the 260,000 that it can.** Refusals and retries take the rest, on 19 of the 22 cores.
- The runs are too short to show a steady state of compaction.
- **The whole stack at 90% of batching's alone.** Nothing was gained. One run of `benches/cost.rs` on a busy machine gave 77%, 115% and 82%, and 56% with 60,000 sessions, which shows only
  its noise. In its profile, sessions and the hashes of a command and of its rows are the largest of the layers' costs, and stored formats fix most of that.
