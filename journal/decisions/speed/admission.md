Replaced in part by [measured shares of the threads](fair-threads.md). The budgets of memory stay.

# Admission: one memory budget for every frontend

2027-01-01

## The problem
There were four budgets: the table's calls, its pages, kv's and the namespace's. Each was for the node, so one client
could spend it for everyone. None saw a request before it had been buffered, and watches were bounded only for each
connection or stream. A client with no grants could make a node buffer 200 messages of 32 MB.

We wrote hostile clients, and ran each against one node with a bystander that writes to all three databases. The
machine was shared, with a load average of 50 to 95, so the waits are rough. "Killed" is at 2 GB.

| the client | memory before, MB | after | longest wait before, ms | after |
| --- | --- | --- | --- | --- |
| 750 unfinished messages of 1 MB | 820 | 93 | 90 | 28 |
| 25,000 unfinished messages of 30 KB | killed | 168 | | 27 |
| messages of millions of empty items | 1,323 | 54 | 672 | 37 |
| 5,000 unread gets of 900 KB | killed | 169 | | 112 to 775 |
| 100 connections with full windows | 1,206 | 202 | 207 | 54 |
| 60 unfinished HTTP bodies | 754 | 90 | 58 | 48 |
| 4,000 unread etcd watches of a 1 MB key | 399 | 95 | 276 | 50 |
| 5,000 streams of watches that replay history | 114 | 154 | 21 | 279 to 421 |
| 5,000 streams of 1,000 lease renewals | killed | 88 | | 30 |
| 1.4 million ZooKeeper watches | 939 | 189 | 528 | 98 |
| 200 sessions that restore thousands of watches | 253 | 116 | 1,283 | 98 |
| 600 sessions with unread replies of 1 MB | 502 | 16 | 508 | 166 to 436 |

## What we chose
**One budget, in two pools.** Everything held for a client is a `Charge` to its connection's `Account`, which counts in
the client's pool and the node's. The account travels in the `Permit`, which already went everywhere that a client's
work goes. That is why the budget is in `base/access`, and only the servers that use it are in `base/frontend`.

**A client without TLS is an address**, and not a connection. With a budget for each connection, one program could
take the node's whole gigabyte by opening seven. Connections of one client are still protected from each other.

**Refuse what can be refused, and evict for the rest.** The options for what cannot be refused (a small request, a
write's reply, bytes that HTTP/2 has already accepted):

| option | why not |
| --- | --- |
| A free allowance for each stream, as before | 64 KB for 1,024 streams is 64 MB a connection |
| Reserve each connection's window when it opens | 15 idle connections would spend a client's budget |
| Stop reading the socket | the window updates that would free replies are behind the unread bytes |
| Close the connections that hold most | chosen. The namespace already did |

A dynamic threshold (a connection may hold a multiple of what is free) looked better than a shared reserve, until we
counted holders that never let go: after six, nothing is free.

**Streams go past tonic.** Its buffers keep the size of the largest message for as long as a stream lasts. 25 idle
pipelines that had each carried 20 MB held 504 MB. Charging for that would have spent honest clients' budgets for
good, so the frontend frames streamed messages itself. It must parse their prefixes anyway.

**HTTP/2's windows are estimated.** Hyper does not say what it holds, and a server on `h2` itself would have had to
redo hyper's keep-alives and resets. So the frontend counts bytes in and bytes taken, and bounds the difference by the
bodies that have been woken and not read dry. The windows were halved, to 2 MB and 8 MB, so that 80 saturated streams
fit in a client's budget.

**Swelling is counted before decoding.** An empty item is two bytes of protobuf or three of JSON, and about 200 in
memory. A skim of the fields refuses a message with far more than its method allows.

**Costly steps are paced, by estimates** (since replaced by [measured shares](fair-threads.md)). Restoring ZooKeeper watches, reading etcd history and renewing many leases
reserve time on the client's own clock first. Measured times would differ between runs of a simulation, and would blame
a client for the machine's load. A semaphore would be held by streams that nobody polls.

**etcd's hub gives up rather than stall.** After half a million steps in one go it unsubscribes everyone, and each
watcher reads on from the history, which it could already do.

**A path has 128 names at most.** Matching recursive watches takes a pass over the path for each ancestor.

**Catching up names only what a listing would.** Live events keep ZooKeeper's rule, which looks only at the node's own
ACL. Hiding those too would take every ancestor's ACL as it was at the event.

## What went wrong
- Frames first kept their call's request alive. `h2` drops a frame under its lock, and dropping a request's body takes
  that lock, so the thread hung. The new test of unread replies found it.
- To save a copy, a large reply was sent as a prefix and then its bytes. A client with a closed window took neither, and
  the second was not charged. The same test found that.
- We limited a path's length too, needlessly. An existing test of 400 KB names objected.
- Charging for each lease renewal did not bound them: an evicted connection stopped counting at once, and its streams
  went on allocating until they were polled (732 MB). Its bytes now count against new requests until they are freed.
- Reads that moved to other threads left their results in streams that nobody polled, uncharged: 1.5 GB in 800 table
  watches. Such reads now run in a task (`run_aside`).
- Large ZooKeeper replies were paced only after they were made, so 600 connections each made one at once (2.2 s).

## What is left
A connection's fixed cost is not charged, since 12,000 honest services may share one certificate. Ordinary requests
are not shared fairly between clients, and one change that 10,000 ZooKeeper connections watch is still dealt on the
protocols' thread. Both belong to the serving path.
