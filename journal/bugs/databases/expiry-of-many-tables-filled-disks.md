# Rows that expired together in many tables filled the disks

Found by an independent tester (a model): `expiry_of_many_tables_fills_disks`. With 200 tables the namespace took no write for 18 s.

## Cause
[The pace of expiry on full disks](expiry-filled-disks.md) was each table's own, so it grew with their number.

## Fix
From format 6 a table's pause begins where the last pause on its shard ends. So all share 128 KB of keys a second, and take turns in order.
While others pause, a turn is 2 KB of keys, so the first turns of thousands of tables are small too.

That passed on one shard, and still stalled for 34 s with `SHARDS=16`. No entry can know what else is on its replicas' disks. So an expiry also tells the time layer how much it has added.
While over a quarter of the reserve is in use, each replica rests before its next tick, as jobs do, but sixteen times as long. The longest wait was then 0.4 s on 4 shards, and 1.7 and 2.5 s on 16.

## What failed
A pause that grew as the shard's share of the table's hashes shrank did nothing, since a shard that has never split owns all hashes.

One time until which all tables wait was weighed. Each would wake and write its timer four times a second, and the lowest ID would always win.

## Cost
Rows outlive their time for longer on full disks. While the reserve is low, a shard's other timers wait too, for up to ten seconds.

## Tests
The script, and `rows_expire_at_a_trickle_while_the_disks_have_no_reserve`.
