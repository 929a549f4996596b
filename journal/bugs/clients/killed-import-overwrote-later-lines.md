# A killed import's late writes replaced later lines

**Found by** an independent tester (a model). a3b352b3 has it too.

## How it showed
A node hung during `table import --last-wins`. The importer was interrupted and run again, and succeeded. The node woke, and hundreds of 10,000 rows went back to an earlier line's value.

## Cause
A new run has new sessions, so nothing ended the writes that the last run had under way.

## Fix
The bookmark names a lock and counts the runs, and each run's writes are fenced with its number. `--restart` keeps both. The lock's name begins with the first partition key,
so a client that may write only under a prefix can still import.

A token from the clock would need no bookmark. But two imports at once could then fence each other off, and so could a clock that is ahead.

## Cost
Each import of a file leaves one lock in each shard of its table, and needs the fencing layer. Each write reads that lock; the loss of speed was not measured.
An import from a pipe has no bookmark, and so no fence. Its last writes may come late, like those of any client that is killed.

## Test
`killed_import_overwrites_later_lines`.
