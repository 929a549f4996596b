# One writer of a table with many shards filled a node's memory

## How it showed
In [the search for costly inputs](../../searches/costly-inputs.md). A client made a table of 16 shards, and wrote rows of 100 KB to all of them. The node was over 3 GB
after 2.2 GB of rows. It was a known limit, but a client chooses both the shards and the rate.

## Cause
Each store had two write buffers of 256 MB, and a busy shard puts its flush off until it has that much. Sixteen could take 8 GB.

## Fix
A node's buffers share a pool. A store alone still has two of the full size. Once all together hold that much, each is full at an even share of that
size. So they hold twice as much at most, however many there are. The same run then wrote 4.4 GB, and the node grew by 2.3 GB, of which its caches may take 1.5.

## Tests
`many_busy_stores_hold_no_more_than_twice_what_one_does`, seen to fail without the even share.

## Cost
With several shards that take large writes at once, each makes smaller files, and so more compaction. That was not measured. A node with one busy
shard is as before, unless the others' buffers hold much. No format or message changes.

## Attacked
**Broken, and mended.** A buffer was found full only by the *next* write. One write can be over 100 MB, so each shard that got no other kept that
until its flush, whatever the pool held. A full buffer now begins to drain at once, or as soon as the one before it has.
`a_write_of_many_buffers_worth_is_passed_on_though_no_other_follows` was seen to fail before. The pool can still be exceeded by the writes that are being drained.
