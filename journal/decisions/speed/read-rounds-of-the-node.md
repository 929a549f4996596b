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
