# The log that was kept for the archive filled the disks

Found by an independent tester (a model). While S3 was down, a client overwrote 2 MB of rows again and again. All tables were refused for minutes.

## Cause
A replica that is behind is waited for only while the disks have room. The backup was exempt, since no snapshot makes up for a hole in it, and so only time bounded its log.

## Fix
The same rule holds for the backup: the log is kept while it is smaller than the room that is left. On full disks the backup may still have a quarter of what deletions may use, where a replica has a sixteenth.

## Cost
On disks that are short, an outage of the archive leaves a hole sooner. So does a `--ship-every` whose log is larger than their room.

## Test
`archive_outage_refuses_writes`.
