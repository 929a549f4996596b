# A disk that was short of room dropped the last copies of trimmed entries

Found by the customer's list (K5). It was shown in simulation.

## How it showed
A server was cut off while its log was trimmed, and the other four then lost their disks. Its own was nearly full when it heard of the trim.
It dropped the records, and lost its unflushed rows at its next restart.

## Cause
Such a disk [deferred no trim](former-replica-dropped-the-last-entries.md), since its log may be down for want of that very room.

## Fix
That exception now holds only while room could help. It does not if most of the log's servers are down or have lost their disks, or during a recovery.

## Cost
Such a disk asks the log's servers before each trim, and waits half a second at most. While the log is lost, other shards do not get the room of its last trim.

## Test
`recover_plays_what_a_full_disk_kept_of_a_trimmed_log`.
