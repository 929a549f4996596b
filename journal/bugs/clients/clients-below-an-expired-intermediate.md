# Three clients trusted a node below an expired intermediate

**Found by** the customer's list.

## How it showed
`ca.pem` had a root and two intermediates, and the upper one expired. Commands refused the node. The Go, Python and Java clients went on writing to it.

## Cause
Each takes every certificate in `ca.pem` for an anchor, so its path ended at the lower one. The same bug had been mended only in nodes and commands.

## Fix
All have the nodes' rule now: an authority ends with the path above it, in that file, that lasts longest. To take only roots for anchors would have been shorter, but a file with only an intermediate works today.

## Test
`clients_trust_expired_upper_intermediate`.
