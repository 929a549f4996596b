# A late `instance restore` brought back a dropped instance

Found by an independent tester (a model). A proxy held a restore back. The operator restored again, and later dropped the instance. The first request then brought it back, with its old data.

## Cause
Of the commands on instances, only `drop` took a ticket.

## Fix
`create` and `restore` must bring a valid ticket too, which any drop since has voided. They do not spend it.

We first meant to give them tickets as others have. But a command whose ticket is voided half-way is given again, and neither can be: it would find its own instance.
And had they voided a drop that was under way, its repetition could have hit the new namesake.

## Left
A node that freezes between the check and its first change still makes the instance when it wakes. That deletes nothing. Another tester's `woken_restore_revives_dropped_instance` shows it.
[A note of each name's last drop](../../decisions/cluster/restoring-one-table.md#instances) has since mended that.

## Test
`late_restore_revives_dropped_instance`.
