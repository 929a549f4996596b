# Read rounds belong to the node

*2027-01-10.* Code: `log/loglets/src/native/read_rounds`, `replica/stack/src/replica/read_pace.rs` and `base/net/src/link.rs`.
It follows [the read round](the-read-round.md), whose rule it keeps.

## The problem
A profile by cause gave rounds and loops 42% of `kestrel.json` and 51% of `many-clients.json`, at 42 µs for each message between nodes.
One of Kestrel's 80 shards gets so few calls that these fixed costs are nearly all. With reads alone at 28,000 a second, the sequencer ran
1,700 rounds a second for 16 reads each, and those took 0.3 of the cluster's 0.52 cores: **176 µs a round**.

| of a round | µs |
| --- | --- |
| four `send`s and four `recv`s | 45 |
| waking the three nodes | about 45 |
| the links' writers, which yielded four times before each write to gather a turn's frames | 25 |
| the barrier's own tasks, calls and timers | 18 |
| handlers, and the loops' queues | the rest |

So a round could be made a quarter cheaper, and the rest had to come from having fewer.

## What was built
- **One state machine for the node.** Checks, answers and the time go in, and questions come out. A round has a number, one message asks a server about
  all logs, and an answer counts for every check that began before its round. So nothing is tracked for a message, and the next makes up for a lost one.
- **Hedging by the measured round trip**, as TCP times its resends. It was 1 ms whatever the network, so at 2 ms every round asked all four. Servers that are
  far or late are passed by, and timed again every 256 rounds.
- **A pace for each replica.** A gap *g* at *r* reads a second costs *rg²/2* of waiting for each round. A round begins when that reaches 30 ms, which is the
  least waiting for a given number of rounds. That is 0.4 ms at 400,000 reads a second, 0.6 at 180,000, and at most 1.5. The round trip shortens it.
- **Readers who wait for their answers are not paced.** A gap brings them nothing, and would cap each at 670 reads a second. Rounds stay spaced only while reads
  keep coming in the gap's last third. Otherwise one round in 100 ms tries a gap, and a lone reader never meets one.
- **A link writes when no other control task is ready**, in place of four yields.

The old rounds stay as `legacy` until format 8 is final. Every node answers both.

## Each change
Five nodes on three to six Xeon cores, with data in memory, 100,000 rows and every answer checked. **The other cores were compiling, and the host withheld up to a quarter of the CPU.**
One setting's cores varied by a tenth and its p99 severalfold, so believe the counts. def26477 and 33b7b6a8 have the switches.

| change | load | before | after |
| --- | --- | --- | --- |
| the state machine alone | `many-clients.json`, 20,000, side by side | 2.39 cores; 25,500 messages a second | 2.41; 24,100 |
| writers that run last | the same | 2.51 cores | 2.48 |
| the pace | `kestrel.json`, 200,000, three phases each | 4.69 cores; 27,200 messages; median read 2.86 ms | 4.31; 16,700; 3.20 |
| the pace | `one-shard.json`, one run each | 1,415 rounds; 7,200 messages; 1.39 ms | 670; 4,600; 1.90 |
| all three, and exact timers | reads alone, 28,000, side by side | 0.67 cores; 8,500 messages | 0.52; 3,300 |
| hedging by the round trip | `kestrel.json`, 50,000, 2 ms apart | 7.0 messages for each read round, with the writes' | 4.6 |

The pace's "before" has rounds as close as 0.4 ms, where the last release's were 0.8 ms apart. Against that release, `kestrel.json` sends a fifth fewer messages, and we could measure no gain in its CPU.

## Leases beside the rounds
In turn, three runs of 4 s each, with [the write round's changes](the-write-round.md) too. `many-clients.json` had 5,000 sessions.

| load | | cores | median read, ms |
| --- | --- | --- | --- |
| `one-shard.json` | before | 1.02, 1.03, 1.02 | 3.6, 2.3, 2.7 |
| | these rounds | 0.81, 0.77, 0.76 | 3.7, 2.3, 2.0 |
| | leases | 0.70, 0.71, 0.67 | 0.6, 0.7, 0.6 |
| `kestrel.json`, 150,000 | before | 3.55, 3.36, 3.53 | 7.7, 4.0, 3.2 |
| | these rounds | 3.56, 3.49, 3.67 | 8.9, 5.4, 3.1 |
| | leases | 3.37, 3.43, 3.30 | 2.6, 2.0, 2.5 |
| `many-clients.json`, 30,000 | before | 3.24, 3.46, 3.25 | 3.5, 3.3, 4.9 |
| | these rounds | 2.57, 2.67, 3.11 | 3.2, 2.3, 4.5 |

**Leases bound what any read round could still save: a tenth of a quiet shard's CPU, and a twentieth of a busy one's.** They do save latency. The default stays without clocks.
The rest of a quiet shard's cost is its sequencer's turns for clients, and the write rounds.

With 2 ms between nodes the median read took 4.2 ms against 4.3, and the p99 7.4 against 6.1, so **the limit of 5 ms was not met** on that machine. Beside the trip, a read
waits for the referee's batch, for the gap, and for a loop's nap three times.

## The model
`testing/models/src/read_rounds.rs` has a network that loses, delays and repeats, two rounds in flight, seals, and a restart on an old disk. It broke no promise in
3.2 million states. Each of nine weakenings gave a stale read. Three of them are shortcuts that tempted us:

- **A peer's own question counts as its answer.** That would halve the messages, but it may have left before the read arrived.
- **An answer that names no log says that nothing has changed.** It may be the answer to a question about other logs.
- **Without the sequencer, take the last commit point that it gave.**

## The floor of a message
Two processes on two cores each nap for 0.4 ms, read, and send 48 bytes. Two runs, in µs for each message beyond the nap's own 15:

| | in all | `send` | `recv` |
| --- | --- | --- | --- |
| TCP, a connection each way, as our links have | 20, 20 | 8 | 12, since it sends a bare ACK |
| TCP, one connection for both ways | 16, 17 | 13 | 3 |
| UDP | 11, 10 | 10 | 2 |

Under `many-clients.json` our links now take 16 µs a message to write, read and handle it. **So the kernel is what is left.**

## What was not kept
- **A spare server for a busy sequencer** (04470d17, with a test). At 200,000 of `kestrel.json` it took the median read from 3.20 to 2.83 ms, for 11% more messages. Two spares gave 2.80.
  At 2 ms it gave nothing. It came too late to be tried under faults, and **is the next thing to take**.
- **Eight rounds in flight**, in place of four, at 2 ms: a median of 4.0 ms against 4.2, and a p99 of 8.1 against 7.4.
- **One connection for both ways** saves 3 or 4 µs a message, or 2% of `many-clients.json`. Two nodes would have to agree on whose connection to keep,
  [which is where the bugs were](../log/peer-network.md). UDP saves 9 µs, and loses TLS.
- **Questions and answers in the same write as entries** (def26477, `K_MERGE=1`). It saved 8% of the messages under `many-clients.json` (14,100 a second
  against 15,400), 4% under `kestrel.json` and none on one shard. That is about 1% of the CPU, and we could not measure it. Write rounds are two to five times
  as far apart as read rounds, so few coincide. And a read could then wait behind entries in the kernel's buffers, which is what lanes are there to prevent.
  Acknowledgements do share the write.
- **Delayed ACKs on our one-way connections** (not built). A sender whose window is four to ten small packets would stall for 40 ms.
- **A token that goes round two triangles**, sequencer to follower to follower (not built). Six messages would serve all five nodes, where they take twenty.
  But a lap is three hops, and a read waits one and a half laps, which zones 2 ms apart cannot afford.

## Wrong guesses
- That the old rounds' futures and timers were the cost. The state machine by itself changed nothing that we could measure with one shard.
- That half the messages would be much less CPU. On one shard the sequencer still wakes 4,000 times a second, mostly for its clients, and runs with cold caches.

## The idle machine gave no figures
On 32 idle EPYC cores, 2332d771 stopped serving within seconds of `kestrel.json`'s preload, in three runs of three, with no fault, panic or warning. That build has these rounds, the write round's loops
and much else, and the cause was [a miscompiled flag](../../bugs/testing/miscompiled-flag-silenced-nodes.md). Its `scripts/trial-hang` shows it, and its `scripts/trial` has the runs that were meant to follow. One run of 97c10ed1 there:

| | cores | reads' p50; p99, ms | writes' |
| --- | --- | --- | --- |
| `kestrel.json`, 200,000 | 5.06 | 2.21; 3.4 | 6.9; 15.4 |
| `kestrel.json`, 450,000 | 7.70 | 2.48; 5.7 | 7.2; 18.0 |
| `many-clients.json`, 50,000 | 6.20 | 1.85; 5.1 | 5.6; 14.8 |
| `one-shard.json` | 1.41 | 1.07; 1.9 | 4.4; 6.9 |
| `kestrel.json`, 50,000, 2 ms apart | 2.65 | 4.19; 6.6 | 10.3; 25.0 |

At 340,000 a killed sequencer stalled writes for 110 ms, and a paused one for 268.
