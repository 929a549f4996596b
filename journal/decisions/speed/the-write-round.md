# The write round: one cadence, exact timers, and lazy followers

*2027-01-10.* Code: `log/loglets/src/native/cadence.rs`, `thrifty.rs`, `base/host/src/real/loops`, `replica/stack/src/replica/lazy.rs`.
ce4f986d has each choice behind a switch, which its `scripts/trial` sets in one running cluster, in random order.

## How we measured
Five nodes on six Xeon cores and the referee on two, with data in memory and every answer checked. A figure is the median of three or four phases of 1.5 to 3 s.
Cores leave out compaction. **The other cores were compiling**, and one setting's CPU varied by a tenth. Believe counts, medians of latency, and ratios within a table.

## The problem
With [no poll of the clocks](../../replaced-checks/plain-writes-do-not-poll.md), a write took one round trip at the leader and two elsewhere. It still took 5.6 ms on loopback, at 200,000 of `kestrel.json`:

| stage, mean ms | | why |
| --- | --- | --- |
| waiting for a round | 2.0 | The gap was 3.5 ms at any rate, and tokio's timers made it 4. |
| the commit | 1.5 to 2.0 | A store waited for a nap at the follower, its sync's end for another, and the acknowledgement for a third. |
| apply | 0.6 | |
| sockets, queues and the referee | 1.5 | |

Forwarded records shared the leader's round only after an append of 4 KB, so `many-clients.json` made 570 to 700 rounds a second. A round was hedged after 4 ms at most, whatever the distance.

## What was built
- **One cadence for a log.** The sequencer keeps the gap, and its own node's proposer asks for it. That proposer also says when its next entry will come, so forwarded records wait for a known time.
  The gap is the least of the time that 24 KiB take to gather, and 6 ms less the commit's measured time (twice that, for forwarded records). It is at least 2 ms, and only a stream gets one.
- **Timers of 50 µs**, in a map of our own. A nap ends for one.
- **The thread that syncs runs the control tasks that it has woken**, so the acknowledgement waits for no loop.
- **Peers' messages run first in a turn.**
- **A round is hedged 1.5 to 3 ms after the usual commit time.**
- **Other nodes' commands no longer make a node nap.** A follower with no clients napped 1,100 times a second, with nothing to gather.
- **A replica with no readers, writers or events applies every 50 ms**, or as soon as it has 1 ms of work.

No rule of quorums or of order changed, and no message. All of this only delays work, as a network may, so it has no model and waits for no format.

## Each change
`kestrel.json` at 200,000. Each row adds to the one above.

| | cores | write rounds | reads' p50; p99, ms | writes' p50; p99 |
| --- | --- | --- | --- | --- |
| before | 3.89 | 250 | 2.7; 4.5 | 5.6; 12.4 |
| exact timers, and peers first | 4.03 | 235 | 2.5; 4.7 | 5.6; 11.5 |
| the sync thread acknowledges | 4.08 | 234 | 2.6; 4.9 | 5.6; 11.6 |
| the cadence, at 32 KiB | 4.20 | 408 | 2.6; 7.8 | 4.3; 12.7 |

The first rows' gaps had a bound of 4 ms, which hides their gain: the rounds are further apart than before, for the same median. Peers first also made a sixth more read rounds, which are now paced by themselves.

| | before | after |
| --- | --- | --- |
| `many-clients.json` at 40,000: write rounds; cores | 567; 3.37 | 378; 3.14 |
| `one-shard.json`: write rounds; cores; writes' p50 | 233; 1.02; 4.0 ms | 177; 0.97; 5.1 ms |

With read rounds 1.5 ms apart, that shard took 0.86 cores. Without the followers' naps it took 0.75, and with announcements 30 ms apart in their place, 0.79.

With the new read rounds too (b29d34c8), that shard took 0.86 cores. It took 0.98 without lazy apply, and 0.92 if the sync thread did not acknowledge.

Timing each kind of task there showed two that every sync woke twice, only to see whether the disk hangs: the MetaStore's member and the node's look-out. They took 0.05 of those cores.
On a busy disk they now sleep until a write could be overdue. **That change was not timed.** What is left, in cores: table calls with `h2` 0.26, reading peers' sockets 0.09, the log's writer 0.05, and
no other task 0.02. Apply, syncs, sends to peers and the loops themselves are the remaining 0.3.

## The loops: built, and not settled
Both trials' commits have these. `kestrel.json` at 200,000, with the old read rounds:

| | cores | loops that wait for a core | reads' p50; p99, ms | writes' p50; p99 |
| --- | --- | --- | --- | --- |
| as kept | 4.20 | 0.7 | 2.6; 7.8 | 4.3; 12.7 |
| loops are counted by their CPU time, and leave at 80% (ec261224's rule) | 4.07 | 0.2 | 2.7; 4.4 | 4.4; 10.1 |
| that, and a *doorbell*: a peer's message ends a nap | 4.44 | 0.7 | 1.8; 4.4 | 3.7; 8.4 |
| that, and clients' sockets are read only every 0.8 ms | 4.12 | 0.4 | 2.0; 4.3 | 3.8; 8.5 |
| that, with all nodes' turns aligned | 4.13 | 0.6 | 2.2; 6.3 | 4.1; 11.2 |
| as kept, but never napping | 4.06 | 0.5 | 2.5; 7.5 | 4.6; 11.8 |

Counting loops saved 7% of `many-clients.json` (3.14 cores to 2.91). On `one-shard.json` no doorbell or longer nap saved anything (0.90 to 0.95 against 0.86).

**The fourth row meets the goals for both medians, at no cost, and was not kept.** This kernel lacks `sched_vcpu_pack`. The idle machine's has it, and there [woken loops lost](where-a-read-waits.md) although they had won on a shared one.
Our one try on that machine gave no figures. Two trials outran our script's limit of 230 s, and the three after them failed in the referee's preload. **The cause of that is not known.** The script had cut the
message short, and neither that build nor a trial that was ended so reproduced it here. The next step is to run that commit's `scripts/trials` there, with a longer limit.

## Against the goals
- A median write of 4.0 ms at 200,000 is **missed**: 4.3 ms, in memory. The gap has since gone from 2.4 ms to 2.0, which should take off 0.2.
- One round trip at the leader and two elsewhere, with no hedges at 6 ms between nodes, are shown in the simulator only.
- With 2 ms between nodes, at 50,000, the writes' median was 6.1 ms and their p99 16.4, against a goal of 20. The reads' p99 was 9.7, with 1.6 loops waiting for a core. That is one cluster, on crowded cores.
- Two later trials at 200,000 had 5 to 16 loops waiting for a core, and medians of 12 ms to over a second with every setting. They say nothing of the design.
- The highest rates and the stalls of a failover were **not measured** for this work.

## Quicker rounds, or cheaper ones
A write round costs about 1 ms of CPU on the five nodes, so 160 more a second take 0.15 cores, and save a write 1.3 ms. That is 4% of a busy shard's CPU, and would be a fifth of a quiet one's.
So neither wins everywhere, and the gap follows the rate: a busy shard gets quick rounds and a quiet one cheap rounds.

## Reasoned, and not built
- **One and a half trips from a follower**, by sending it the acknowledgements too. A seal that the sequencer vouches for ends at the sequencer's own commit point, so a follower that counted for itself could answer
  a write that the seal then drops. It needs a weaker seal, which would wait for more disks.
- **Announcing commits every 30 ms**, in place of a lazy player. It would leave entries on three disks for longer, and delay watchers.
- **Timing a follower's forwards to the round.** By estimate 3% of `many-clients.json`. A plain gap of 2.5 ms there gave 2%, within the noise.

## Wrong guesses
- That naps were the loops' cost. They are 0.4 of 17 µs a call. The cost is that all code runs cold: a control task's poll takes 3 µs, and apply 5 µs for each command, with no function over 7% of it.
- That the first timers were right. A loop spun while a timer was due and another loop had the reactor. And they ran on the boot clock, where tokio's run on the monotonic one.
- That huge pages for the program's code would matter. They saved 3 to 5% (3.17 cores to 3.06, and 3.29 to 3.11), and were not built, since a profile-guided build packs that code anyway.

## Checks that moved
`base/host/tests/host/pace.rs` tested the stretch of `Pace`, which the cadence has replaced. Its three tests are now in `cadence.rs`, with the same senders and the same bounds on rounds and on lost requests.
A heavy stream's batch is bounded in bytes, where it was 128 requests.

## Taken out since
The sync thread no longer acknowledges. In a plain release build that part met [a bug of the compiler](../../bugs/testing/miscompiled-flag-silenced-nodes.md), and nodes fell silent. Figures above that include it are of incremental builds. Its code is in efc66ce0.
