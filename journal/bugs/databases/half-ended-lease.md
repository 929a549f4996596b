# A lease had ended, and some of its keys were still read

Found by the customer's list: `half_ended_lease_and_session`.

## How it showed
While a lease of 20,000 keys was revoked, linearizable reads counted parts of them, also after `LeaseTimeToLive` had said that it was over.

## Cause
Each step deleted some 2,000 keys in a revision of its own.

## Fix
From format 4, a first step that does not finish leaves a `Deletion` in the lease's row, as a large `DeleteRange` does in its own. It hides the rest from reads and comparisons, and holds up
their watchers and the sweep. Later steps record them under the first one's revision. A key that both kinds hide belongs to the earlier.

## Options not taken
- *Reads wait while any lease is ending.* One client could then stall all readers, and comparisons would still see the steps.
- *One row for all ending leases.* Any number can expire together, and each put would be metered for the whole list.

## What is left
A ZooKeeper session still ends in steps. Hiding its nodes is not enough, since each parent's count of children, `cversion` and `pzxid` must change at the same moment.
See [half-ended-session.md](half-ended-session.md).

## Cost
A read or write of a leased key reads one more row, and a range with such a key makes one more seek. A watcher of over 64 MiB of one lease's events is now cancelled as compacted.

## Tests
`half_ended_lease`, which is the script's first half, and `a_leases_end_is_one_revision_also_beside_a_deletion_of_its_keys`.
