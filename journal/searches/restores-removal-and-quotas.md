# A review of partial restores, node removal, quotas and the data path

The reviewer wrote none of the changes since a3b352b3. Each scene ran once or twice, on real processes, on a machine with two to ten times as many
runnable threads as cores. So it says little about times. No lost write, stale read or leak was found.

## Found, and mended
- **A repeated `import backup` succeeded, and restored nothing.** Restore a moment, lose the data again, and restore it while one session is open or one key is left:
  it said "imported before", and exited with 0. It now fails, and says what to do.
- **One etcd key of 5,000 bytes made `import backup kv` refuse a whole backup of a142a9c6.** The new limit of 4 KiB now holds only for what comes from etcd.
- **An etcd transaction no longer read its rows ahead**, and two tests had gone with that. a142a9c6 has it, and its keys of 32 KB stay stored, so an upgrade would have brought
  [a stall of 14 to 28 s](../bugs/databases/ranges-among-long-keys.md) back. The code and the tests are as they were again.
- **`table restore` took 610 MB beside a million rows**, where `restored_table.py` allows 500. Eight objects waited decoded, and freed memory was kept for a second.
  Each is now decoded when it is used, and memory is given back after 10 ms. One run then took 449 and 483 MB. The purging alone took 299 MB to 262, with 200,000 rows.
- **`long_writes_to_many_shards` had gone from an open bug to a limit, with no change to the product.** It is an open bug again.

## Tried, with nothing found
| what | how |
| --- | --- |
| `table restore`, of 30,005 rows with an index, a feed, a lock and rows of 900 KB | In mid-copy: a leader and the command's node killed; that node paused; two splits; a reboot of all; an emptied leader; a second restore; a drop and a new table of that name; SIGTERM. Each copy equalled the original by scan and by index, and kept its lock. Writers to all three databases lost nothing. |
| a closed table | Twelve commands that read, write, watch or change it were refused. |
| bare logs in a backup | Their leader was killed, paused, emptied and rolled back, beside a trim and a reboot of all. Seven moments were restored, each with every acknowledged entry at its position. |
| `import backup` in place | Seven laps of random writes, deleting all, and restoring both databases, with kills. Values and stats were equal after the sweep. Watchers from before were told that their revision is compacted. |
| an upgrade from a142a9c6 | Five nodes, one at a time, under writes, with a backup, seals, a split, and an old and a new node emptied. Replicas agreed after each step. A table's restore is refused meanwhile, so no old node meets a closed table. |
| `node remove` | All five seeds were replaced and removed under writes, with `db0` among the newcomers, and all rebooted. An address and an ID were used again. Removed nodes came back with their own, an old and an empty disk, and read the newest row. The one whose ID was taken exited. |
| `top`, metrics and the audit log | A client with `read cluster` saw no key that it may not read. Control characters in keys and names stayed text, and no key reached a log. |
| quotas of zero, on root and on the namespace | Sessions lived and began, nodes stayed healthy, and root could lift the quota. |
| MetaStore calls by relay, on 68 nodes | One relay was killed and one paused, the leader killed, and all rebooted. A table that was made or dropped through one group was at once seen so through another, and no write was lost. |

These were only read, for stale reads, divergence and lost wake-ups: warming a cache, abbreviated keys, reused rooms of rows, pinned indexes, the loops' timers, groups and count,
hedged barriers, reports of lag, renewals in parts, hand-overs for want of a CPU, MetaStore calls by relay, and the limits on forwarding.

## Left as it is
- Data that was set on `/zookeeper` itself does not come back by `import backup namespace`.
- The two scripts for long keys now use 4,095 bytes, so nothing on real processes has the 32 KB keys of an earlier release.
  **Both fail their 2 s on a crowded machine.** With one large transaction the bystander waited 2.1 and 1.4 s, and 3.2 s on a build without reading ahead. With many small ones it waited
  2.2 and 4.2 s, and 8.2 s without. The controls waited 1.3 and 1.8 s.

The other tests that were changed are as strict as they were.

## Not tried
S3; `instance restore`; `recover` during a restore; a whole restore cut short among its bare logs; a removed node that was only cut off; SIGHUP and the health port, which were read;
the console in a browser; the accuracy of quotas; a large cluster in mid-upgrade; and any heavy load.
