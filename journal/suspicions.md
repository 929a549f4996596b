# What was suspected

One row for each line of the customer's list "Suspected, or seen with no script", in its order. A line with two suspicions has both.

| suspicion | state | where |
| --- | --- | --- |
| The inputs in "What is left", and the known limits with no row | The inputs were measured again, on quiet cores too, and those that scaled up were mended. Most still take more than a client's budget. **Not every known limit has been gone through.** | [costly inputs](costly-inputs.md#what-is-left), [evicted calls](bug-new-evicted-calls-piled-up.md) |
| A large ZooKeeper multi gets `BadArguments` | Shown, and mended. | [long writes and multis](bug-e2-long-writes-and-multis.md) |
| A flipped bit in a replica's memory is served | Shown, and mended, but for a bit that flips while its row is written to a file. | [the flipped bit](bug-new-flipped-bit-in-memory.md) |
| With all five disks filled from outside, reads are refused | Shown. **It is open**, and no fix was tried. | [full disks](bug-new-all-disks-full-no-reads.md) |
| A MetaStore member that is killed before it has the others' tokens has no proof | Shown, and mended. | [voided proofs](bug-d7-proofs-voided.md) |
| An untrimmed bare log gains an open file every 4 s; healing holds every file twice | The first was shown, and mended. The second is still so, with far fewer files. | [open files](bug-new-untrimmed-log-open-files.md) |
| A cold ZooKeeper read on a disk that hangs waits for ever | Shown, and mended. | [hung reads](bug-d12-hung-reads.md), [the ZooKeeper read](bug-new-zookeeper-read-hung.md) |
| The lease layer reads the store under a lock that the control thread takes | Right, by reading, and mended with no test. | [the frozen leaseholder](bug-b6-frozen-leaseholder.md) |
| A move that is stuck for an hour shuns healthy spares; a random run of `recover` hung once | The first was right, and is mended. Several ways for `recover` to hang were mended, and 200 random runs have not hung since. | [shunned spares](bug-new-stuck-move-shuns-spares.md), [a leaver](bug-d13-recover-waits-for-leaver.md) |
| A queued ZooKeeper `Connect` lands late; one storm of 4,000 sessions expired 2,455 | The first was shown, and mended. **That storm was not run again.** A late Connect renews its session, so it is not what expires one. | [the late Connect](bug-new-late-connect.md) |
| A node's memory rose in a soak; splits were not soaked | **Not settled.** | |
| `mayhem` once had a replica behind 40 s after the last fault | Seen again on a starved machine, where ZooKeeper multis saturate apply. **It is open.** | [catching up](bug-d2-catch-up-at-saturation.md) |
| 25 of the audit's scenarios have no least number of rounds | **Not settled.** | |
| The table frontend's cache of names, if `recover` gave an ID out again | An ID could be given out again, in one case, which was mended. The cache cannot name a wrong table: what it finds by the name must have the ID that was asked for. | [recover on an old map](bug-a7-recover-on-an-old-map.md) |

From the known limits: a flood's own connections that hold over 64 KB did wait, and that was [mended](bug-new-overdrawn-clients-busy-connections.md).
