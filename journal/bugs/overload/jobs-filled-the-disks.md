# Dropping a table, or waiting to build an index, filled the disks

Found by the customer's list: `drop_fills_disks` and `waiting_indexes_fill_disks`.

## How it showed
A table of long keys filled disks of 600 MB, and was dropped, as status advises. They ran to their last byte, and all three databases stopped.
And 16 index builds that waited for room took 87 MB of a reserve of 120, so that the namespace took no write for 44 s.

## Cause
A job's step names up to 512 KB of keys in the log, and a drop writes them again as tombstones. Jobs lie below the quota, and their only brake was 25 ms between steps.
A waiting build was offered a whole step each second, and took none of it.

## Fix
- Steps that name rows run freely until a quarter of the reserve is used, and then at 256 KB a second for all of a shard's jobs together.
  A disk that is in its reserve already flushes, trims and compacts, so each round gives the next more room.
- A job whose last step took no row is offered one row.

In `drop_fills_disks` the fewest free megabytes went from 0 to 113, in one run each. The waiting builds took 19 MB, and the longest wait of the namespace was 0.1 s.

## Options not taken
- *Charging steps as cleanup.* Cleanup may go deeper into the reserve than coordination, so a drop would stop the namespace. And one step would overdraw the credit that new sessions need.
- *Stopping altogether.* If something else has filled the disk, nothing may compact until the drop has ended. So the trickle bounds a rate, and relies on compaction for the total.
  With a store that takes an hour to compact, that is reasoned and not shown.

## Tests
The two scripts. `drop_fills_disks` passed once without the fix, with a disk at 0 MB, since the shard got over it in time. It now also fails if a disk fills.
