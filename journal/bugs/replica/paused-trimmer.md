# A paused trimmer relied on stores that had been replaced since

Found by reading, as a lead on the customer's list. It was not shown on real processes.

## How it would show
The trimmer hears that most stores have flushed to some position, and is paused. Those disks are replaced in turn, and each new replica plays the log,
but has not flushed it. The trimmer wakes, and trims. If the nodes then drop their records and are killed, those entries are nowhere.

## Cause
A survey says what was true, and no check before the trim can close the gap.

## Fix
The late trim still happens, and is harmless: a replica [drops no record that its own flushed store lacks](../cluster/healthy-before-durable.md).
It costs nothing more. A disk that is short of room is excepted from that rule, so the case remains where every disk is.

## Tests
`a_trim_that_no_store_backs_costs_no_copy` trims a log whose stores never flush by themselves, and reads each simulated disk as its node drops the records.
`HealthyIsDurable` reads it at each healthy answer in every simulation of whole nodes, for the shards that the cluster was founded with. Neither counts a bare log's copies.
