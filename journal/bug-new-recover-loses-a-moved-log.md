# `recover` left out the entries of a log whose move no node had saved

## How it showed
Two members missed a move, and no node had a saved map. After `recover` a bare log ended at the move, or had only a hole, though five running
nodes held all of it. A shard of databases lost what its stores had not flushed.

## Cause
The rebuilt chain ended before the move, and log files do not say at which position a segment begins.

## Fix
A server that joins a log copies the earlier segments up to their very ends, so its files show those. Before the MetaStore is rebuilt,
`recover` asks every node what it holds, and extends the chain for as long as such copies give each end. The log of a child that the map had
lost is found in the same way.

**Still open, and only with no saved map:** if the log was sealed again after the move, or the segment before the move was empty or all
trimmed, nobody copied that segment, and what follows it is lost. Its own servers know only that it ended between their commit point and their tail, and
a wrong guess would shift every later position, or have a store apply entries twice. The next segment's fingerprint would tell, but it covers
the servers' boot IDs, which are gone. Run on real processes: with one seal after the move, two entries of three are lost.

## Tests
`recover_finds_the_entries_of_a_log_that_moved_unknown_to_any_map` and `recover_finds_the_unflushed_rows_of_shards_that_no_map_knows_of` failed
without the fix on each of four seeds, and pass on 32. The bare log's case on real processes failed before, and passes.

## Cost
A new request between nodes, sent only by `recover`. A node of e51ed8b fails it, and so its segments are not found.
