# Storms and herds in the namespace

## The problem
A stress test of a142a9c6, with up to 60,000 sessions that keep the Java client's timing, found that one new instance of a large service stalled everyone for 2 s,
that storms of reconnections expired live sessions, and that creates fell to a third as more sessions wrote. 151918b8, the start here, was much better already:
the drivers of the restart, the burst and the herd passed. But every watcher still scanned the store for itself, and refused writes came back every 20 ms.

## Method
Five nodes and all clients shared ten cores, with data in memory, while the machine's other cores were full. Each figure is one run, unless it lists several.
The *bystander* is 20 sessions with 200 calls a second, and its figure is the slowest call. "After" is 7467090e.

| | 151918b8 | after |
| --- | --- | --- |
| 5,000 watchers have a new listing | 1.48 s | 0.23, 0.36 s |
| the bystander meanwhile | 556 ms | 64, 73 ms |
| grants of one lock among 5,000, in 8 s | 1,259 | 3,073, 2,093 |
| the bystander meanwhile | 375 ms | 93, 214 ms |
| grants among 500 | 6,607 | 3,779 (6,076 with only the listings shared; the cause was not sought) |
| 10,000 watchers; grants among them; the bystander | not run | 1.47 s; 763; 322 ms |
| one change is told to 60,000 | 0.46, 0.52, 0.52 s | 0.27 to 0.44 s, of nine |
| the bystander meanwhile | 305 to 325 ms | 121 to 214 ms |
| all 60,000 are back after a restart of all | 4.6 s | 3.6 s; 6.9 s for 57,000, after other faults |
| 17,000 die, with a timeout of 10 s; their nodes are gone | 11.6 s | 16.2 s (just after that restart; the cause was not sought) |
| creates a second with 60,000 writers; the bystander | 31,000; 3.6 s | 39,800; 2.6 s |
| live sessions of 57,000 that expire when two nodes are killed | not run; 3,018 before that change | 0 |

On 32 cores the two builds ran alternately, three times each. The host withheld 100 to 390 s of CPU in each run of 40 to 50 s, so these settle nothing.

| | 151918b8 | after |
| --- | --- | --- |
| one change is told to 60,000 | 0.85 s to over 1.1 | 0.39 to 0.48, 0.18 to 0.26, 0.23 to 0.25 s |
| the bystander meanwhile | 443 to 1,472 ms | 481 to 703, 49 to 79, 78 to 199 ms |
| back after a restart, with none expired | 6.8, 8.9, 4.6 s | 10.1, 8.2, 4.3 s |
| the bystander of a new listing among 5,000 | 1,261, 1,046, 844 ms | 149, 50, 87 ms |
| grants among 5,000; the bystander | 734, 1,164, 669; 693, 234, 229 ms | 552, 889, 584; 310, 355, 259 ms |

## What was kept
**Listings are kept by path and `pzxid`.** Such an entry is never out of date, so writes do nothing for it, and a reader with an older view finds its own.
One reader scans, and the others wait for it, but for 100 ms at most, since its scan queues behind its own client's reads. Only 16 large answers stand in line
for a thread at once. By itself: the new listing took 0.34 s, and the bystander 52 ms. Grants did not gain (1,101), since each needs a listing of its own.

**A crowd is told first, and heard afterwards.** The hub holds each connection that it has told, and lets the requests in by turns. By itself: told in 0.28 to 0.30 s,
but the last had read again after 0.55 to 0.66 s, in place of 0.48 to 0.53. The size of a turn decides what the bystander feels (a4a166e5 has the settings):

| wakes in a turn | told | the bystander |
| --- | --- | --- |
| 1,024 | 0.27 to 0.30 s | 288 to 347 ms |
| 256 | 0.31 to 0.39 s | 191 to 328 ms |
| 32 | 0.31 to 0.40 s | 62 to 142 ms |

A turn now tells 128, or lets 32 in. A held connection's pings lie unread, so a busy node takes larger turns, for at least 20,000 a second. That gave back some of the gain.

**A full node renews whom it turns away.** Three nodes with 20,000 files each hold 54,000 connections. The other 3,000 clients knocked for 29 s, and kept their sessions.
The first version counted such callers against their client's share, and let them evict others. A test of the port's limit then failed once, and took 82 s where it now takes 16.
A node that is out of files altogether still hears nobody.

**1,024 hellos are under way at once**, and the rest are renewed and wait. A hello's three reads are one. While any wait, [timeouts run slower](../replica/one-clock-for-expiry.md).
This bounds wasted work. It made no storm measurably shorter: a restart is bound by CPU, of which the clients take over a third, and the profile is flat.

**Writes wait in the replica's queue.** Only nearly full disks still refuse one, and then 256 connections try again in each 100 ms. It was not timed by itself.
The bystander of a burst still waits for seconds, since by connection or by address it is the heaviest writer there.

**Sessions spread only if asked to.** The protocol cannot redirect, so the only way is to hang up on healthy clients, and Curator's `LeaderLatch` then steps down.
A client that knows only some of the replicas would be moved for ever. `zookeeper_spreads_sessions` was run only in the simulator.

## What lost
| | |
| --- | --- |
| The newest hello always first (5f1ffc64) | 4,500 hellos timed out while 60,000 joined, against 0 to 1,000 in order of arrival. It is now so only once a client has given up |
| 128 connections taken in a turn, not 16 (5f1ffc64) | 16,000 to 47,000 timeouts in a restart, against 28 to 24,000: new hellos took the CPU from those under way |
| Reading all sessions' rows when the port opens (800355bc) | The guess was that cold rows held the storm up. 3.94 s with it, and 3.98 without |
| 4,096 or 8,192 under way (a4a166e5) | No quicker: 4.0 to 5.7 s |
| Resuming with no log write (reasoned) | That entry is what keeps a write of the old connection from following a read on the new one |
| Larger entries of expiry (reasoned) | 20,000 sessions with six nodes each were gone 7 s after their timeout, with the cores 70% busy, and an entry is bounded by its work anyway |

## What calls cost
An ephemeral node's creation and deletion took 306 and 422 µs of five servers, at 10,000 a second, fixed costs included. About 30% of that is apply, 20% the store's write, and 17% `send`.
The namespace's own largest part is the hub's index of deleted names, at 6%. Nothing was changed for it. Its latency is that of two paced commits in a row.
