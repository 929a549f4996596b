# `recover` switched the backup off

Found by an independent tester (a model): `recover_forgets_backup`, which is its test.

## How it showed
The two members that survived had missed `backup start`, and every node had restarted. After `recover`, backups were off, and status said nothing.

## Cause
A recovery takes what running nodes have heard or saved. They heard the plan, but saved only the map and the grants.

## Fix
Nodes save every register under `backup/` with the map. That includes the mark of a finished restore, which could be lost in the same way.

## Cost
One more write of `data/map` when the plan changes.
