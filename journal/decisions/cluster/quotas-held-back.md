Replaced by [quotas](quotas.md). They have landed, and all that is open below is mended.

# Quotas and `stratum top` were held back once

*2027-01-10.* Commit 5ad4dd0c has them, with the console's Top page and metrics by table. It is in the history, and none of its changes is in the tree.
`git diff 1ef5fd80 5ad4dd0c` is the whole feature, with its guide and its own journal entries. Only the audit log has landed.

## Why
A first try under faults found four bugs in half an hour, and two broke promises that hold without quotas.

| what happened | in 5ad4dd0c |
| --- | --- |
| A retry of a write that had taken effect was denied once its table was full. | mended; only its script was run |
| A put in a nested etcd transaction was metered as a read. | mended; only its script was run |
| A restarted node let writes into a full table, up to 908% of its quota. | open, with a script |
| An empty namespace stayed over its quota, since the ring of deletions counts as space. | open, with a script |

With a quota on a flood of large rows, a neighbour's p99 was still 1.5 to 2.5 times its own, since the client sends a refused call about ten times.
The console named the flood's client, table and key within 3 s.

## What is left
Mend those three. Run `make golden` for `Header::Recall`, and all tests again: the last merge was never built. `a_huge_batch_gets_each_reply_once…` timed out on saturated cores, and the cause is unproven.
