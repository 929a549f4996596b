# `recover` waited for a seed that was drained

Found by an independent tester (a model).

## How it showed
`recover_awaits_drained_seed`, which is its test. The seed n1 is drained and switched off, and later every member loses its disk. `recover` did not end.

## Cause
[With no log](no-members-disk-left.md), the first seeds are presumed to be the members, and they and every node of the map must answer.

## Fix
A silent node that the saved map shows as draining is neither presumed nor awaited. A drain now makes the nodes save the map.
The map does not say whether such a node has left the MetaStore yet. So at most two are left out, and only beside five others: they are then no majority.

## A wrong guess
The first fix left out the seeds that the map lacks, and changed nothing. A drained node stays on the map.

## Cost
With three or more drained nodes off, empty ones must still be started at their addresses.
