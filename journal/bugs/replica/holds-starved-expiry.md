# Holds that followed each other starved expiry

Found by the customer's list. A row with a TTL of half a second stayed for many seconds, while transactions queued for its partition.

## Cause
Expiry passed over a held row, and looked again after 25 ms. But each Prepare follows the last Finish straight into the log, often in one entry.

## Fix
From format 9, an expiry that meets a hold leaves a command in the intent, and Finish applies it. The later look stays, for what an intent has no room for.

We weighed two others. The leader could leave a gap before the next Prepare, which needs no format, but costs a busy partition most of its rate while rows keep expiring.
Finish could run the table's whole chore, but many held partitions would then each go over all the others' rows.

## What is left
It does not apply on full disks, where expiry is paced, or before the latest end that a row names, if the clocks disagree. A timer of an outside database that names a partition still polls.

## Test
`busy_partition_never_expires`.
