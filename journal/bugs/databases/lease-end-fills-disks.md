# The end of a lease of long keys fills disks that are at their budget (open)

Found by an independent tester (a model): `lease_end_fills_disks`, which is expected to fail, and can pass by chance.

## How it showed
65,000 keys of 1 KB had filled three disks of 500 MB. Their lease ended, and the free room went from 270 MB to none. Puts were still refused two minutes after a compaction.

## Cause
Recording one key's deletion writes the key four times: as a change, a past version and two tombstones. No quota holds those steps back.
In one run the store's files were listed each second. The deletion took them from 194 to 274 MB. RocksDB then merged all of them at once, which needs as much again, and ran out at 475 MB.

## Why it is open
No fix was built. Pacing the steps, as a drop's are, lets merges run between them. But the history still gains two copies of each key for the two that it loses, and watchers of those keys would wait for minutes.
The sound rule is to set aside at each put what its deletion will take, which changes the disk budget of all three databases.
