# One client's longest writes, on many shards, ended a node

## How it showed
In the attack on [the allowances for long writes](../databases/e2-long-writes-and-multis.md). Three nodes shared eight cores that were set aside. One client sent
writes of 10,000 rows, with a partition key of 250 bytes, to a table with 16 indexes. With 16 shards a node took over 3 GB within seconds. With four, a
bystander waited 6.7 s. With a key of one byte and 16 shards it waited 5.6 s. Before the allowances such writes were rejected.

## Cause
A shard takes one costly entry at a time, but all of a node's shards did so at once, and each might now do eleven times as much. The allowances also paid
for bytes, so one write of 4 MB could change over 50.

## Fix
- A node sends no large costly entry while it sends or applies another, for any shard, or rests after one. Nodes rest for different times, so that
  the later ones find the first one's entry. Costly commands of under 16 KB do not wait for other shards.
- The allowances buy no bytes: a command may write 32 MB at most, as before them.

With the first alone, the three floods above held a bystander up for 1.0, 2.0 and 0.9 s in ten seconds. But in 40 s a node still reached 3.4 GB, hence the second.
With both, and a key of 110 bytes, which is about the longest that still fits, 40 s on 16 shards took 2.7 GB and held it up for 1.6 s.

## Tests
`a_nodes_shards_take_turns_at_large_costly_entries_and_rest_between_them` and `a_write_of_many_rows_may_change_no_more_bytes_than_one_of_few`.
Each failed without its fix.

## Cost
A node takes such writes one at a time, so more of a flood ends as overloaded or in doubt. Writes of 1,100 rows to 16 shards went as fast as before.
A write whose index entries come to 32 MB is rejected again, which is in the known issues. No message or stored format changes.

## Still open
On four shards a bystander waited 2.3 s, probably when two nodes sent at the same moment. `long_writes_to_many_shards` shows it.
Only agreement between the nodes would prevent that, or lower allowances, which would reject 10,000 small rows again. Neither was tried.

## Traced
The script was run with every apply batch and every costly entry timed, on four cores of a machine whose load average was about 80.
**A small write waits while its own shard applies and stores a long entry.** Alone on its node, one took 0.6 to 1.3 s there. These make it longer:
- **Storing such an entry takes as long as applying it, and the pace counts only the applying.** So most of a rest passes while the entry is still being stored, and the node
  counts as free meanwhile. One shard began its next long entry 0.1 s after it had stored the last.
- **A node has two or three long entries under way at once**, for that reason and because two nodes send within the same moment. Each then took 3 s, and at worst 4.9 s.
- **The next batch can wait for room in the write buffer**, which such entries fill. That took 0.7 to 4.7 s, in four runs of ten.
- **Sequencers were sealed out as silent**, up to six times in a run, on those starved cores. The first run had no such seal, and failed too. What they add was not measured.

Two changes were tried, and neither is in the code. The three took turns:

| | the bystander's longest wait, in s | an entry's mean time, in s | the flood's writes that were acknowledged |
| --- | --- | --- | --- |
| as it is | 2.9, 4.8, 3.4 | 1.4, 1.5, 1.5 | 8, 11, 12 |
| the node stays busy until the entry is stored, and the rest counts that time and begins then | 2.7, 2.5, 1.1 | 1.0, 1.0, 0.8 | 8, 7, 12 |
| also, it is busy until the last of several entries ends, and its waiting sender rests after another node's | 1.2, 3.0, 1.4 | 0.8, 0.9, 0.8 | 9, 11, 10 |

They help, and do not mend it: the script still failed in three runs of six, since entries still overlapped. They would also turn any slow write to
the store into a rest of up to 1.5 s, during which other costly commands run out of time, and that was not tested. Whoever goes on should begin with
the first change. To end the wait, the nodes must agree on turns across shards, or a long write must be stored in steps.

Later [a writer was paced by the drain](small-rows-outran-the-drain.md). That made no clear difference here: on four cores the script failed in five runs of six, with it and without.

## Attacked
**Broken, and mended: [the flood won nearly every turn](costly-turns-starved-others.md).** Single writes to the flood's own shards still took up to 3 s, as that entry says.

## Storing now counts
A node now stays busy until the last of its long entries is stored, and a rest counts that time and begins then.
`the_rest_after_a_long_entry_counts_the_time_to_store_it_and_begins_then` failed before. Writes that cannot be sent in time are also [refused unsent](../../decisions/speed/one-fair-queue.md).
In one run each, on eight busy cores, the bystander waited 1.8 s before and 1.7 s after, a node took 2.5 and 1.3 GB, and 49 and 4 of the flood's writes ended in doubt.
So the wait is no shorter, and the bug stays open.
