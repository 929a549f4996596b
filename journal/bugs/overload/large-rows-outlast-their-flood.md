# A flood of large rows outlasts its cause

**[Mended](../../decisions/speed/herds-and-floods.md)**, by the first option under "What was weighed", which the changelog names as a change. It is on the customer's list, and `large_rows_outlast_flood` shows it.

## Traced
[We had guessed](../../decisions/speed/one-fair-queue.md#not-solved) that large messages wait for room at the node. But the backlog is in the client.
On 19faeba8, on a very busy machine, the generator held over 1 GB until 10 s after the flood began, and no node held over 0.4 GB.
The shard took 50 to 250 rows a second throughout. Then about 2,200 calls reached their deadline together, and writes took 13 ms again. With one client in place of two, about 700 did.

The Rust client lets 1,024 calls back off and try again until their deadline, whatever their size, and holds 64 MB unsent for each connection. Here that is more than the shard
takes in ten seconds. New calls wait behind those, or find no room to back off.

## What was tried
Once a call had found no room to back off, only 16 MB of the others were kept. That keeps the promise to callers with fewer calls. The late failures fell from 1,975 in one run to 0, 459 and 195 in three, but writes still took up to 7 to 11 s.
We did not trace those. Writes in doubt are exempt from any such limit, as are calls that find the link's 64 MB full. It was undone, since it refuses more of a burst and does not end the bug.

## What was weighed
- *Count those calls by their bytes.* `backing_off_max` promises that a caller with fewer calls in flight is only slowed down, so programs that rely on that would get errors.
- *Refuse sooner at the node.* The same calls would come back.
- *Let a client's retries go only while none of its first tries waits, and let a newcomer take the oldest one's place.* That keeps the promise, and is the fix to try.
