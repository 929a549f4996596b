# One multi under long ACLs disconnected all of a gateway's clients

Found by the customer's list: `zk_one_multi_disconnects_gateways_clients`.

## How it showed
A multi of 40 KB, with a recursive watch on it, had twenty idle sessions of another client hung up on.

## Cause
The gateway's mailbox at the replica counted all ancestors' ACLs anew for each notice, though they are shared and are sent once. It lapsed, which broke the stream. The history counted the node's own ACL for each notice too, so no replica could resume.

## Fix
The stream empties that mailbox whenever it is woken, and its bound is on the encoded batch, which has each ACL once. The history counts a shared ACL once.
We first meant to count an ACL once in each list of notices. A watch on each of 600 nodes would have defeated that.

## Cost
None that we measured.

## Tests
The script, `a_multi_under_long_acls_disconnects_nobody_but_its_watcher` and `an_acl_that_many_changes_share_counts_once`.
