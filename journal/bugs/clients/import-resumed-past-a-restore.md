# An import went on past a restore that had taken rows back

**Found by** its author, and [left open](import-of-expiring-rows-resumed-blindly.md#what-is-left). The customer's list named it again.

## How it showed
An import said "imported 12000 rows", and the restored table had 4,000 of the 8,000 that should have lasted.

## Cause
The bookmark knew its table by a sample of rows, and a sample that has expired shows nothing.

## Fix
A table's description has a number made of the cluster's ID and its token floor, which every restore and recovery raises. The bookmark keeps it, and it is checked after each chunk too. The samples are deleted.
We had [turned that down](../../decisions/cluster/resuming-an-import.md) as too much API for one command. It is one field, and less code than the samples were.

It asks for `--restart` needlessly after a recovery of other shards, or when an instance is made again, since those raise the floor too.

## Test
`import_resumes_past_restore`.
