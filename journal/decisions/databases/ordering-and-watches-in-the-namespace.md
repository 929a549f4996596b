Replaced in part by [parked reads](parked-reads.md).

# Ordering and watches in the namespace

The design was reasoned, and the alternatives were not built. What was measured is at the end.

## The problem
ZooKeeper gets its ordering from one thread that applies each write and then sends its events and its
reply. Here the player knows nothing of clients and must never wait for one, it applies a whole run
at once, and reads go around it. The frontend has to put the order together again.

## One session's requests
A connection is one task, which takes requests in order. Writes are proposed at once, numbered for the
sessions layer. Anything else waits for the writes before it, and holds back those after it.
([Parked reads](parked-reads.md) have since replaced the first two points below.)

- **Reads through the log** would let `write read write` stream too. But a view exists only at the end of a
  run, so a watch could not be set at the read's place. Not done: a session that strictly alternates pays
  one commit for each pair.
- **A write is a barrier.** If it was proposed after a read arrived, then once it is applied here so is
  all that the read must see. A read that is pipelined behind a write costs no round trip.
- **Overload.** The first idea was a frontend-wide limit on writes in flight. But a table shares the shard's
  inbox, so no limit of ours rules out a refusal. Instead the connection keeps its commands. If one is
  refused as overload, the numbering guarantees that no later one applied, so it pauses and sends them all
  again, and meanwhile its backlog fills and the socket goes unread. Any other failure closes it.
- **Pings** are answered as they are parsed, ahead of everything, with no zxid.

## Watches
| option | why not |
| --- | --- |
| in the state machine | each watch would be a write, and delivery would be on the apply path |
| each connection reads the feed | every change would wake every connection |
| one task follows the feed, and reads go by themselves | a reply could overtake its event, and a watch could be set behind the feed |
| **one hub, and whoever needs a view first follows the feed** | chosen |

Under the hub's lock a reader takes the newest view, and turns all events up to it into notices in
mailboxes. A watch is set under that same lock. A connection sends the notices up to zxid z just before a
reply that shows z. Rejections carry a zxid for this reason: "node exists" shows a change too.

The hub keeps no view between requests. That was the first plan, but an idle namespace would have pinned
an old snapshot of a store that a busy table shares.

Posting a notice does not wake its connection. The hub wakes 1,024, yields, and goes on, because 10,000
woken tasks would otherwise all stand ahead of the node's heartbeats in the run queue. It was 64 at first. Then
the watchers who were told first read again before the last were told, and 10,000 over five nodes heard in 71 to
136 ms. With 1,024 they hear in 56 to 99 ms, but the last has read the news later: 102 to 210 ms, against 88 to
140. Followers' reads were changed between those two measurements too, so the turn may not be the only cause.

**After a snapshot** the hub drops every connection. Comparing each watch with the new view would have been
a second copy of `setWatches`, and could not have told a persistent watcher that it missed something.

**A reply's zxid is a promise** that the client has heard of everything up to it, and comes back in
`setWatches`. So replies to `auth` and to `setWatches` itself carry none: they come on a new connection
before its watches are all back.

**Lasting watches after a move.** ZooKeeper tells a persistent or recursive watch nothing of what happened
between two connections, and at first neither did we. The options, reasoned and not measured:

| option | verdict |
| --- | --- |
| replay the events after the client's last zxid | events do not advance that zxid, so a client that only listens would get hours of them again |
| compare the tree with that zxid | at most one event a node, however long ago; but a deleted node leaves no name |
| keep deleted names in the store | exact, but every lock release would cost a row, and something must sweep them |
| send "children changed" for the parent of a deleted node | recursive watchers are promised never to get that event |
| **compare the tree, and have each frontend remember its latest deletions** | chosen: every frontend hears every event anyway |

What is still missed is in `docs/namespace.md`. Curator's caches read again after a reconnect, and
pass their test with the extra events.

## Several threads
The frontend was written to be correct on several threads, and had only ever run on one. On four, two of four
new tests failed at once. The player shows a run, and only then answers the writes in it. On one thread
nothing comes between the two. On several, a connection woke for the events, found no answers yet, and sent
the events of later changes ahead of the reply to an earlier write. No event came late, but a client could
hear that a node was deleted and then that it had made it.

Now notices wait while the connection has a write under way, and each reply lets through those up to its
own zxid. That delays an event by one commit at most, and only for a client that is writing. Answering before
showing would not do: the next read could miss the write. The simulator cannot find this kind of bug, since
it never gets between two statements of one task.

## Memory
Each connection's buffers were bounded, but 18,000 of them at 5 MB each is no bound. Making connections wait
for room was rejected: clients that hold half a frame each and say no more would stop everyone. Closing
whoever crosses the limit punishes the next honest client, since a hoarder has already stopped growing. So
the heaviest go first, from three quarters of the limit on, and crossing it is only the last resort.

## Sessions
- A node drops a client when renewals have gone unconfirmed for a third of its timeout. For the shortest
  timeout, 4 s, that is too close to a one-second failover, so the wait is 1.8 s at least.
- A resume renews the session at once, before it queues for the log, so a storm expires nobody.
- A node that wakes from a pause finds hellos from clients that have gone elsewhere. It looks for the
  closed socket first, or it would take their sessions from them.

## What the tests found
The differential test, in its first runs:
1. **Our bug: a client's zxid went backward.** The hub learnt zxids only from events, and a command such as
   `setACL` has none, so a read after it carried an older zxid than its reply. I had reasoned that a low zxid
   is safe, and it is for watches, but it is still going back in time. Every command now leaves an event.
2. **Our wrong guess:** we hid the catch-up events of `setWatches` from clients that may not read the node.
   ZooKeeper checks ACLs only for live events, and `exists` tells as much anyway.

It also met ZooKeeper 3.8's own oddities. We do not copy these, and the test steps around them:
- `checkWatches` says yes if *any* client watches the path. The test holds ours to what a removal finds.
- A recursive watch can be "removed" as a child watch, and goes on firing.
- `sync` of a path with an emoji echoes it garbled.
- `auth` in an ACL expands in the order of a Java hash set.
- A second kind of watch on one path replaces the first (ZOOKEEPER-4466; known from reading its source).

Someone who had not written the test then read 3.8.0's source, and found all five there. Three of the steps
around them were wider than the oddity: no bad path was ever given to `sync`, all neighbouring ACL entries with equal
permissions were sorted, and no connection had both one-time and lasting watches. Those are now compared.

The process test of `stratum ns lock` showed that the client library reports a silent node with an error of
its own, not as a connection loss. Its lock recipe does not retry that, so we have our own.

To see that the simulated tests bite, eight rules were broken by hand, one at a time: notices before
replies, the barrier, waiting for earlier writes, the drop after a gap, the check of a write's connection,
the early renewal, the abandoned hello, and no zxid for `auth`. Each made a test fail.

## Measured
One run each, on five nodes of one 32-core machine that others kept at a load of 38 to 52, with a throwaway
client on the same machine. These are rough. CPU is that of the one node that had the clients.

| | |
| --- | --- |
| gets of 100 bytes, 200 connections, one at a time | 86,000/s, 8.9 µs of CPU each |
| the same, 50 connections, 64 at a time | 623,000/s, 1.5 µs |
| sets, likewise | 48,000/s at 17.7 µs, and 103,000/s at 7.1 µs |
| 15,000 idle sessions on one node, each with an ephemeral and a watch, pinging every 3.3 s | 0.07 cores; 3.2 KB each, though memory freed by the earlier load may have hidden some |
| one change to 10,000 watchers, spread over five nodes | 58 to 73 ms |
| the same, all on one node | 118 to 207 ms, while a get there took 19 ms at worst |

The gap between the first two rows suggests that about 7 µs of a lone get is its two system calls and its
wake-up. A notification needs a write each too, so one thread is unlikely to reach 10,000 watchers in much
under 100 ms here. That was not profiled.

It has been since, with `stratum-lab sessions`: with all 10,000 on one busy node, 65% of that node's samples
were inside `send`, where loopback also does the receiver's work. Figures from a quiet machine are in
`docs/benchmarks.md`.

## Sessions expired in the benchmark's first runs
One run never finished joining, and in the next, sessions expired that had not even moved. It looked like a
server that drowns in a reconnect storm. But the clients had spent 78 s in the kernel in the first run, with 100,000
sockets in `TIME_WAIT`. A small program showed why: Linux tries only half of the ephemeral ports first, and
once those to one address are taken, a `connect` goes from 25 µs to 1,300 µs. 12,000 connections to a node and
4,000 just closed are past that half, so each client thread spent seconds connecting, and sent no pings. The
benchmark now resets a connection that it drops. With nothing else changed but that, and the ordering fix
above, the next run lost no session on a machine about as busy.
