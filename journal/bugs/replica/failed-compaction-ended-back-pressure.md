# One failed compaction ended back pressure until a restart

## How it showed
One write of a compaction found the disk full, and RocksDB recovered. When compaction later fell behind, the store's unmerged files grew far past 24.

## Cause
Writes stopped waiting if `rocksdb.background-errors` was above 0. That counts every failure since the database was opened.

## Fix
A write stops waiting only if the count rises during its own wait, or an error still stands. `WaitForCompact` with a timeout of 1 µs is the one call that returns the standing error.

## Option not taken
*Stop waiting if no compaction is running.* Stores share RocksDB's threads, so none runs while a store waits its turn, which is just when the bound is needed.

## Test
`writes_wait_for_compaction_again_once_a_failure_has_passed`.
