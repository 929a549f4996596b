# A ZooKeeper client that read slowly lost its lock while it was being answered

Found by the customer's list: `zk_slow_reader_loses_lock`.

## How it showed
A holder asked for 18 MB at once, and read 100 KB a second. It pinged each second, and a rival took its lock.

## Cause
A connection with 256 KB to send read nothing, and renewed the session only when the kernel took more bytes. Socket buffers hold megabytes, so that could take
longer than the timeout.

## Fix
A connection that has had no room and no movement for 250 ms reads on, up to its 1 MB of requests. If it still cannot hear the client, and nothing has moved for about
a third of the timeout, it renews the session once and hangs up.

## Options not taken
- *Renew for as long as the connection is not read.* A paused client would keep its lock for ever.
- *Small socket buffers.* A relay and the client have buffers of their own.
- *Always read 1 MB ahead.* Every client that pipelines would hold that much.

## Cost
A timer for each connection that has no room. A client that stops with over 1 MB of requests unread keeps its session up to half a timeout longer.

## Tests
The script, for a direct and a relayed client.
