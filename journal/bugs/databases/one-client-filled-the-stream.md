# One client's large calls stalled a gateway, and ended others' sessions

Found by the customer's list: `zk_large_writes_expire_gateways_other_sessions`, `zk_large_reads_make_gateway_hop`, `etcd_one_reader_expires_leases_at_gateway`, `etcd_burst_of_puts_stalls_gateway` and `etcd_large_event_ends_gateways_streams`.

## How it showed
On a link of 100 Mbit/s, one client's writes or reads ended the sessions and leases of others. The gateway gave up one sound replica after another, and sent everything again to each.

## Cause
Each direction had one queue without a bound or turns, and made one frame of it. Beats and renewals waited behind that, and a frame in mid-passage passed for silence. No simulation could see it, since links had no bandwidth.

## Fix
Control passes calls, batches go in bounded frames, a window keeps the socket's queue short, and clients take turns. [The design](../../decisions/databases/the-streams-duties.md) has the reasons.

## Cost
See the design's figures.

## Tests
The scripts, and `links.rs` among the tests of both databases.
