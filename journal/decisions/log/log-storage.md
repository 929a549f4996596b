# Log storage

The code is `log/loglets/src/storage`. The figures come from `examples/storage_bench.rs`, on one
shared 32-core virtual machine (ext4 without a journal, mounted with `discard`) while other builds
and tests used the same disk. Single runs unless a range is given: trust only large differences.

## The problem
All of a node's logs must share one sync. Five nodes on one disk must each take 150 MB/s within a
p99 of 20 ms, and a thousand idle nodes must fit on one machine. Above all, the seal protocol counts
a server's "I never had that record", so a disk must never say it of a record that it has lost.

## Telling a torn write from damage
The two look alike and need opposite answers. Taking damage for a torn write forgets an acknowledged
record. Taking a torn write for damage raises the tail over a record that nobody has: after a power
loss on all five servers, repair would wait for it for ever.

Only one commit is under way at a time, and each names the end of the one before, which vouches for
that one. The manifest vouches for the rest within five seconds. A flaw in a commit that is vouched
for is damage; otherwise it is a torn write. Reasoned, not measured:

- *A second sync for a commit mark* closes the window, and doubles the cost of every write.
- *An empty commit when the node falls quiet* works too, but the manifest was needed anyway.

**What is left:** damage to the very last commit, within five seconds of it, followed by a crash,
passes for a torn write. To the protocol that is a silent rollback on a restarted server, which the
restart rule tolerates.

A commit's directory (what it holds) has a checksum apart from its chunks (the records). So a bad
chunk is a hole below an unchanged tail. A bad directory, a missing file or a bad manifest draws a
new disk ID. The manifest notes how many bytes of each file are known to be lost, or every later
restart would draw another.

The last commit is *written again* at recovery, not only synced: after a failed sync the kernel
takes the pages for clean. A restart always begins a new file, so that the pieces of two torn
commits at one address can never add up.
(That was not enough on ext4, and is no longer done: see [A1](../../bugs/log/a1-failed-sync.md).)

## Seals and tails live in the manifest
The first plan was a checkpoint at the head of each file. But only a list kept elsewhere can show
that the newest file is missing, and that list must be saved before a file is recycled anyway. So it
carries the tails, seals and trim points too, and the commit path knows nothing of checkpoints.
They only ever rise, so replay can repeat them in any order. The manifest keeps about a dozen bytes
for every segment that there ever was; past some 100,000 segments a node it will need pruning.

## Stale bytes and forged frames
Each life of a file has a random salt, which starts every commit and seeds its checksum, along with
the file's number and the commit's position. Recovery finds its way past damage by searching for
the salt. A recycled file therefore needs no wiping, and files need no header.

## One checksum a chunk
A chunk is up to 64 KB of one loglet's consecutive records in one commit, with one checksum and one
index entry. The price is that one bad bit loses the chunk, which peers then supply. A log written
one record a commit cost an index entry a record, until [chunks came to share entries](../replica/keeping-the-log-by-bytes.md#the-index).

## Zeroing, recycling and removing
Five nodes, 150 MB/s each, trimming every 60 MB; p99 in ms:

| how files come and go | p99 |
| --- | --- |
| new files, appended to, never trimmed | 3.0, 7.3 |
| up to eight spares, the rest removed at once | 3.0, 35, 61 |
| the same, trimming every 600 MB | 235 |
| no spares, each file removed at once | 63, 71 |
| no spares, removed 1 MB at a time | 4.7, 6.7 |
| no spares, every new file zeroed first | 22 (removed at once), 97 (1 MB at a time, busy machine) |
| **chosen:** surplus kept for 10 s, then removed 1 MB at a time | 3.0 (load average 9); 4.9, 12, 21 (load average 17 to 20) |
| the same, trimming every 600 MB | 11 (load average 9); 51, 97 (load average 27 to 29) |

In the run that gave 51 ms the disk took 20 GB in 16 s, of which 12 GB were ours.

**The wrong guess** was that making files is the costly part. Appending was fine; *removing* was
not. The disk's counters showed about 1 ms of discard for each MB freed, and commits wait behind it.
So a busy node now keeps what a trim frees until it has used it again, and shrinks a true surplus
in steps. The 3.0 in the second row shows that some of that row came from other users of the disk.

Zeroing doubles the traffic, so it stops above 32 MB/s. Below that it pays a little. One 600 B
write at a time took a p50 of 0.25, 0.26 and 0.23 ms in zeroed files, against 0.32, 0.27 and 0.42 ms
appended; a bare write and sync took 0.11 to 0.17 ms. The rest is presumably the two thread
wake-ups of each commit, which were not timed apart.

Files start at 256 KB and grow with the traffic to 32 MB. When no file is ready the active one just
grows, so no commit waits for one. At 1,000 records a second the benchmark's process peaked at 5.6 MB;
its records share one payload, so add up to 16 MB of cache. Recovery reads and checks everything:
750 MB took 0.6 s, from the page cache.

## Idle logs
When the closed files hold more waste than live records, the live records of those that are less
than half full are written again, as ordinary duplicates. So the files stay within about twice what
is live, and a move frees more than it writes. Reasoned, not measured: moving every sparse file at
once would copy a busy log's oldest records just before their trim, and a file set for each log
would cost a sync for each log.

A trim takes effect at once, but its index entries go 1,024 at a time. Trimming 60,000 in one go gave
a worst write of 16 ms against 11 ms, on a machine too noisy to say more; the reason for the change
is that the pause would grow with the trim.

## What the tests found
`tests/storage` checks storage against a plain model on the simulated disk: after any crash it must
hold all that it acknowledged, and then some first part of the rest.

- **A bug:** a file that had grown while no other was ready was recycled at that size for ever. The
  test of disk use failed on seed 16. Such files are now removed.
- **A wrong test:** the bit-flip test demanded that a restart never gains records. Seed 0 flipped the
  same bit twice, which mended it. The test now allows back exactly what the first flip cost.
- **Holes in the tests:** of nine safeguards taken out one at a time, seven made a test fail. The
  other two got tests of their own: a `Forget` during a move, and the sync of the folder before
  recovery trusts the manifest. The second is caught within 3,000 seeds, but not the default 150.

The scrub reads through the page cache, so it sees the disk itself only for pages that have left it.
Errors on reading are not simulated: while running they count as damage, and at start-up they stop
the node.
