# A dropped table came back without its last writes

From the customer's list. The MetaStore's leader died, and a table was dropped just then. `table restore` succeeded, and lacked a row that was acknowledged 2 s before.
The same followed from an archive that was slow or away at the drop, and from the loss of one object in `points/`.

## Cause
The restore took the last point that had the table, and trusted that the drop had taken one. The drop asked once, and went on whatever the answer.
Even with no fault, the table took writes between that point and its drop: 32 of 378 in the new script.

## Fix
[The shards are replayed up to the drop](../../decisions/cluster/restoring-after-a-drop.md), or the command asks.

## Tests
`dropped_table_lacks_last_writes`, all four of whose scenes fail on 0.8.0. `drop_after_failover_has_no_point` and `lost_batch_restores_older_table`.
