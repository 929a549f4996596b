# A slow clock put a later snapshot into an old moment

From the customer's list. A snapshot for points is named by one node's wall clock. The reader of moments took that name to mean that none of its rows was later.

## Fix
Such a snapshot can be chosen only if it stands exactly where the dated log ends, since otherwise nothing dates its entries. One that stands there now counts only from the time at which
those entries were shipped. An earlier snapshot serves the moments before, or they are refused.

I first told such snapshots by the format of their rows. The script still failed: an idle shard keeps its old format until its next entry.

## Test
`slow_clock_snapshot_enters_old_moment`.
