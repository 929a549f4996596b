# A lasting watch was told of a deletion that never happened

Found by the customer's list.

## How it showed
A client came back after more than 16 MB of deleted names. Its watch on `/a/never` was told "deleted".

## Cause
If the watched node was absent, and its parent's children had changed, the server guessed.

## Fix
A recursive watch in doubt gets "children changed", which no real change ever sends it. There is no doubt if the nearest node above has never lost a child.

From format 8 a persistent watch is recorded in the log before it is set. Each watched path has one row, with a count of its watches and the zxid of its last deletion.
So a deletion costs one more read, and one write however many watch it, and nothing while there is no such watch. Past the horizon that row gives the answer.

- A session from format 8 has no watch without a record. For an older or imported one, [see below](#watches-with-no-record).
- To set a watch again reads its record, and writes nothing. So a crowd that reconnects costs the log no more than before.
- `addWatch` calls that wait on one connection share a command, 256 at most.
- A client that may only read can now take room on the disks, so it has a share of 256 MB. A session's records go with it, in steps.

## Watches with no record
The first version still guessed "deleted" for a watch from before format 8 or an import. And it trusted a session of format 8 to have all its watches on record, which is false
after a removal whose answer was lost: that watch missed a deletion past the horizon in silence.

- A removal now ends that trust. A watch is then judged by the zxid of its own record.
- In doubt, the session is *forfeited*: its connection is closed, and no hello takes it again. It ends at its timeout, so its client has heard before its locks pass on.
  To close it at once would give a lock two holders for a moment. Only to hang up would renew it at each hello, for ever.
- That costs a live client its session, so it must be rare. A client that only listens names the same old zxid at every reconnect, and its new record would never reach back so far.
  So once a reconnect has shown that nothing was missed, the record is backdated to that zxid. An imported watch is then exact from its first reconnect, which comes within its timeout.

Not built: recording the watches of open connections when format 8 begins. Nothing shows that a client has read the events that it was sent, so that record would be a guess too.

## Cost
One run each, on five nodes of a crowded machine. The new build was less optimised, so compare within a column.

| | before | with records |
| --- | --- | --- |
| a lone `addWatch`, median | 0.2 ms | 7.8 ms |
| a lone `create`, median | 1.6 ms | 5.1 ms |
| 30,000 `addWatch` calls, 500 at a time | 0.8 s | 3.6 s |

A client with paths of 32 KB was refused at its 4,186th watch, stayed connected, and had room again about a second after it closed that session.

## The fix that failed
The first one told a persistent watch nothing. A second reader rejected it: a client that waits for a node to go would wait for ever, and the manual promises that no change goes by in silence.

## Why a persistent watch cannot be told without a record
Take n names below `/a`. While the client is away, some half of them are made and deleted. Every choice of that half leaves the same tree, with the same `Stat`s and zxids.
To tell the choices apart takes nearly n bits, and n has no bound. So a server with bounded room has the same state after two of them, and some name was deleted in one and never existed in the other.
The client sends the same path and zxid in both, so it gets the same events. The protocol has four events for a node, and to a persistent watch each asserts a change. All four are false of a name that never existed.
So every answer is false in one history, or silent in the other.

There are two ways out. To expire the session costs a live client its locks. To put each watch in the log makes every `addWatch` a write, and every replica hold all watches.

## A second reading
The argument holds for a server that learns of a watch only when its client returns. It does not cover watches in the log, which are exact, and were built later. Each other answer was looked at:

- *Refuse the connection.* The client brings the same zxid to every server, so its session expires. A client that only listens has an old zxid, so that would be common, and breaks the promise that a live client keeps its locks.
- *Say that the watch was removed.* Java's client throws at any event of a node but the four.
- *An event of the connection's state.* The client has just had one, so that is the same as silence.
- *A filter of forgotten names.* It would pass the test, which forgets one name, but only moves the horizon: sequential names fill it.

## Tests
`past_the_horizon_no_deletion_is_guessed_where_there_is_another_answer`, and `a_frontend_remembers_only_so_many_deletions`.
`zk_lost_removal_misses_deletion`, `a_watch_past_the_horizon_hears_of_no_deletion_that_never_was`, which failed before the records, and those in `recorded_watches.rs`.
