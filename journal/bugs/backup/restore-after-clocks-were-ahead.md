# A restore of a true time lacked writes, after the clocks had been ahead

Found by the customer's list: `restore_after_clocks_were_ahead`.

## How it showed
The clocks were 30 s ahead, and were corrected. Ten rows were written. A restore of a later moment succeeded, with none of them.

## Cause
A shard's time stays ahead for sixteen times the error, a restore goes by that time, and nothing in the backup said so.

## Fix
The leader notes a lead of over a second in `leads/`, and `--at` refuses such a moment and tells the lead. `--shard-time` overrides that.
`backup wait` notes what it prints in `moments/`, and those are never refused for it. Nor is the latest moment.

## Options not taken
- *Shift the moment by the lead.* The clocks have shown some times twice, and `backup wait` may have printed one the first time. Only the operator knows which is meant.
- *Date the backup's objects by the wall clocks.* A backup that began while they were ahead would then have no moment at all after their correction.

## Cost
Two new folders, which earlier releases ignore, and one write for each `backup wait`. Moments at which most clocks were still wrong remain as wrong as those.

## Test
`restore_after_clocks_were_ahead`, in `testing/defects/mended`.
