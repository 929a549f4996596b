# Rows that expired together filled the disks

Found by an independent tester (a model): `expiry_fills_disks`.

## How it showed
A table with a feed had filled its disks with keys of 2 KB. When they expired, all three databases stopped.

## Cause
An expiry writes its key as two tombstones and to the feed, and frees nothing until a compaction. It comes from a timer, so no quota held it back.

## Fix
From format 5, on full disks, a table's rows expire at 128 KB of keys a second. The stores compact meanwhile, and expiry is quick again as soon as there is room.

## Options not taken
- *Pace the ticks,* which needs no format. They also carry the other databases' timers.
- *Stop expiry,* as deletes on such a table are stopped. The disks would stay full for good.

## Cost
Rows outlive their time on full disks. The pace was for each table, until [they came to share one](expiry-of-many-tables-filled-disks.md).

## Tests
The script.
