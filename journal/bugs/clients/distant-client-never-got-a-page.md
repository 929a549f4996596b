# A distant client never got a large reply

Found by the customer's list: `far_client_never_gets_a_page`.

## How it showed
With 220 ms of round trip, neither the Rust nor the Go client got 1 MB in 30 s. HTTP brought it in 2 s.

## Cause
A node counted as heard only when a whole message had come. After 1 s the client closed the connection on which it was arriving, and each retry began TCP's slow start anew.

## Fix
A stream is ended only if nothing has moved on its connection for that long. Bytes that arrive count, and so does a write that had to wait and goes on. Other calls still avoid the node meanwhile.

## Options not taken
- *Counting every write.* A socket's buffer takes megabytes for a node that is gone, so a busy client would fail over seconds later.
- *A longer limit.* Some link is always slower.

## Cost
An atomic store for each read from a socket, and in Go two looks at the clock for each write to one.

## Tests
The script, which now has the Go client too.
