# `recover` found no MetaStore when the map was large

## How it showed
`recover_large_map`: with 40 MB of chains and three disks lost, it said that no node held any of the MetaStore.

## Cause
Each node answered with its store and with all that it had heard, so with the map twice, in one message of at most 64 MiB. And it had 150 ms for that.

## Fix
An answer with over 1 MiB of values names each by its digest. The asker then fetches each value once, in pages, so hundreds of nodes do not each send
the map either. `recover` waits 5 s for the answers. That uncovered [another bug](bug-new-member-deaf-on-a-large-map.md).

**Still open:** the rebuilt store goes to each member in one message. Over 63 MiB `recover` now refuses, says why, and changes nothing. The mend is to send
`ReplaceState` in pieces, as a snapshot is. That was not tried, since the members' code was being changed for other bugs at the time.

## Tests
`a_store_that_takes_most_of_a_message_is_rebuilt`. `a_store_that_is_larger_than_a_message_is_rebuilt` is expected to fail.

## Cost
Two new requests. A node of e51ed8b is asked, and answered, in the old way.
