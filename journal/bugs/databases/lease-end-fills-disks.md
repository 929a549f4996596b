# The end of a lease of long keys filled disks that were at their budget

Found by an independent tester (a model): `lease_end_fills_disks`.

## How it showed
65,000 keys of 1 KB had filled three disks of 500 MB. Their lease ended, and the free room went from 270 MB to none. Puts were still refused two minutes after a compaction.

## Cause
Recording one key's deletion writes the key four times: as a change, a past version and two tombstones. No quota holds those steps back.
In one run the store's files were listed each second. The deletion took them from 194 to 274 MB. RocksDB then merged all of them at once, which needs as much again, and ran out at 475 MB.

A `DeleteRange`, or many small deletes, write nearly as much, and a compaction's sweep writes each key once more.

## Fix
From format 6, each put sets aside what its deletion and its sweep will write: four times its key, or five with a lease. The sum is `Totals::cleanup_bytes`.
A node's budget asks each database for that, by `Database::cleanup_bytes`, and counts it as unflushed. So a deletion only turns room that was set aside into files.

Pacing the steps, as a drop's are, was not built. The history still gains two copies of each key for the one or two that it loses, and watchers of those keys would wait for minutes.

## Cost
The script's disks take 26,000 such keys, where they took 68,000. Values set nothing aside. A version's row is a byte or two longer.
Keys from before format 6 count only once they are put again, since to add them up takes a scan of the whole store.

## Test
The script. With 19faeba8 all three disks went down to 0 MB. Now puts are taken again within seconds of the compaction.
