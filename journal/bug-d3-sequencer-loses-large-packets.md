# D3: a sequencer that lost its large packets kept its place

## How it showed
`sequencer_loses_large_packets`: with a wrong MTU on one node, a shard was down for as long as that lasted.

## Cause
Its pings passed, and a sequencer that commits nothing is kept if no other looks better, since it may be merely slow.

## Fix
A connection [now times out](bug-d3-idle-connections-and-silent-dns.md) if nothing is taken for 10 s, which a slow one never does. If
the peer answers pings meanwhile, the node logs that, and counts the way as blocked for 30 s. A node whose other ways make no majority
answers surveys with the hint that it would rather not be the sequencer. So the plan picks another, and the usual seal follows.

## Tests
`a_sequencer_that_loses_its_large_packets_is_replaced`, seen to fail without the hint. The simulator has a new fault for it,
`lose_large_packets`, which no seed draws.

## Cost
None: no message and no rule of seals has changed. The shard is still down for over 10 s. The bad node stays a replica, and writes
through it go on failing. After 30 s without a timeout it may be picked at a later failover, which costs that stall again.
