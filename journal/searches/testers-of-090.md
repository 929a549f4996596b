# What independent testers found in 0.8.0, and in its fixes

Six testers, who are models, tried the unchanged programs. Three had 0.8.0, and three had the first fixes for 0.9.0 (02f09415) and read those changes.
Each find repeated, and passed without its trigger. The open ones are in [the known issues](../../docs/known-issues.md), with their scripts.

| part | found | still open |
| --- | --- | --- |
| 0.8.0: [a record of calls under overlapping faults](../runs/overlapping-faults-at-06c95cc3.md) | 1 | none |
| 0.8.0: clients, and databases and layers of one's own | 7 | none, but a layer must call `review` |
| 0.8.0: S3, large stores, imports and many shards | 8 | `import_hangs_on_full_tmpdir` |
| the fixes of backups, recoveries and upgrades | 5 | none |
| the fixes of clients, rights and audits | 8 | none |
| the gateways' stream, catching up and zones | 3 | `zk_one_watcher_stalls_gateways_calls`, `two_floods_expire_gateways_leases`, `far_gateway_drops_short_sessions_at_a_move` |

## What held
- 405 tables and 155 instances were restored after drops under load, through 49 faults, 21 splits and two upgrades. Of 1,448 restores from archives with one object lost or cut, none was short in silence.
- 2,768 transactions were retried at once in shuffled order, under kills, pauses and splits. Each applied once. None of 299 writes with a stale fence was acknowledged.
- Gateways had about 100 faults and 110,000 checked calls, with no wrong answer, and no session expired between new builds. In 39 outages of zones in turn, no zone got a majority.

## What no tester has tried
The gate that a stopping node closes, the fixes for databases of one's own, the fixes of the testers' own finds, and TLS at the new stream.

## Leads
- `verify` seems not to read the log's files. The audit line of `instance restore` seems to lack the instance. A revocation of a grant that is not held is logged as `done`.
- Old sessions may expire at their claim's shard after an upgrade. After a restore, each of five Python clients' first write ended as unknown.
- A catch-up at 50 Mbit/s moves 3.5 times its backlog, and with a second returning node paused, one was not healthy after 100 s.
- A round trip of 300 ms, a flood and a hung replica ended leases of 2 and 3 s, once. A gateway's run at 1 Gbit/s did not return to health after three faults, once.
- Nodes wrote into a vacated archive folder in 3 of 22 outages. `table restore` can say that no point has a table, 3 s before one has. An `instance restore` after a drop once found its port in use.
- A node with 16 shards passed 3 GB around the start of a backup, once, on 0.8.0.
- A restore of a custom database's backup by the plain program says why it cannot, and keeps retrying.

## The changes for speed, and the second group of fixes
Five more testers, who are models, read these changes and tried them at b0b8f245, bdce6c25 and 24aa2268. They found eleven bugs.

| part | found | still open |
| --- | --- | --- |
| apply, catching up, rounds and loops | 0 | |
| the namespace's speed, distance and leases | 3 | Two showed that [a fix](../bugs/replica/frequent-outages-kept-the-dead-alive.md) was incomplete, and one that it ended live sessions. It is undone, so the old bug is open. |
| restores, rights, disks and health | 3 | none |
| the fixes of those, and imports | 4 | a part of one: a cancelled drain, after a peer's restart |
| the fixes of those in turn, for five minutes | 1 | `copied_bookmark_fences_finished_import`, which the fix of imports brought |

- The witness recorded 1.6 million calls in their runs, also beside nodes of 0.8.0, and no promise broke.
- 21,196 writes of about 240 rows each, and 43,647 scans, matched an exact model through kills, wipes and splits. 56,400 odd puts got the same answers as from 0.8.0.
- Over two million pipelined ZooKeeper calls kept their order and their watches. Live sessions expired in three of eleven such runs, which the tester put down to its own starved client.

No tester has tried the last rule for guarding a reserve. These leads are left:

- An outage of the archive, with kills and pauses, left a gap of 84 s in the restore points.
- A lagging replica's snapshot fetched tiny increments for 15 s on an idle log, after a trim had passed it.
- One flood fell from 56,000 calls a second to 2,300 on badly crowded cores. It was not compared with the earlier build.
- A gateway that gives up a flood may drop light lasting watchers, if the flood is of one-time watches.
- A table that is unfinished in an archive's newest map escapes the search for later notices. A session's mark may outlast a `recover` that undoes `finalize`.
- The Python client forgets the other clusters that it has seen when it follows a restore.
- `held_upgrade` crashed in three of four runs on crowded cores, also before these changes, when ZooKeeper hung up in a large multi.
