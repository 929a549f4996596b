# A third recovery went on from a store of the first

## How it showed
In the simulator, on 16 of 16 seeds. A second recovery knew nothing of the first, and [left the narrower gap](bug-new-store-of-an-earlier-recovery.md#what-is-left). A node of the first returned without its log files.
A third `recover` then lost all that the second history had written, though a running node had it, and said nothing.

## Cause
It took the furthest store for the newest. That holds only within one history.

## Fix
Each recovery begins an era, and a store's time never falls. So before the replicas play out, `recover` compares the furthest store with those of other eras.
- One of those has a later time, and stands where the chain's kept entries do. The furthest is then passed over, with a caveat, and is not waited for.
- Only the time speaks for the other, or only the chain does. `recover` fails and names both. A store of the very first era needs the time, since every history comes from that era.
- Otherwise the furthest is chosen, as before.

The child of an unfinished split is not compared, since it may have been forked in two eras.

The new gap is also counted from the furthest store, if that is past the chain's live segment. So a store that is passed over is behind the trim point, and is replaced.
And a store that has skipped a gap which no map knows of is no longer past the new log's end, where `recover` waited ten minutes for it and had to be repeated.

It asks only what nodes answered already, so no message changed.

## Tests
Without the comparison these failed on each of four seeds: `a_third_recovery_does_not_go_on_from_a_store_of_the_first`, `a_third_recovery_does_not_wait_for_a_stopped_store_of_the_first`
and `a_third_recovery_does_not_guess_which_of_two_was_the_later`. So did `recover_goes_past_a_store_that_skipped_a_gap_which_no_map_knows_of` without the wider gap.

## Cost
Two more questions to each replica. By reading, `recover` also asks the operator where the furthest store is right: the shard was recovered twice before, the map has lost the later of those, and a store from between the two runs.

## What is left
- Only read: if no store of the second history runs, or only a damaged one, that of the first is chosen, and nothing says that it was once given up.
  So it is if the second's stores are all behind the trim point and the first's clocks were ahead.
- A node of the first that returned with its log files keeps the shard in quarantine. `recover` then fails with "has no replica", as it did before, and that node must be stopped.

## Attacked
By its author, in a scene that is not kept, on 40 seeds. One or both nodes of the first returned, before or after the third loss, with or without their log files and the saved maps, and half of the time an attempt was cut short.
On 11 it failed for the quarantine. On the rest it succeeded with the second history's rows.
