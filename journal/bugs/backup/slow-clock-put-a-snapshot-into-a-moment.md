# A slow clock put a later snapshot into an old moment

From the customer's list. A snapshot for points is named by one node's wall clock. The reader of moments took that name to mean that none of its rows was later.

## Fix
Such a snapshot can be chosen only if it stands exactly where the last dated round ended, since otherwise nothing dates its log. For those few the reader now looks at the
format of the first part, and leaves out one of format 8 or later. An earlier snapshot then serves, or the moment is refused.

Names alone do not tell. An earlier dated round shows that the snapshot is too late only if it fell between the moment and the shard's last write.

## Test
`slow_clock_snapshot_enters_old_moment`.
