# Two scenes that raced

Both failed once, on a machine with a load of 300.

**`a_damaged_or_incomplete_backup_is_refused_before_anything_is_written`** deletes the newest batch of points, and demands that the restore is refused. It was not.
The folder showed why. The node was killed after it had written a fifth batch, and before `points-head` named it. Without that batch the archive is just what a kill an instant sooner leaves,
and the restore rightly took the fourth point, which `backup wait` had printed. The test now first removes what was written after the head. Every assertion is the same.

**The Go client's denied large write**, and `denied_large_write_is_unknown` likewise, demanded a plain denial at the first call. But a client gives up an attempt at a node that is quiet for 200 ms,
and the write is then rightly in doubt, though the next attempt is denied. That cause is inferred from the message. Each now makes the call again while its outcome is unknown, up to ten times.
A build without the fix says "unknown" every time.
