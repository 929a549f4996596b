# The audit log is lines in each node's own log

**The problem.** No log named who had dropped a table, changed a grant or been denied.

A replicated log would be unwritable just when `recover` is given, and a flood of denials would become a flood of writes.
A change is logged before it begins, since its caller may hang up. Denials are bounded for each client, so that one noisy client hides no other.
The first test expected a line from `stratum recover --accept-loss` on a healthy cluster. There the command only asks, and changes nothing.

It was first built in ec261224. Rows are not audited: a line for each delete would cost the main job more than the delete.
