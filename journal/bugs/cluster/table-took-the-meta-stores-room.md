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
