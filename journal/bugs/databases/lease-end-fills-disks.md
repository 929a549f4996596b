# The end of a lease of long keys fills disks that are at their budget (open)

Found by an independent tester (a model): `lease_end_fills_disks`, which is expected to fail, and can pass by chance.

## How it showed
65,000 keys of 1 KB had filled three disks of 500 MB. Their lease ended, and the free room went from 270 MB to none. Puts were still refused two minutes after a compaction.

## Cause
Recording one key's deletion writes the key four times: as a change, a past version and two tombstones. No quota holds those steps back.
In one run the store's files were listed each second. The deletion took them from 194 to 274 MB. RocksDB then merged all of them at once, which needs as much again, and ran out at 475 MB.

## Why it is open
Pacing the steps, as a drop's are, lets merges run between them. But the history still gains two copies of each key for the two that it loses, and watchers of those keys would wait for minutes.
The sound rule is to set aside at each put what its deletion will take, which changes the disk budget of all three databases.

## A fix that was taken back
Each put did set that aside: four or five times its key, added up in kv's totals. A node's budget counted the sum as unflushed. The script then passed, and its disks took 26,000 keys where they had taken 68,000.

An independent tester broke it with `restored_kv_overdraws_empty_disks`. The sum arrives all at once with a store that is restored or moved, and no check of room knew of it. It also went by the keys' length, though they may compress to nothing.
So two restores of 25 MB of keys stopped all locks, on disks that were three quarters empty. That takes less than the old bug does.

To refuse only kv's own puts would let tables stop etcd's locks, by using up the room first. Another try must count the sum in a shard's size for every check of room, and scale it by how well the store compresses.
