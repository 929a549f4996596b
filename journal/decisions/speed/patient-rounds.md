# Patient rounds: the fixed cost of a shard

*2027-01-10.* Code: `replica/stack/src/replica/patience.rs` and `read_pace.rs`, and `cadence.rs` and `thrifty.rs` in `log/loglets/src/native`.
65ed07a0 has every design below behind a switch. Its child, a42bf52d, has `scripts/trial`, which sets them in one running cluster in random order.

## The problem
[On 400 servers](../../runs/four-hundred-servers-with-gateways.md) a core did 13,100 calls a second, and twice the load took 1.2 times the cores. `one-shard.json` is what one of those shards gets.
Its p99 was 2.6 ms for reads and 8 for writes, where 5 and 20 are allowed. The goals were 1.25 times its calls a core (the aim was twice), and 1.15 times those of `kestrel.json` at 450,000.

## How we measured
Five nodes of an incremental build on one ext4 disk, with every answer checked. They had nine EPYC cores of a machine whose others were compiling (*shared*), or 19 of a machine that ran nothing else (*own*).
**One setting's cores varied by a fifth on both.** So believe the counts, and the cores only where several trials agree. Pairs are p50/p99 in ms.

## The count, before
`one-shard.json` at e864ecb3, in each second. The quorum is the two followers that are sent each round.

| | the leader | each of the quorum | each of the others |
| --- | --- | --- | --- |
| read rounds; write rounds | 665; 211 | | |
| context switches of loops; of the threads that sync | 2,400; 1,250 | 950; 900 | 240; 550 |
| `epoll_wait`; naps | 4,060; 44 | 1,150 to 1,430; 0 | 360; 0 |
| `send`; `recv` | 4,500; 4,340 | 840; 990 | 100; 160 |
| `timerfd_settime` | 1,710 | 140 | 150 |
| syncs, each with a hand-off there and back | 211 | 120 to 200 | 60 to 100 |
| share of all CPU: loops; the threads that block, mostly in syncs | 45%; 8% | 28%; 17% for all four followers | |

There were 13,800 TCP segments. By the rounds, the leader's sends are 1,330 questions, about 630 stores, and 2,500 batches of replies: one to each of three connections for each round of either kind.
A sync is 150 to 200 µs of the kernel's time and three switches, and about 300 µs with its hand-offs. A wake-up is about 19 µs for the sleeper and 15 for the waker, before the cold caches.

**There were no empty naps, and no hand-offs to apply.** Nearly every row above is a multiple of one of the two rates of rounds.

## The roofline
The calls alone, at the 5.5 µs of [a busy shard's roofline](../../runs/floors-at-afa70e52.md), are 0.15 cores. A read round needs four messages, three wake-ups and three batches of replies, or about 0.2 ms.
A write round needs three syncs and as many messages again, or about 1 ms. The limits allow no fewer than about 330 and 70 of them a second, and the other two followers need 0.03 cores.
That makes **0.32 cores, where 0.9 were used**. It leaves no margin under either limit.

## What was built
- **Patient writes.** A lock is three writes in a row, so the target of 6 ms cannot be raised for all. A database now says which commands *stand alone*, which for tables are the plain and conditional writes.
  While a replica has had no others for 250 ms, its target is 11 ms, and a slow log's least gap is 5 ms where it was 2. A transaction's step, a claim or a forwarded record gets the old gap at once.
- **Patient reads**, likewise: they wait until they are 64, for 2.5 ms at most, and less as the round takes over 0.3 ms. From about 70,000 reads a second nothing changes.
- **In a stream, commits are announced only with a round**, and at least 18 ms apart. The round that goes to all waits for an announcement too.
- **Committed records are synced at once, unless the last sync was under 15 ms ago.** They had waited 15 ms for a timer. So the other two followers wake once for each announcement.

The gaps still grow only while calls keep coming, so a lone caller meets none. All of this only delays work, as a network may. No message and no rule of quorums or order changed, so no model did.

## Each change
Each row adds to the one above. Cores are the median of four phases (shared) and of three (own).

| | shared: cores | switches | segments | reads | writes | own: cores | switches |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 0.91 | 8,970 | 13,980 | 1.5/2.6 | 4.4/9.0 | 1.02 | 11,000 |
| syncs on the last thread that was used (not kept) | 0.88 | 8,370 | 13,820 | 1.5/2.6 | 4.5/9.4 | 0.89 | 10,170 |
| announcements, and syncs with no timer | 0.87 | 8,130 | 13,500 | 1.5/2.6 | 4.5/8.8 | 0.92 | 9,790 |
| patient writes: 110 rounds | 0.80 | 7,250 | 12,110 | 1.6/2.8 | 7.4/13.1 | 0.87 | 8,350 |
| patient reads: 405 rounds | 0.69 | 6,790 | 9,430 | 2.1/3.5 | 7.4/13.2 | 0.79 | 7,600 |

| one change to the last row | shared: cores | reads | writes | own: cores | why not |
| --- | --- | --- | --- | --- | --- |
| the loop sleeps through a gap, deaf to its sockets | 0.65 | 2.3/4.1 | 8.0/14.4 | 0.66 | See below. |
| announcements 45 ms apart | 0.71 | 2.1/3.6 | 7.3/14.0 | 0.70 | An entry would be on only three disks for twice as long. |
| idle followers apply every 100 ms | 0.72 | 2.2/3.6 | 7.4/13.3 | 0.73 | A failover would wait for 3 ms of apply, not 1. |
| a target of 14 ms | 0.69 | 2.1/3.5 | 8.9/16.1 | 0.71 | One slow sync would then miss the limit. |
| read rounds 3 ms apart | 0.77 | 2.4/4.3 | 7.5/13.8 | | No gain showed. |

The patient reads of these rows were priced by their waiting, as told below. At this rate that gives the same gap.

## As kept
`one-shard.json`, with a new cluster for each run, in turn. b0b8f245 has this work and that day's other changes. None of the builds was guided.

| machine; rows; phase | build | cores | reads' p99 | writes' p99 | writes' stall when the leader is killed, ms |
| --- | --- | --- | --- | --- | --- |
| own; 1,000,000; 12 s | 06c95cc3, plain | 0.89, 0.97, 1.10 | 2.6, 2.8, 3.0 | 7.4, 7.6, 8.0 | 35, 41, 43, 49, 47, 46 |
| | b0b8f245, plain | 0.84, 0.85, 0.69 | 4.1, 4.2, 3.8 | 13.1, 13.1, 12.8 | 52, 39, 39, 43, 53, 46 |
| shared; 100,000; 8 s | 06c95cc3, plain | 1.23, 1.25, 1.06 | 2.6, 2.6, 2.5 | 7.6, 8.1, 7.6 | 40, 47, 35 |
| | b0b8f245, plain | 0.96, 0.91, 0.95 | 3.6, 3.6, 3.6 | 12.9, 15.6, 13.5 | 91, 31, 34 |
| the same, while it was busier | e864ecb3 | 1.39, 1.20, 1.29 | 4.3, 3.1, **5.3** | 10.0, 8.6, 10.3 | 36, 33, 35 |
| | this work alone | 1.13, 1.00, 1.11 | **5.5, 5.5, 9.2** | 15.1, 14.1, 18.2 | 44, 36, 69 |

**So the gain is about 1.25 times, which is just at the floor and does not clear it**: the three tables' means give 1.24, 1.26 and 1.20, and their medians 1.15, 1.29 and 1.16. The aim of twice is missed.
The own machine's phases began 3 s after the preload, and may hold some of its compaction. **On a busy host the reads now miss their limit sooner**, since 1 ms of their margin is spent.
We did not trace the stalls of 91 and 69 ms.

| shared, three phases of one cluster each | e864ecb3: cores | reads' p99 | this work: cores | reads' p99 | writes' p99 |
| --- | --- | --- | --- | --- | --- |
| 2 ms between nodes | 1.54, 1.55, 1.53 | 5.2, 4.9, 4.4 | 1.22, 1.15, 1.33 | 5.3, 4.2, 4.3 | 14.5, 13.6, 13.9 |
| five shards | 3.17, 3.44, 3.88 | 2.6, 2.7, 3.5 | 2.12, 2.04, 2.61 | 3.4, 3.5, 3.6 | 12.6, 12.7, 12.7 |

Callers who each wait for their answers, over unary gRPC, did about as many calls a second as before. Three nodes of this work also ran beside two of 06c95cc3 through three failovers, with no wrong answer.

| | e864ecb3 | this work |
| --- | --- | --- |
| one caller's gets; puts | 2,290, 2,440, 2,120; 1,010, 910, 730 | 2,260, 2,160, 1,910; 860, 1,020, 660 |
| 256 callers' gets; puts, in thousands | 67, 63, 52; 41, 41, 34 | 60, 65, 53; 37, 39, 36 |

## What failed
- **Sleeping through the gap** took the leader's loop from 2,400 switches to 780, and its cores from 0.41 to 0.34. But the reads that gather in the sockets are then parsed before their round, and not while they wait.
  The p99 was 5.0 to 5.6 ms in five phases of six on a busy machine, against 4.2 to 4.7. With the gap cut to 2 ms it was 4.0 to 5.4, for no less CPU than that gap takes alone.
  It would also need guards for the node's other ports and shards, and hides when reads arrive, which is how waiting callers are told from a stream.
- **Pricing a patient read round at 120 ms of waiting**, by the old rule, cost 256 callers who each wait for their answers a fifth of their gets: 46,000 and 50,000 a second against 61,000 and 59,000.
  They keep a wide gap busy, and so pass for a stream. A count of reads corrects itself, since so many callers fill a round early. A patient batch of 64 KiB went for the same reason.
- **Direct I/O.** In a test program, a write of 20 KB and its sync took 115 to 141 µs of CPU, against 130 to 155 through the cache, and three switches either way. Catching up would lose the cache.
- **Syncs on the last thread that was used** saved as many switches as the main thread had. Builds with tests give tokio a feature that wakes it after each blocking job, so we think that a release has nothing to gain.
- **`kestrel.json` gained nothing that we could measure.** Its ZooKeeper calls keep it brisk, and at 450,000 both gaps are at their least. There, in three phases each on the own machine:

| | cores | reads' p99 | writes' p99 |
| --- | --- | --- | --- |
| before | 8.7, 10.5, 8.0 | 5.3, 9.7, 5.5 | 14, 22, 14 |
| as kept, with the other thread for syncs | 8.8, 8.1, 8.2 | 11, 4.2, 6.2 | 19, 13, 16 |
| write rounds 3 ms apart | 11.7, 9.2, 7.7 | 14, 11, 5.9 | 26, 21, 16 |
| 4 ms apart | 9.1, 9.2, 8.2 | 8.3, 7.6, 5.3 | 20, 20, 18 |
| 3 ms, and announcements of 1 MB | 7.9, 8.4, 7.7 | 8.0, 15, 6.3 | 17, 22, 16 |
| read rounds 1.2 ms apart | 9.1, 10.2, 8.6 | 32, 7.8, 5.1 | 61, 18, 15 |

Neither limit has room there. At 300,000 the threads that block had 13% of the CPU, and the followers' loops 43%, a quarter of it in `send`, with 147,000 segments a second. Those are mostly ZooKeeper's exchanges, and no round's.

## What it costs
- On a shard with hundreds of table writes a second and nothing else, a write takes 3 ms longer and a read 0.6. A client that makes one write after another there should get half as many done, which we did not time.
- A watcher on a node with no other reads or writes hears of a stream's changes up to 28 ms later, where it was 10. An entry is on only three disks for about as long, where it was 25 ms.

## What stands in the way of twice
The leader has 60% of what is left, and two thirds of that is outside the kernel: calls and apply that run cold, at about three times a busy shard's cost. Syncs have a quarter.
Five shards still take twice the CPU of one. Not built: answers on the asker's connection, which would spare each message between nodes its bare ACK, and rounds of several shards on one grid.
**Nothing here has run on 400 servers**, where an entry takes 12 ms. The least gap should bring a leader there from 350 entries a second to 200, and its read rounds will hardly change, since they are slow.

## Wrong guesses
- That thread hand-offs, naps and chatter would be much of it. Taking out all that we found saved 4% on one machine, and 10% on the other.
- That a new test's stream could come from one other node. A forwarder has eight calls in flight, each until the next commit, so it falls silent during a round, and passes for a caller who waits.
