# An outage of the archive made a snapshot start over

Found by the customer's list (K57).

## Cause
A snapshot's progress lived in the call that shipped it. Any failure that outlasted [the three minutes of retries](throttled-snapshot-never-ended.md) ended that call.

## Fix
The leader keeps the view and the next key, and goes on from there if the log still joins on. It gives up after ten minutes, or after a try that adds no part.
So the parts of a snapshot that cannot fit are [still deleted](failed-snapshots-filled-the-archive.md).

## What went wrong
The first version forgot that the parts it had spared were its own, and so kept them for ten minutes once it gave up. `failed_snapshots_fill_the_archive` caught that.

## Cost
During an outage, a store keeps that view for up to ten minutes and one more try.

## Tests
`a_snapshot_goes_on_after_an_outage_of_the_archive`.
