# A reclaim on a disk too full to compact kept the replica from starting over

## How it showed
We upgraded clusters that e51ed8b had left stuck by [C7](bug-c7-fences-fill-disks.md). In some runs a replica ran out of space, and then
said for as long as we watched that it "cannot open the store yet", since its own process held the lock.

## Cause
A stack trace showed the old store's reclaim waiting inside RocksDB for the number of unmerged files to fall below RocksDB's
limit for writes. The compactions that would bring that about kept failing for want of space. So the old store was never closed.

## Fix
Those limits are set out of reach. Our writes are whole files, and wait for compaction by themselves.

## Tests
None in the project: it takes a real disk that is full to within a few megabytes, and a race. With this and C7's slower sweep, which
makes the race rarer too, it did not come again. That is weak evidence for this change by itself.

## Cost
RocksDB adds compaction threads at 12 unmerged files, where it did at 9.
