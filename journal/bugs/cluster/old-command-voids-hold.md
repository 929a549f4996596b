# The last release's `upgrade hold` ended a hold

Found by an independent tester (a model), before it was released.

## How it showed
An upgrade from 0.8.0 was held. Someone repeated `upgrade hold` with the old program, at a node that was still old. It failed, and the format then rose with the last node.

## Cause
Both releases kept the hold in one register. 0.8.0 writes 7 there before it looks at the cluster's format, and a hold below that format is void.
Its author had seen this, and had judged it too rare for a second register. But it cannot be undone, and it takes only a repeated command on a machine that is not upgraded yet.

## Fix
Each format has its own register. It costs one more read of the MetaStore when the format may rise.

## Test
`old_command_voids_hold`.
