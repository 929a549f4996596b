# One shipment by clocks that were ahead cut later restores short

## How it showed
By reading, and then in the simulator. Most of a shard's clocks went an hour ahead. Its last writes were shipped then, and nothing was written until the clocks had been corrected, so the shard's own time stayed true.
A restore of any moment in the next hour ended one segment after that shipment, or after a later snapshot. It lacked acknowledged writes, and said nothing. e51ed8b has this too.

## Cause
A segment's name says that all that was committed before its time lies before its end. A restore went by the first in the log whose time was late enough, and so by the wrong one.

## Fix
It goes by the one whose time is the first that is late enough, so that a hole before that is refused. And it reads every segment of the run that has an earlier time. To read more is safe, since the entries' own times end the replay.

## Tests
`a_shipment_by_clocks_that_were_ahead_cuts_no_later_restore_short` and `a_shipment_by_clocks_that_were_ahead_does_not_hide_a_later_hole` fail without the fix.

## Cost
None. Only the reader changed, so it holds for the backups of older builds, and not when one of them restores.

Until the wrong time has passed, `backup list` may still offer that shard's moments in a hole, which a restore then refuses. And a moment after its last true shipment is given as of that shipment, if the map and the other shards have it.
That is within [the error of its clock](../docs/backup.md#what-is-consistent).
