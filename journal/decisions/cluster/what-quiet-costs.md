# What quiet costs, and a saturated machine

*2027-01-08.* Code: `base/net/src/{pings,pace}.rs`, `Host::tick`. The start was 151918b8.

## The problem
A thousand idle nodes took 3.6 cores. `strace` of one showed 41 wake-ups a second, at about 75 µs each. Half were a dozen unrelated timers, each of which
woke the loop twice or more, as tokio's wheel moves a timer down its levels. The rest were pings, sent both ways on every link.

## The changes
- **Periodic looks share a tick.** Slack in the timers themselves would need no caller changed, but a sleep may not end early, so periods would drift apart again.
- **Of two nodes that watch each other, one pings.** A change of incarnation or disk is therefore pushed.
- **A reply counts as a pong**, and any frame puts a ping off. Counting every frame as proof would hide a one-way cut. A peer that stops hearing us pings,
  and our own ping goes with the pong, so both sides still find such a cut in 0.6 s.
- **A peer that is gone is pinged after 1, 2, 4 and then every 8 s.** We first held back every dial. That failed the test that nothing is lost on the way to a
  node that has just come back, so real messages still dial at once.
- Not tried: one phase for all nodes. It would save more on one machine, and make a burst there every second.

100 nodes and 21 shards on a busy machine, one run each. The changes were not timed apart.

| | before | after |
| --- | --- | --- |
| idle: cores; packets a second; wake-ups a node | 0.36; 4,500; 49 | 0.24; 2,740; 24 |
| packets for each of 50 gets a second | 52 | 18 |
| dials a second, 1 s and 13 s after a zone of 33 died | 366, 253 | 188, 75 |

## A saturated machine
400 nodes on ten cores lose a zone at 1,000 ops/s, and get it back 16 s later. The servers take five cores before the fault, and the load generator two after it.

- The MetaStore's members, and the sequencer of one shard, are each called by hundreds of nodes, and get no more of a core than any other. They were found silent
  hundreds of times a second, and each caller then tried the next member.
- A client that finds a node slow calls any other, which forwards. That made 3,000 new connections a second, and each pair then pinged for 15 s.

So a node's patience now also grows with the lateness of its own timers, up to eight times, and the MetaStore's limits and the turns to seal follow it.
The target of a forwarded call is watched for 3 s.

The zone's return was worse than its loss: 200 ms after a node came back, every other server of its shards asked the MetaStore for a segment with it.
They now leave that to the node itself for 3 s.

One run each, with other changes of the day in the later builds. A second run of the first build, under a profiler, collapsed for 24 s.

| build | worst p99 of a second after the loss | longest stall, which came at the return | the MetaStore's leader at the return |
| --- | --- | --- | --- |
| with the changes for quiet only | 3.9 s | 11.2 s | lost for 8 s |
| and patience, and brief watches (09700164) | 0.5 s | 9.9 s | lost twice |
| and 3 s for the node that returns (067eae88) | 0.7 s | 3.3 s, and no call failed | kept |

**The return still misses the goal of 2 s.** Not built: asking the MetaStore through the relays, which would spare its leader hundreds of handshakes.
