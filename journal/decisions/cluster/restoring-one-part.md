# Restoring one table, one instance, and bare logs

A dropped table could be had back only by restoring a whole second cluster and copying by hand, which lost its versions, locks and times to live.
A named instance could be restored alone, but a default one could not. Bare logs were in no backup. Only the chosen designs were built: the others fell on paper.

## Where a table's shards are replayed

A backup has each shard as rows and log. One table's rows at a moment exist only once that log has been applied, with every other table's.

| option | |
| --- | --- |
| Rebuild them as new shards of the cluster, as an instance is | Keys begin with the table's ID, which is never used twice, and which shards remember as dropped. The other tables' rows would stay for good. |
| Rebuild them as scratch shards, and copy from those | Takes a serving node's disk, cache and cores for rows that nobody asked for, and that node's death ends the restore. |
| **Replay in the command, and copy through any node** | The importer's way. The nodes see only the table's rows. It costs room under `TMPDIR`. |

The replica in the command is assembled and never started, so no timer fires in it. A small table pays for its neighbours: all of its shards are replayed.

## How it stays hidden

| option | |
| --- | --- |
| A hidden name, renamed at the end | A rename is two registers, and a split changes the record by name in between. |
| A flag in the table's head on each shard | A read would have to read the head. |
| **A flag in the dataset's configuration, checked where a name is looked up** | It only goes from closed to open, so a stale map is safe. Shards keep it too, so a restore of the whole cluster knows exactly whether it was open. |

Shards are opened before the map. The other order lets a late copy of a batch land after a client's write.

- The first version refused to describe a closed table. All three clients describe a table to drop it by ID, so an unfinished one could not be dropped.
- Its endpoints were first among the administrative ones, which run as control tasks. The check of strict threads stopped the node at the first read.
- `recover` in mid-restore could lose batches that had been acknowledged, and the table would then open short. A recovery makes versions leap by a whole step, so opening checks for that.
- A row whose time has passed is left out. Loading it would mean moving the expiry's cursor back over deleted entries, for every batch.
- Locks are copied only from the cluster's own backup. Another cluster's tokens would fence out every holder here.
- The feed's history is not copied. Versions leap, and a leap makes every earlier cursor too old anyway.

## A default instance

Rebuilding the home shard as an instance's would bring tables and the other database along, with their timers, and could not fill the default itself.
The importer already had staging, verifying and publishing, and reads records back from rows. So a backup became one more source. Two things were missing.
Rows that a large deletion or an ended lease had yet to clear would have come back. And an import refused tokens beyond the clock, where a floor may be eleven days ahead.

## Bare logs

Entries have no times, and stamping them would change what followers read. So a moment gets the log as of the next shipment. Holding a client's trim until
the entries are shipped was rejected: an archive that is down would then fill the disks. A new log makes no new epoch of the map, since any client may make one,
and each epoch costs the moments around it. A restore fills a shard that is still preparing, and a repeat takes another. Going on in the same one
could append an entry twice, if one of the dead attempt landed late.

Logs were first a plain field of the map's copy. `parts_in_upgrade.py` showed that a142a9c6 then refused **every** moment of the backup, and so the only way back from an
upgrade was gone for any cluster with a bare log. That release passes over unknown fields whose values are empty, so each log is now such a field.
The same script met two older ways to lose that way back. The old program refuses every moment once any copy of the map has something new, such as a table that was made
on a child shard. And it reads one shipment past its moment, which on a shard that was idle is already in the new format. So the changelog now says to start a backup in a new place before the upgrade.

## Measured

One run of `restored_table.py`: five nodes with TLS on 14 cores, data in memory. A million rows of 256 bytes with one index took 20.9 s, and a table of one row on the same
shards 1.9 s. A write to another table, on a new connection each time, took 13 ms before and meanwhile; its p99 went from 16 to 20 ms.
The command took 863 MB, against 285 MB for 100,000 rows, which failed the script's limit of 500. It replayed two shards at once, on huge pages. It now replays one, on small ones.
