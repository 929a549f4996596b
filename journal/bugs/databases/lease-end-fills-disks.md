# The end of a lease of long keys fills disks that are at their budget

Found by an independent tester (a model): `lease_end_fills_disks`, which could pass by chance.

## How it showed
65,000 keys of 1 KB had filled three disks of 500 MB. Their lease ended, and the free room went from 270 MB to none. Puts were still refused two minutes after a compaction.

## Cause
Recording one key's deletion writes the key four times: as a change, a past version and two tombstones. No quota holds those steps back.
In one run the store's files were listed each second. The deletion took them from 194 to 274 MB. RocksDB then merged all of them at once, which needs as much again, and ran out at 475 MB.

## Fix
On full disks a lease's steps are `Job::Paced`, and so wait for the stores' compactions as a drop's do. etcd's sweep is not paced, so it is not held up by the deletion that it is to make room for.
From format 8 a lease's steps on full disks take 64 KB of keys, and its first, which nothing paces, 512 B.

We had turned pacing down, since the history gains two copies of each key for the two that it loses. That was the wrong test: no net growth is enough, if merges run between the steps.
And a compaction frees the puts' changes at once, which is a third of the store.

| 68,000 keys, no compaction, 60 s, one run each | the fewest free MB on each disk | a put is taken after |
| --- | --- | --- |
| before, one lease | 0, 0, 0 | not in 60 s |
| before, 100 leases | 0, 17, 5 | 0.2 s |
| first try, one lease | 47, 47, 47 | 2.3 s |
| first try, 100 leases | 0, 0, 7 | not in 60 s |
| second try, one lease | 44, 44, 45 | 1.8 s |
| second try, 100 leases | 47, 48, 47 | 2.0 s |

The first try held a job back only once it had shown itself heavy, and took 64 KB in the first step too. So each lease had two free steps.
In the second, every job waited until it had put few rows in a step. A tester found that this also paced the end of a ZooKeeper session, whose deletions rewrite their siblings: 8,000 nodes of 2 KB
held their lock and their parent's readers for over 15 s, and not 0.3 (`zk_session_end_on_full_disks_holds_reads`). So the driver no longer guesses, and the database says. With it, one lease left 48 MB free, and 100 left 50.

The second try's first step took 8 KB. The tester ended 8,000 leases of seven keys at once, each within that step, and filled every disk (`many_lease_ends_fill_disks`). With 512 B they keep 110 MB.

## What is left
On full disks two steps are taken a second, whatever their size, and watchers of those keys wait for the last. So 1,900 leases of 30 keys take a quarter of an hour, by arithmetic.
A compaction did not bring puts back within 150 s of that (`compaction_of_long_keys_frees_no_room`), though no disk filled. The sweep stops at the first deletion that is not yet recorded, which is the likely cause.
A first step takes one key in any case, so tens of thousands of leases with one long key each are still not paced.

## A fix that was taken back
Each put did set that aside: four or five times its key, added up in kv's totals. A node's budget counted the sum as unflushed. The script then passed, and its disks took 26,000 keys where they had taken 68,000.

An independent tester broke it with `restored_kv_overdraws_empty_disks`. The sum arrives all at once with a store that is restored or moved, and no check of room knew of it. It also went by the keys' length, though they may compress to nothing.
So two restores of 25 MB of keys stopped all locks, on disks that were three quarters empty. That takes less than the old bug does.

To refuse only kv's own puts would let tables stop etcd's locks, by using up the room first.
