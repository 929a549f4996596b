# One client's longest writes, on many shards, ended a node

## How it showed
In the attack on [the allowances for long writes](bug-e2-long-writes-and-multis.md). Three nodes shared eight cores that were set aside. One client sent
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

## Attacked
**Broken, and mended: [the flood won nearly every turn](bug-new-costly-turns-starved-others.md).** Single writes to the flood's own shards still took up to 3 s, as that entry says.
