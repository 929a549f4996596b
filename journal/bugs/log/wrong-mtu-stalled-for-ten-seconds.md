# A sequencer with a wrong MTU stalled its shard for 10 s

Found by the customer's list: `wrong_mtu_stalls_shard`.

## Cause
[The only evidence](d3-sequencer-loses-large-packets.md) was a connection that timed out.

## Fix
A sequencer that has committed nothing for 1 s sends each server an empty message on a bulk connection, and then one of 16 KB. If the first is answered,
and the second is not within 1 s plus twenty times as long, that way counts as blocked. The same hint as before then has the plan pick another sequencer.

## Options not taken
- *To begin only at the stall, after 2 s.* That was the first version. Writes were taken again after 3 to 4 s, too near the promised 5.
- *A shorter timeout for connections.* It would also break off those whose reader pauses.
- *Only the large message.* An overloaded server would look the same.

## Cost
One new message, `native.echo`, sent only in a stall. An earlier build does not answer the empty one, and so counts as before.
A false finding costs one failover of a log that has stalled anyway. The bad node can still be picked again after 30 s, which now costs the shorter stall.

## Tests
The script, and `a_sequencer_that_loses_its_large_packets_is_replaced`, whose limit is now 5 s and not 15.
