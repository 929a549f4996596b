# `backup wait` printed a moment that lay between two maps

## How it showed
On [one seed of `backups`](../../searches/attacking-backups.md#in-the-simulation), 1746. A shard split, and all disks went back to before that within a second. A moment that `backup wait` could have printed was refused in the end.
Later builds take another path on that seed, so it was rebuilt as a story from what its log told.

## Cause
No moment between two copies of the map can be restored if their shards differ. `backup wait` keeps clear of those by watching that the shards stay the same. A child that came and went between two of its
looks left a copy that it knew nothing of. Its last check read only the oldest copy.

## Fix
That check reads the copies back to the moment, and judges them as a restore does. If they do not have it, the command takes a later moment. This also covers a copy that is lost or damaged.

## Test
`no_moment_is_promised_between_a_lost_split_and_the_next_copy_of_the_map` fails without the fix.

## Cost
A few more reads for each `backup wait`. No format changed.

## Attacked
By its author, with the random seeds of `backups`, and by a reviewer who wrote none of it, on real processes. No `backup wait` hung that should have returned, in two runs under faults or after clocks that were behind or ahead.

**One regression, mended.** A backup was begun while the clocks were an hour ahead, and they were corrected. After the next snapshot `backup wait` printed a moment that a restore refused, where 6a16fc57 had failed.
An epoch begins with its first copy, and the check no longer read that far back. It now reads the oldest copy too, as it did before. On the real node the command fails again.
The test is `a_backup_that_was_begun_by_clocks_that_were_ahead_promises_only_what_it_offers`, which fails without that.

## What is left
That a later epoch could begin in the future [has been mended since](epoch-began-in-the-future.md).
