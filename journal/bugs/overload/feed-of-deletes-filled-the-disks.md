# Deletes filled the disks, by way of a table's feed

Found by the customer's list: `feed_of_deletes_fills_disks`, which is the test. 66,700 deletes stopped all three databases, and a drop did not bring them back.

## Cause
A delete counts as cleanup, which is never refused. But a feed keeps its key for the whole retention, whether or not there was a row.

## Fix
From format 4, an entry that is marked as proposed on full disks adds no client's write to a feed. The write is refused, and the message says to switch the feed off.
`apply` decides, since the proposer ranks a command without reading the table's settings. Expiries go on, since each frees its key twice, and adds it once. But it adds first: see `expiry_fills_disks`.

## Options not taken
- *Refusing only deletes of rows that are not there.* A small row takes less room than its change, so the rest could still outgrow the reserve.
- *Leaving the delete out of the feed.* Watchers would miss it.

## Left
A user's own database with a change log has the same choice to make in `priority_of`.
