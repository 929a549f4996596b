# Large packets that were lost on the way to the sequencer stopped writes

Found by the customer's list, twice. A sequencer that got no large packets stalled its shard for 11 s. One follower with such a link took no write at all, and looked healthy.

## Cause
Only a sequencer compared a small and a large message. Others waited for a connection to time out, and even then went by another server only if the sequencer was down.

## Fix
A node whose records time out makes that comparison, and has the other servers make it. If it finds the way blocked, it complains, and sends its records by way of another server.
The sequencer still gives way only if most complain. Nothing is looked at until a call has failed.

## Cost
After a timeout the next try waits for the comparison: two round trips, or about a second if that fails. The finding is forgotten after 30 s, so a lasting fault may stall that node's writes again for some seconds.

## Test
`sequencer_deaf_to_large_packets_stalls_shard` and `node_that_takes_no_write_looks_healthy`.
