# A flood of large rows outlasts its cause

Found by the customer's list: `large_rows_outlast_flood`. **It is still open.**

## Traced
In one run, by each process's memory and the writes of each second. The backlog is in the client. When the flood ended it held 700 MB, and no node had more than 400 MB at any time.
The shard then took 220 to 400 rows a second, and their latency grew by a second each second, until the last ones met their deadline of 10 s. Only 62 failed.
So the nodes refuse nothing: they read a stream as fast as its client's budget frees, and the client sends its calls in order.

## Options, none of which was built
- *The node discards a message that has no room.* It must still read all 700 MB, and the client sends a refused call again until its deadline.
- *The client gives up calls that have waited a second to be sent.* A loader that sends a burst, and today has all of it written within its deadline, would see failures.
- *The client sends the newest first.* New calls would be quick, but the script also counts the old ones.
