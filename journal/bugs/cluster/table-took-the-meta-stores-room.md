# A table filled a minority of its own disks, which were most of the MetaStore's

Found by the customer's list. The namespace gave no lock for 54 s while a table went on taking writes.

## Cause
A shard refuses data by the disks of its own quorum. Nothing asked who else needs the rest.

## Fix
While a node's reserve is in use, it asks the other members of the MetaStore, and of each instance that it has, for their room. If such a group has no majority with room, the node
says so to every shard that asks for its headroom, and those refuse tables' data. A node with room asks nothing. This begins with format 9.

The other design was for the node to drop out of the table's shard, which would keep that table writable. It needs a log server that refuses one log's records,
a replica that stops and later takes a snapshot, and a way back when its quorum needs it. It would also give up copies to keep writes. A refusal loses nothing, so we chose that.

## Cost
A table is refused although a majority of its own disks has room, until an operator drains that node or grows its disk. The first two disks of five may still fill to their end.

## Test
`minority_writes_fill_another_majority`.

## The fix's own bug
An independent tester (a model) filled one disk of five, and cut that node from two others. The four healthy nodes then refused all rows. The full node had judged the MetaStore by the three members that it reached, and had told the others to stop.
Our first answer, fa84e9bf, counted only members that say that they are full. A second tester then killed one member and let a table fill two more, which stopped the MetaStore.
Now members out of reach count against a group once two are full, so no one node can stop a shard. Two dead members and one full one are still not guarded against.
`full_and_half_cut_node_stops_healthy_shard` and `table_fills_majority_beside_dead_member` show the two.
