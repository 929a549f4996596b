# Keeping the log by bytes

Code: `replica/services/src/trim.rs` and `log/loglets/src/storage/state/extent.rs`.

## The problem
The log was kept for 10 s for a replica that did not answer. A reboot takes longer. So a follower that had missed 99 MB in 45 s fetched its whole
store, which is 22 GB at Kestrel's size, and every other replica read its own for the audit.

## The rule
The quarter below is [now two thirds](../speed/the-cheaper-way-back.md).

For a replica that has been silent for 10 s, the log is kept while all of these hold. Once one fails, it is trimmed as if that replica did not exist.

| the log that it needs is | why |
| --- | --- |
| under a quarter of the store, or under 1 GiB | Files are copied two to four times as fast as the log is played. Below a gigabyte either way takes seconds, and the log spares the audit. |
| under half of the room on the fullest disk that answers | The shard's quota goes by the fullest of a *quorum*, and would let the log fill a smaller disk. Several shards can keep theirs, since each sees the room that the others leave. |
| under an hour old | A quiet log might never reach its size. It gathers a segment at each failover, and keeps what users have deleted. |
| not on an outside etcd | Nobody knows its room, and its default quota is 2 GiB. |

A replica that returns gets the usual five minutes to come up to the others, counted from its return.

## The options
| option | |
| --- | --- |
| a longer `absence_max` | Ten minutes of a flood are 100 GB, which nobody would play. |
| a quarter of the store alone | Five minutes of a Kestrel shard's writes are 640 MB. A shard of under 2.5 GB would still be copied, and audited. |
| keep a sliding part of the log | It is of no use once its first needed entry has gone. |
| count the log servers' bytes | The leader need not be a log server. The bytes that it has played need no message. After its restart they leave out what came before, so the log can outgrow its size, but not its room. |

`absence_max` is still a plain limit in time if it is set. Every config that earlier releases made has `"10s"`, so that value counts as not set.

## A node that returns with less room
The rule sees only the disks that answer, and backfill took all that was kept with no look at its own disk. So a node with 500 MB fetched 800 MB, and its log
storage and its store stopped until the trim (`testing/defects/mended/kept_log_fills_returning_disk.py`). Now backfill trickles at 1 MiB/s, for all of a node's
logs together, while the disk's reserve is in use. The replica plays from the others' disks meanwhile, which lets the log be trimmed.

Two other ways were thought through and not built. *The trimmer remembers the absent node's room*: a new leader has never heard it, and each shard would count on
the same room. *Backfill stops*: a small hole would stay open, and its shard unwell, for as long as the disks are full.

## The index
A log server had an index entry for each chunk, and a quiet log has a chunk in every commit. An hour of 1,000 commits a second would have taken about 400 MB.

Now a loglet's chunks within 256 KiB of a file share an entry. A read takes those bytes, and finds the chunks by the commits' own directories. Nothing on the disk has changed.
So memory follows the files' bytes, at 1 to 2 MB for each GB, and not the number of commits.

- *Moving the index to files* would have made it constant, with more writes that can fail. *A limit on entries* would have given up small logs first, which are the cheapest to play.
- A flipped bit still costs one chunk. One in a commit's directory now costs that commit at once, and not at the next start. A sector that cannot be read costs its whole extent. Peers supply all of these.
- A read from the disk takes up to 256 KiB, however few records it wants.

## Figures
Five nodes with default settings, 500,000 rows of 600 B, and 3,100 puts a second. One run, on eight cores that were also compiling.
A follower that was away for 300 s needed no snapshot, fetched 651 MB of log, and was healthy after 33 s. The replicas were then alike. At 97c10ed1, 45 s cost a snapshot.

In the simulator, 10,000 chunks of two logs have under 100 entries of the index, where each had its own.

## What is left
- The simulator's `draw_layer_settings` never draws `absence_max: None`, which is the default. So no random seed tries this rule.
- A node that starts reads all of its log files, at about 1 GB/s. That is seconds more while a peer is away.
- With a spare node, a replica is replaced after `replace_after`, which is a minute. The spare needs a snapshot.
