# A restart during an outage brought a revoked right back, and opened `recover` to anyone

The first was a lead of the customer's list, and the second was on it as a known bug. The tests are `restarted_node_borrows_revoked_right` and `restarted_node_takes_recover_from_anyone`.

## How it showed
A node confirmed a removal, which failed and named only the home shard's nodes. It restarted, borrowed its grants from one of those, and served the client again.
And without TLS, a node that had not heard the MetaStore since its start took `init`, `resume`, `recover` and `restore` with no login.

## Cause
A node kept nothing of the grants across a restart. The saved map has them, but only on nodes that hold a shard, and a second late.

## Fix
The file `grants` in the data folder has the version of each client's register, and whether the users are enabled. A node writes it before it confirms a change. It borrows nothing older, and asks for the cluster's secret if there were users.

## Cost
A confirmation waits for one small sync, so a node whose disk hangs is named. If the write fails, the node warns and confirms. A wiped node has no note, and is as before.
