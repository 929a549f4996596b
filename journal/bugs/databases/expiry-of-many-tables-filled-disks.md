# Rows that expired together in many tables filled the disks

Found by an independent tester (a model): `expiry_of_many_tables_fills_disks`, which is the test. With 200 tables the namespace took no write for 18 s.

## Cause
[The pace of expiry on full disks](expiry-filled-disks.md) was each table's own, so it grew with their number.

## Fix
From format 6 a table's pause begins where the last pause on its shard ends. So all share 128 KB of keys a second, and take turns in order.
While others pause, a turn is 2 KB of keys, so the first turns of thousands of tables are small too.

That passed on one shard, and still stalled for 34 s with `SHARDS=16`. So a shard that has a sixteenth of a table pauses sixteen times as long, and no longer if it has less.

One time until which all tables wait was weighed. Each would wake and write its timer four times a second, and the lowest ID would always win.

## Cost
Rows outlive their time for longer on full disks. An entry cannot know what else is on its replicas' disks, so tables that lie wholly on different shards of one disk still add up.
