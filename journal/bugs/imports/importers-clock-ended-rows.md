# An importer's wall clock ended rows early

Found by an independent tester (a model). A table whose rows had an hour to live was imported on a machine whose clock was two hours ahead.
The command said "imported 20 rows", and all were gone at once, with the rows that they replaced. Every node's clock was right.

## Cause
An export names each row's end in the cluster's time. A put could only carry a time to live, so the importer subtracted its own clock.

## Fix
The put carries the end as well. From format 7 on the frontend logs `Change::PutUntil`, and the later of the two ends counts.
Older nodes ignore the field, so the importer first asks whether all know it, and else sends only the time to live.

Our first try sent both, and let the frontend choose by the format. Another tester showed that a retry across the rise of the format then became another command, and was refused
though it had taken effect: `retry_across_upgrade_is_refused`. One request must always make one command.

It also went by the end alone. That lost the rows at once in a shard whose time was still ahead after its clocks were corrected: `import_into_shard_ahead_loses_rows`.

We first meant to have the importer ask for the cluster's time. That leaves the error of the time between asking and writing, and a node
without a replica has no time but its own.

## Left
A slow or paused importer lengthens lives.
Until an upgrade to format 7 is finished, the importer's clock still counts.
A resumed import still uses its own clock to choose which of its samples must be there. A clock that is ahead checks fewer; one that is behind asks for `--restart`.

## Test
`importers_clock_ends_rows_early`.
