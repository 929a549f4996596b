# Three leads about backups and time in 0.8.0

Each was tried on real processes of 06c95cc3.

| lead | a bug? |
| --- | --- |
| Under 600 drops by 60 clients, "the map keeps changing". | [Yes](../bugs/backup/many-drops-stopped-points.md). Points were given up, and each drop that waited for one went on without. |
| `quota set` during a table's restore is overwritten. | Not during a table's: a quota that was set while one built its index was there afterwards, and that code writes no quota. [During a cluster's restore, yes](../bugs/backup/restore-overwrote-a-quota.md). |
| A write that is sent in an outage's first half second bears a time from before it. | No. It happens, and is within what is promised. |

For the last, two of three nodes were paused for 4 s, and a ZooKeeper node was created 0.05, 0.3, 0.45 and 0.8 s into the pause. The first and the third took effect, with a `ctime` 0.05 and 0.48 s
before they were sent. That is the time of their node's last poll, which [the guarantees](../../docs/guarantees.md) allow to be a second behind.
By reading, nothing that must be exact uses it: a TTL counts from a poll that began after its command was made, and a restore point goes by no clock. The puts with a TTL that were sent beside those creates were all refused.
