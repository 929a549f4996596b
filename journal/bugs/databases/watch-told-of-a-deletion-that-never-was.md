# A lasting watch was told of a deletion that never happened

Found by the customer's list. **It is mended for recursive watches, and open for persistent ones.**

## How it showed
A client came back after more than 16 MB of deleted names. Its watch on `/a/never` was told "deleted".

## Cause
If the watched node was absent, and its parent's children had changed, the server guessed.

## Fix
A recursive watch in doubt gets "children changed", which no real change ever sends it. There is no doubt if the nearest node above has never lost a child.
A persistent watch in doubt is still told "deleted". Its node is indeed absent, so a client that acts on it has the right state.

## The fix that failed
The first one told a persistent watch nothing. A second reader rejected it: a client that waits for a node to go would wait for ever, and the manual promises that no change goes by in silence.

## Why a persistent watch cannot be told
Take n names below `/a`. While the client is away, some half of them are made and deleted. Every choice of that half leaves the same tree, with the same `Stat`s and zxids.
To tell the choices apart takes nearly n bits, and n has no bound. So a server with bounded room has the same state after two of them, and some name was deleted in one and never existed in the other.
The client sends the same path and zxid in both, so it gets the same events. The protocol has four events for a node, and to a persistent watch each asserts a change. All four are false of a name that never existed.
So every answer is false in one history, or silent in the other.

Two ways out were not taken. To expire the session costs a live client its locks. To put each watch in the log makes every `addWatch` a write, and every replica hold all watches.

## A second reading
The argument holds for a server that learns of a watch only when its client returns. It does not cover watches in the log, which would be exact, and were not built. Each other answer was looked at:

- *Refuse the connection.* The client brings the same zxid to every server, so its session expires. A client that only listens has an old zxid, so that would be common, and breaks the promise that a live client keeps its locks.
- *Say that the watch was removed.* Java's client throws at any event of a node but the four.
- *An event of the connection's state.* The client has just had one, so that is the same as silence.
- *A filter of forgotten names.* It would pass the test, which forgets one name, but only moves the horizon: sequential names fill it.

## Tests
`past_the_horizon_no_deletion_is_guessed_where_there_is_another_answer`, and `a_frontend_remembers_only_so_many_deletions`.
`a_watch_past_the_horizon_hears_of_no_deletion_that_never_was` is expected to fail.
