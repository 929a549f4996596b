# A grant passed from a dropped instance to its namesake

Found by the customer's list: `grant_outlives_dropped_instance`.

## How it showed
A tool kept giving a grant while the instance was dropped. Its client then read a new instance of that name.

## Cause
The drop revokes from one listing, and a grant that was checked before the instance closed may be saved after that.

## Fix
Whoever makes or restores an instance revokes every grant on its name, before it opens. A grant that is saved later still was asked for by a call that overlaps the making, and counts as one on the new instance.

## Options not taken
- *Closing first, or revoking twice.* A grant that was checked earlier still lands later.
- *A grant that names the shard.* To an old node, a client with such a grant has none at all.

## Cost
Such a grant is listed until the name is used again, and gives nothing.

## Tests
The script.
