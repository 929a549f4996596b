# One wall clock that was a year ahead ended `backup wait` for a year

Found by the customer's list: `one_fast_calendar_ends_backup_wait`.

## How it showed
Sessions were opened at that node, and evicted. After the correction `backup wait` never returned.

## Cause
It waited for the node's logical time, which an evicted session's date raises for good.

## Fix
It goes by a shard's time, which no minority moves. The logical time still rises, and dates sessions.

## Test
`one_fast_calendar_ends_backup_wait`, in `testing/defects/mended`.
