# A dropped instance came back without its last writes

From the customer's list: the archive lost the object with an instance's last point, and `instance restore` took an earlier one unasked.
The fix's author then found that with no fault at all it lacked 25 of 309 keys, if clients were writing during the drop.

## Cause
The drop saved a point while the instance still took writes, and nothing in the archive said which point was the last.

## Fix
[The shard is closed first](../../decisions/cluster/restoring-after-a-drop.md#instances), and the archive notes a point from after that. Without that note the command asks.

## Tests
`dropped_instance_lacks_last_writes` and `lost_batch_restores_older_table`.
