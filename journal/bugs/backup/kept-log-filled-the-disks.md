# The log that was kept for the archive filled the disks

Found by an independent tester (a model). While S3 was down, a client overwrote 2 MB of rows again and again. All tables were refused for minutes.

## Cause
A replica that is behind is waited for only while the disks have room. The backup was exempt, since no snapshot makes up for a hole in it, and so only time bounded its log.

## A fix that was undone
0c4f40a1 held the backup to the replicas' rule: its log is kept only while that is smaller than the room that is left. The script passed.
But `short_disks_do_not_cost_a_backup_its_part_of_the_log` then failed. That is there for [an earlier bug](../replica/d11-one-node-fills-the-shard.md#attacked): on short disks a *punctual* backup had only holes.
Holes in a healthy backup are worse than refused writes while the archive is down, so the bug is open again.

## What is left
The trimmer cannot tell a backup that is waiting for its next round from one whose archive fails. Only the second should give way, so the shipper must say which it is.

## Test
`archive_outage_refuses_writes` is expected to fail.
