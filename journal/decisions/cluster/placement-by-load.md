# Placement by load

*2027-01-08.* A stress test of a142a9c6 found that 45 of 50 nodes had no work after growth, that 2,000 of 2,000 small tables were on one shard,
that a shard stopped splitting at ten times its limit, and that a split took three times the shard's disk. The runs below had 14 shared cores
and data in memory, and each was made once. Options without numbers were reasoned about, and not built.

## A shard that stopped splitting
The rule against splitting a hot key compared the two halves as they are now. A parent that got a new table outgrew its child, and looked like a
hot key for good. The map now keeps the size and load at which each split was planned. A split was lopsided if the *other* half has under an
eighth of that, and then the shard need only grow by half. So futile splits grow with the logarithm of the size, and none is the last.
The controller's memory would have done, but each new controller would then make one more empty shard, and shards never merge.

With a limit of 32 MiB and a second table of 330 MB: no split before, and 12 shards after 40 s now, still splitting.

## Tables on children
A child owned only the ranges that it was born with, because its store also has the parent's other rows until the sweep ends.

| option | against it |
| --- | --- |
| Make new empty shards for new tables | Twice the shards, and the children stay half used. |
| The fork names the last dataset ID, and the child owns all later ones | A table that is made between the plan and the fork has rows in the copy. They would never be swept, nor dropped. |
| The child owns all other datasets once its sweep ends | A recovery can take it back into the sweep, which would then refuse and delete a live table's keys. |
| **An entry admits the dataset, just before it is made** | Chosen. Its ID is drawn after the fork, so the copy has no row of it or of any later one. |

Recovery works out what a child was given from the ranges that it has now. With a table made on the child, the parent would have "given away"
ranges that it never had, and swept its own rows above them. So a dataset's record lists the children that it was made on. A recovery or a restore admits
whatever the map has on the shard, since that entry may be among the lost. The 2,000 tables are now 333 or 334 on each of six shards.

## Growth
A cluster that is founded on 50 nodes gets ten shards, so one that grows to 50 should too. While there is less than one shard for five nodes, the
heaviest splits if it has 64 MiB or 3,000 reads a second. Five to nine nodes never do. Splitting whatever has 1.5 times a fair share was the other
option: it stops at eight shards, which is 40 nodes. Balancing lost its limit of one move for fifty nodes, and keeps two for each node. Repairs
are counted apart, so that they never wait for it.

My first version let bystanders make way for halves that could not move yet. In a simulated recovery one shard moved three times in three seconds, onto just
the five disks that the test then lost. Nodes are now not judged until the halves have been measured. That did not end the test's failure, whose cause
was older: `recover` waited for records from a server that had freed them after a move which no map knew of. It now asks the server whether that is so.
That mended a case and not the kind: with other timing the same scene failed on a server that had *trimmed* them. The question now covers any record that was dropped on purpose.

With 650 MB and 20,000 operations a second, 15 of 50 nodes had work after a minute, with no stall over 36 ms. The first split's sweep and
compaction alone took 24 s, and ten shards need four splits in a row. With 130 MB and 40,000 a second, all 50 had one replica each after 38 s,
with no stall over 89 ms. Both runs are from before the rule above, which makes splits on the same nodes wait 3 s for each other.

## Leaders and reads
Leaders have the rule that replicas have, by load alone. Both now also need a difference of an eighth, since half of an idle shard's weight is less than
the noise in a busy neighbour's. At 400 nodes, with loads that wobble by a tenth, the planner makes no further move or handover.

Reads spread when the leader uses 75% of its cores and most followers use under 60%. If all are full, spreading only
[adds work](../speed/reads-stay-at-the-sequencer.md). Going back by CPU would flap, since spreading lowers it. So the leader remembers the rate that was too much.
Neither threshold was measured.

## The disk of a split
Both halves compacted in mid-sweep, set off by their own deletions. Each then had a private copy of nearly everything, while the shared files were still there.
A store of up to 8 GiB now lets 18 files gather during a sweep, where it let 6. For 720 MB under 5,000 operations a second, the peak fell from 3.04 times
to 2.08, and the shard no longer ran out of room. Letting the halves take turns would not help: the second still copies while the first has its copy.

## Growing in a minute
At a3b352b3, 650 MB under 20,000 operations a second reached 10 of 50 nodes in a minute. Each level of splits waits for a sweep and a compaction. One run each:

| change | nodes with work | reads' p99 over the run |
| --- | --- | --- |
| none, on 14 shared cores | 10 | 12.5 ms |
| A sweep rests by the time that its step took to apply, and not to commit (53b550d3). The parent's took 3 s, and the child's 6. | 10 | 11.7 ms |
| The compaction runs at 100 MB/s, as a snapshot does, and not at 40 (9c37e626). The 12 GB that all nodes shared ran out. | 45 | 181 ms |
| A split for idle nodes waits until no shard on its nodes is sweeping (ed436a29). The room lasted. | 40 | 175 ms |
| The same on an idle machine of 32 cores (27e9f207) | 50 after 57 s, one shard each | 36 ms |

We expected the sweep to be the whole cause, and alone it gained nothing. The tail is the price of thirty nodes that sweep, compact and copy at once on one machine.
What the faster compaction costs a node with a disk of its own was not measured.

**The disk of a split is not yet down to twice.** The same 720 MB peaked at 2.50 times at a3b352b3, and at 2.49 with these changes, for a second or two.
That is one half's size too much. We infer that one half's compaction takes two passes, while the other still holds the shared files.
