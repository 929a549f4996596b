# A drain that could not fit waited for ever

Found by the customer's list.

## How it showed
The only spare had room for any one of a node's four shards, and not for all. The drain was accepted, and never returned.

## Cause
Each shard was checked against the same free room.

## Fix
The check places the shards in turn, as the controller would, beside those of other nodes that are leaving. Disks may also fill later, so the command checks again once nothing has moved for 15 s, and says what it lacks.

## Cost and test
Like the controller, it tries one order only, and so may refuse what a cleverer packing would fit. The script is `drain_that_cannot_fit_never_ends`. The later check has no test.
