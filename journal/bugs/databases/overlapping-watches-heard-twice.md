# Overlapping watches heard of one change twice in a reconnect

Found by an independent tester (a model).

## How it showed
A client with recursive watches on the root and on folders below it came back while nodes were made there. Some were told of twice.

## Cause
Each watch is set again at a moment of its own. A change between two such moments is news to the first watch, and missed by the second.

## Fix
The two kinds of event were already merged by zxid. A missed event is now left out if the same has just been sent.
To go by which watches cover the node could lose one, since ACLs decide what each hears. To set all at one moment would hold the hub's lock for a megabyte of paths.

## Tests
`zk_overlapping_watches_hear_twice`.
