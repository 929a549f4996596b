# The log that was kept for the archive filled the disks

Found by an independent tester (a model). While S3 was down, a client overwrote 2 MB of rows again and again. All tables were refused for minutes.

## Cause
A replica that is behind is waited for only while the disks have room. The backup was exempt, since no snapshot makes up for a hole in it, and so only time bounded its log.

## A fix that was undone
0c4f40a1 held the backup to the replicas' rule: its log is kept only while that is smaller than the room that is left. The script passed.
But `short_disks_do_not_cost_a_backup_its_part_of_the_log` then failed. That is there for [an earlier bug](../replica/d11-one-node-fills-the-shard.md#attacked): on short disks a *punctual* backup had only holes.
Holes in a healthy backup are worse than refused writes while the archive is down, so that was undone.

## Fix
The trimmer could not tell a backup that waits for its next round from one whose archive fails. Both run on the leader, so no message changes: the shipper notes when its next round must have ended, which is in two `--ship-every` and 10 s.
Past that time the backup is held to the replicas' rule.

To go by the shipper's errors would not do, since S3's client retries for three minutes before it gives one. Nor would the backup's delay, which also counts a first snapshot, while the log is shipped in time.

## Cost
On short disks an outage leaves a gap in the backup sooner. A new leader begins its count anew. Disks that fill before a round is overdue still refuse writes until then.

## Test
`archive_outage_refuses_writes`.
