Replaced in part by [one fair queue](one-fair-queue.md).

# Overload, and large requests among small ones

Unless a figure says "quiet", it is from a shared machine with a load average of 80 to 110, where a
thread can be off its core for 170 ms. Those show behaviour, not speed. The quiet figures are in
`docs/benchmarks.md`.

## The problem
A frontend that was short of CPU simply read more slowly. Calls queued in HTTP/2's windows, where nobody
could see them, until clients timed out and sent them again, and the frontend then served both copies.
Its only limits were counts of calls that it had let in, which never filled.

## What to shed by
Reasoned; only the chosen way was built.

| option | verdict |
| --- | --- |
| a limit on calls in flight | the queue is in front of the count, and a limit that is low enough refuses bursts |
| a deadline in each call | needs clocks that agree, and clients that send one |
| CPU use | a busy core with no queue is not overloaded |
| CoDel: late for a whole interval | right idea, but one large burst is late for a whole interval too |
| **late for an interval of arrivals as well, and not shrinking** | chosen: `Congestion`, in `base/host` |

To have a wait to measure, a stream now takes its messages from HTTP/2 at once (up to 16 MB) and
stamps them. In overload it refuses whichever are over 10 ms old, by reading only their tags and
copying one encoded reply. Three more queues have a `Congestion` each: large reads, the stack's inbox,
and the threads' run queue. The last is timed with an empty task, since load from thousands of
streams makes no backlog in any of them. That one has a unit test, and was never measured.

The inbox refuses the newcomer, not the oldest, since a write has cost something by the time it waits
there.

## Wrong guesses
- **"Shrinking" first meant by a quarter each interval.** A unit test with a 500 ms stall at half
  load shed 2,000 calls that would have been served half a second later. Any shrinking now counts.
- **Overload first ended after 100 ms without a late call.** A trace of one stream showed its thread
  descheduled for 170 ms, which passed for calm. The wait then stood at 300 ms for over half a second.
  It now ends only on a call that is on time, 500 ms after the last late one.
- **The inbox first refused while its oldest write was late.** Its unit test failed. By reasoning, that
  empties the queue, which ends the overload, which lets the queue grow back. It now keeps eight
  rounds waiting.
- **The first runs measured the benchmark.** With 16,384 operations in flight a thread, it became a
  closed loop before the frontend had made up its mind.

## Bugs that got onto main
- **Calls were shed for nothing**, about one in a thousand, at any load. The quiet run showed it: the
  referee counted hundreds of refusals in phases that had no queue. The run queue said "not shedding"
  as "shedding until now", and another frontend thread had read its clock a moment earlier. The tests'
  frontends have one thread, and the client's retries hid it from `stratum bench`.
- **Writes waited 220 to 240 ms at p50 in overload**, which is a full lane. We saw two causes by
  reading, and fixed both without a quiet run to confirm either. One prompt round ended the lane's
  overload, even if shedding had made it prompt. And the client sent a refused write to another node,
  whose own lane put it in the same log.
- **A snapshot that took over five minutes never ended**, since the log was trimmed past it. Found by
  a reviewer, with a test. A transfer now keeps its claim, and earns as long again to catch up.
- **A few clients that read nothing could keep the node's whole budget.** The same reviewer. Such a
  stream is now ended after 30 to 45 s.

## Rounds are sized in time
A lease lasts 180 ms, and its renewal waits behind all that is in flight: eight rounds of 1 MB. That is
about 30 ms of a fast player's work, but most of a second with five nodes on two cores. The lease then
lapses, and every read waits behind the writes too. A round is now what the player applies in 4 ms,
by its own recent timing. Shrinking the window when entries take long to come back, as TCP does, was
rejected by reasoning: a noisy disk or a distant replica would look the same, and smaller rounds make
those worse.

## Retries
Refusing is cheap, but not ten times over. The usual cure, a budget of one retry for ten successes,
would give errors to a loader that only has many calls in flight. So the Rust client limits how many
calls may be *backing off* at once (1,024), and any more fail with `Overloaded`. A caller with fewer in
flight is only slowed, and one that keeps sending is told at once.

It leaves a quiet node after 200 ms, where it took 750. Simply closing the connection sooner would
never get a 4 MB write over a slow network. So the connection stays, and each call leaves early once.

## A slow follower
Trimming waited for any replica that moved at all, so one that was slower than the log kept all of it,
for ever. A replica must now reach where the others were within five minutes, again and again. If not,
the log is trimmed past it and it takes a snapshot. Its table frontend passes calls on while it is over
500 ms behind, where each used to wait up to 2 s.

## Small requests first
- In the frontend, scans and rows over 32 KB are set aside, and get 128 KB of each turn after the small.
- In the inbox, table writes over 32 KB have a lane of their own, with two entries in flight while
  others are about. It is opt-in, since the namespace depends on order.
- The Rust client sends scans and large writes on a second connection.

A large reply that has begun still holds up its stream until it is sent.

## The frontend's other gaps
Reads keep a position, not a view, and take the newest view when they are answered. So a client that
reads nothing pins no old data. All streams share a budget of 256 MB. Unknown
tables share one refresh each 50 ms. gRPC health asks what `/healthz` asks.

## Not solved
- A refusal is not "at once": 35 to 65 ms at p50 in the quiet runs, where the frontend tolerates 10. We did
  not find where the rest goes. The benchmark itself had 11 to 19 of the 32 cores.
- The referee sends a refused write to another node, so its overload can put five replicas' rounds in
  the log, not one's.
- With all five nodes on **one** shared core, 225,000 ops/s from the referee still ends in a storm of timeouts and closed namespace connections. Before, 5,500
  of 56,250 ops/s were done 5 to 8 s after it; now 52,000 are, but seconds late. On three cores it
  recovered within 5 s and closed no connection. Our guess is that a starved thread looks silent to
  the referee, which then sends everything again; we did not confirm it.
- The ZooKeeper protocol has no way to refuse, so the namespace only stops reading.
- HTTP/2's own buffers, up to 16 MB a connection, are outside the budget.
- A refused unary call still costs its HTTP/2 stream, which is most of a read.
