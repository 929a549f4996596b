# Fewer loops, and honest gaps between read rounds

*2027-01-10.* Code: `base/host/src/real/loops` and `replica/stack/src/replica/read_pace.rs`. It settles what [the write round](the-write-round.md) and [read rounds](read-rounds-of-the-node.md) left open for want of an idle machine.
b3eefb41 has each choice behind a switch, and `scripts/trials scripts/turn1` there repeats every figure on this page.

## How we measured
An idle virtual machine with 32 EPYC cores, whose kernel [packs woken threads](where-a-read-waits.md). Five nodes had 19 cores and the referee 13. It was a plain release build with frame pointers, and data was on disk.
One running cluster took the settings in random order, for 1.5 or 2 s each. A figure is the median of three such phases, or of two at the highest rates. Every answer was checked.
Cores leave out flushes and compaction, and there were no watchers. **One setting's cores varied by up to a tenth**, so believe what several rates agree on. Pairs are p50/p99 in ms.

## Where the CPU goes
`kestrel.json` at 450,000, before these changes, in µs for each call on all five nodes. The sequencer has 7.3 of them, and each follower 2.1.

| cause | µs | of which the kernel |
| --- | --- | --- |
| ZooKeeper's connections, for a tenth of the calls | 3.4 | 2.0 |
| apply, on five replicas, with the store | 2.7 | |
| table calls | 2.3 | 0.1 |
| their sockets and `h2` | 1.2 | 0.6 |
| rounds: control tasks, and peers' sockets | 2.5 | 1.0 |
| loops: queues, naps and polls | 1.9 | 0.4 |
| flushes | 0.7 | 0.2 |
| the log's files | 0.5 | 0.4 |
| proposing, answering and the rest | 0.5 | 0.1 |
| **all** | **15.6** | 4.9 |

The top function is the kernel's waking of another thread (1.0 µs), mostly the referee's. Next come `memmove` (0.9) and the allocator (0.8). None of ours has over 0.12.

## Each change
Each row adds to the one above.

| `kestrel.json` | 200,000: cores | reads | writes | 450,000: cores | reads | writes |
| --- | --- | --- | --- | --- | --- | --- |
| before | 4.32 | 2.6/4.0 | 4.5/9.5 | 8.28 | 2.7/7.6 | 5.5/13.0 |
| the sync's thread acknowledges, and naps end on time | 4.20 | 2.4/3.8 | 4.0/8.8 | 7.70 | 2.8/6.8 | 5.6/15.3 |
| loops are counted by their CPU time | 4.30 | 2.4/3.6 | 4.1/8.9 | 7.48 | 2.8/6.3 | 5.3/12.5 |
| a busy sequencer asks a spare server | 4.36 | 2.3/3.8 | 4.0/9.0 | 7.53 | 2.7/4.6 | 5.2/10.8 |

| the first row against the third | 650,000: cores | reads | 850,000: cores | reads | writes | threads that wait for a core |
| --- | --- | --- | --- | --- | --- | --- |
| before | 10.33 | 3.0/6.0 | 14.55 | 6.0/14.2 | 12.7/27.4 | 5.6 |
| after | 9.77 | 2.9/6.4 | 11.88 | 3.2/6.2 | 6.9/15.1 | 0.1 |

The rule for loops is ec261224's, at 80% and not 85%. It had been left out because it was suspected of costing a sixth of the peak. That came from `seek`, whose steps begin from rest, and from before the rule's last change for surges.
At a steady rate, in phases of 2 s, it does the opposite: the old rule counted a wait for a core as work, so each loop that joined brought on the next. Surges were not timed again, and [the last runs](../../runs/floors-at-afa70e52.md#every-run) leave a doubt about starved machines.

**The standby thread's alarm** was set and cleared at each wake-up of a quiet node. Without any alarm `one-shard.json` took 0.82 cores against 0.95. It is now cleared only after a long wait. That form was not timed by itself.

**The gap between read rounds was not what the pace asked for.** At 200,000 it asked for 0.6 ms and got 1.3, and at 450,000 for 0.4 and got 1.1: a busy loop looks at its timers every 0.4 ms, and then gives clients a head start.
A follower's reads, which set the p99, had gaps of 1.7 ms and then rounds of 0.9, though the two were meant to stay within 2. That limit went by the *least* round trip.
Now the pace makes up for its lateness and goes by the mean round, and its constants are what they seem. It also widens the gap, up to 4 ms, while rounds take much longer than the quickest.
That is for a sequencer that is short of cores, as [on 400 servers](../../runs/where-the-time-goes-on-400-servers.md). None of these three was timed by itself.

**A connection's gathered frames** go into one buffer for each thread. Each turn had allocated one, and then grown it. Those copies were 0.3 µs a call. This was not timed by itself either.

## The hottest memory was in small pages
A node starts without huge pages, and takes them up at its next look after 48 MB. Under a load that is a second later, by when it has 250 MB: all of its tasks, timers and buffers, and its first rows.
The kernel collapses only 100 MB a minute. RocksDB's blocks come from the C library, and never got any. A large node now collapses both, and looks again every minute.

That was too small to see between runs, so we did it from outside to two followers of four in one running cluster, at 80,000 calls a second, and compared their loops' CPU with the others' before and after.

| | the two followers' CPU, in eight clusters |
| --- | --- |
| their data in huge pages | 0.97, 0.99, 0.97, 0.96, 0.93, 0.93, 0.96, 0.93 |
| and then their code, copied to huge pages | 0.94, 0.99, 0.96, 1.01, 0.96, 0.95, 0.97, 0.98 |

The second was not built. It hides the program from profilers, and takes 70 MB. The guided build packs its hot code, which should give most of that.

## What lost
Each row has the first two changes above.

| | 200,000: cores | reads | 450,000: cores | reads | `many-clients.json`, 50,000: cores | reads |
| --- | --- | --- | --- | --- | --- | --- |
| as kept | 4.30 | 2.4/3.6 | 7.48 | 2.8/6.3 | 4.74 | 2.3/5.4 |
| turns of 0.25 ms, not 0.4 | 4.53 | 2.1/3.2 | 8.21 | 2.4/4.5 | | |
| a *doorbell*: a peer's message ends a nap | 5.03 | 2.0/3.3 | 8.10 | 2.4/4.9 | 5.40 | 1.9/4.0 |
| that, with turns of 0.8 ms and wider gaps | 4.47 | 2.2/3.9 | 7.61 | 3.0/6.7 | | |
| the doorbell, and a lone loop reads clients every 0.8 ms | 4.67 | 2.0/3.4 | 8.85 | 2.4/4.2 | | |
| that for up to three loops, with turns of 0.8 ms | 4.44 | 2.7/4.4 | 8.34 | 3.0/8.4 | 4.95 | 2.4/5.7 |
| that, at 1.2 ms | 4.39 | 3.3/5.7 | 8.41 | 3.4/8.6 | 4.86 | 2.3/5.8 |
| at most two loops, in place of counting them | 4.13 | 2.5/4.2 | 8.64 | 3.5/13.1 | | |

**Most lie on one line: 0.3 ms off the median costs 5 to 15% of the CPU.** The limit is on the p99 and the goal is calls a core, so we kept the long turns. A median of 2.0 ms at 200,000 can be had, for 8%.
On `one-shard.json` the doorbell with reads of clients every 1 ms gave 1.2/2.4 against 1.7/3.3, for the same CPU. That is the one place where it was free, and it is not worth 150 lines there.

With 2 ms between nodes, at 50,000, the loops do not nap, so none of this matters. Reads took 3.5/5.8 before, 3.6/5.1 after, and 3.2/5.5 with eight rounds in flight and a doorbell.

## Wrong guesses
- That a doorbell would be free, as it was on a crowded machine. There a woken loop displaces a compiler, and here it wakes a halted virtual core.
- That longer turns would pay for it. Loops that help in a burst then come too late.
