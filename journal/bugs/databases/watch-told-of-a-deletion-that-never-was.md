# A lasting watch was told of a deletion that never happened

Found by the customer's list.

## How it showed
A client came back after more than 16 MB of deleted names. Its watch on `/a/never` was told "deleted".

## Cause
If the watched node was absent, and its parent's children had changed, the server guessed.

## Fix
"Deleted" is told only from a remembered deletion. A recursive watch in doubt gets "children changed", which no real change ever sends it. A persistent watch gets nothing, as in ZooKeeper.

## Why a persistent watch cannot be told
Take n names below `/a`. While the client is away, some half of them are made and deleted. Every choice of that half leaves the same tree, with the same `Stat`s and zxids.
To tell the choices apart takes nearly n bits, and n has no bound. So a server with bounded room has the same state after two of them, and some name was deleted in one and never existed in the other.
The client sends the same path and zxid in both, so it gets the same events. The protocol has four events for a node, and to a persistent watch each asserts a change. All four are false of a name that never existed.
So silence is the only answer that is never false.

Two ways out were not taken. To expire the session costs a live client its locks. To put each watch in the log makes every `addWatch` a write, and every replica hold all watches.

## Cost
A persistent watch misses its own node's deletion if about 60,000 others follow while its client is away.

## Tests
`a_watch_past_the_horizon_hears_of_no_deletion_that_never_was`.
