# Floods stay where they start

It follows [one fair queue](one-fair-queue.md#not-solved). Before is a3b352b3, and after is 5b36ce4e. "Idle" is a machine of 32 cores that ran nothing else, where the two builds took turns.
"Shared" is 14 cores of a machine whose others were compiling, and each such figure is one run. Floods are those of `scripts/floods`, and pairs are p50/p99 in ms.
53d164cc times each queue and poll, and the traces below are its.

## A flood of large rows outlasted its cause
**The wrong guess was that large messages waited at the node for room.** In `large_rows_outlast_flood` the nodes went on refusing 2,500 calls a second, for seven seconds
after the flood, while 20 were made. Those were retries. A client let 1,024 calls back off, whatever their size, and a node must read 200 KB to refuse it.
The Rust client also sent calls that had timed out in its own queue. It counted them as in doubt, and a write in doubt is retried without limit.

Now a write counts as one call for each 32 KiB, in Rust and in Go, and a call that is lost in the queue is taken out of it, as Go's was already.
Writes after the flood took 10 s before, and 8, 18 and 10 ms in three runs after. The two changes were not timed apart. No trace of a flood showed a wait for room.

## Ports and instances take turns
Clients took turns by address, and their connections one by one. So 500 busy sessions left three streams next to nothing, and a crowd of addresses did the same to another port.
A task now belongs to the group of the task that spawned it. Each port's server begins a group, and groups take turns before their clients do.

| 1,200,000 ZooKeeper gets offered to one node on two cores, idle | before | after |
| --- | --- | --- |
| table gets from the same address | 979/3,015, 881/2,949, 338/651 | 2/9, 2/9, 2/10 |
| of which failed | 20%, 23%, none | none |
| puts | 175/356, 153/438, 130/332 | 5/14, 4/14, 6/15 |
| the flood's gets done, in thousands a second | 472, 508, 608 | 395, 525, 379 |

To key a client by its port as well would have been three lines, but does nothing against many addresses. To give the group by the connection would have left out the port's acceptor and hub,
which pace themselves by how long their own turns take to come.

## Writes are paced by lag
The pace allowed nine tenths of the time that applying takes, 2.5 ms a batch. But a batch took 3.3 ms with its fetching and answering. So the pace never held anything back:
eight entries stood before the leader's player, and each read waited 20 ms for them. Gaps now also grow with the player's lag. That alone brought the lag to 4.5 ms.

Followers that lag by 12 ms tell the leader, which heeds the lag that a majority has. To heed any one follower would let a slow or returning one slow the shard.
With six cores for the leader and three for its four followers together, 300,000 puts a second were offered. Before, 267,000 were done, ZooKeeper gets took 2,007/7,504, and reads still had a p99 of 3.6 s
two seconds later. After, those were 128,000, 50/1,794 and 2 ms. **The tail is still seconds**, probably at the slowest follower, whom nobody waits for.

Batches of over 1.5 ms leave the loop, where the limit was 3. That was not timed by itself.

| puts offered a second | | done, in thousands | refused in | table gets | ZooKeeper gets |
| --- | --- | --- | --- | --- | --- |
| 400,000, three nodes, shared | before (the referee ran 261 ms late) | 180 | 136/340 | 153/322 | 807/3,260 |
| 300,000, the same | with groups | 265 | 2/17 | 25/39 | 9/29 |
| 400,000, the same | also paced by lag | 247, 266 | 3/47, 2/18 | 11/39, 8/23 | 5/28, 4/18 |
| 600,000, five nodes on 16 cores, idle | before | (104), 209, 216 | (1,032/1,188), 11/59, 16/58 | (1,040/1,188), 39/82, 42/83 | (45/1,024), 12/56, 13/56 |
| | after | (149), (164), 202 | (135/287), (31/238), 8/62 | (122/262), (35/230), 16/63 | (8/37), (7/29), 6/21 |
| 250,000, five nodes on five cores, shared | before | 109 | 22/107 | 60/111 | 39/122 |
| | with groups, and paced by lag | 100 | 19/133 | 34/85 | 13/58 |

In brackets are runs whose referee was over 100 ms late. Two seconds later the p99s were at most 3 and 7 ms in every idle run after, and in two of three before.

## A queue's waits are judged by kind
On one core, puts stood in a stream's backlog for 2 s. By reading, each get that overtook them ended the count of stale arrivals. Each kind now has its own count, and a test shows that.
That flood was not traced again. The run queue's probe is now one for each instance, so that one's flood sheds no other's calls.

## What lost
| | |
| --- | --- |
| A loop yields its core between tasks, so as not to lose it in the middle of one (53d164cc) | Yielding loops looked held, and up to 55 joined. One core did 7,000 scans a second in place of 36,000 |
| Two or three threads for clients | Gets took 44/102 against 34/85 on five cores, and 12/48 against 8/23 on eight |
| A replica's lanes find overload by their waits too (2c7fd23a) | Two stalls passed for a standing queue, and `what_gathers_in_stalls_is_served` failed |

**`Turns`, `Pacer` and the probe stay**, by reasoning. Each `Turns` limits how many things hold memory or a thread at once, and `Pacer` a rate of large answers or of steps that cannot be cut short.
A fair queue only orders. The probe is all that sheds lone calls. The loops' own waits could replace it, but would then refuse one etcd client that merely has a thousand calls in flight.

## Storms
Nothing was changed for them. These ran on the shared cores, clients included, with the groups and the new pace. None ran on the idle machine.

| | |
| --- | --- |
| 60,000 sessions are back after a restart of all, with none expired | 2.9 and 3.8 s; within 7 on ten cores |
| one change is told to them all, nine times | 0.23 to 0.30 s |
| the bystander meanwhile | 75 to 307 ms, and under 100 in four |
| the bystander of a new listing among 5,000, and of one lock among them, on ten cores | 68 ms; 247 ms |
| 20,000 die, with a timeout of 10 s; their nodes are gone | 12.6 s |
| grants among 500 in 8 s, before | 5,634, 3,356, 3,628, 4,738 |
| the same, after | 4,371, 4,534, 3,878, 4,670 |

So one build's grants vary almost as much as [the loss that was noted](../databases/storms-and-herds.md), though none reached 6,607. The slow expiry there followed a restart, which may have lengthened the timeouts.

## What is left
- **A flood that fills the machine's cores still holds other kinds for tens of milliseconds**, and so do some refusals. Polls of a millisecond were seen to take 20 to 40, since the kernel is then the queue.
  Admitting less than the cores can do should end that, and was not built.
- **So instances on the same servers still miss the limit for reads.** With `TOGETHER=1`, `instances_apart.py` gave the others a p99 of 8.4 to 9.9 ms for reads and 15 for writes, against 11 and 16 to 18 before. On separate servers it passes.
- **A connection's replies are in one line.** Beside 450,000 scans a second, gets on the same connections took 54 to 63 ms at the median, as before, and ZooKeeper gets 1 to 4. That is about the time to read the referee's window of 8 MB.
  Stratum's Rust and Go clients give scans a connection of their own.
- **A ZooKeeper session's calls are in order**, so its reads wait behind its own flood of writes. ZooKeeper 3.7 has a code to refuse with, but programs that pipeline do not expect it.
- **The referee cannot make a flood of large rows.** At 60,000 puts a second, a tenth of them of 200 KB, it ran over a second late, and calls still failed 2 s afterwards, before and after alike.
  In a trace the nodes' backlogs were empty, and their clients' tasks took half a core.
- On four cores that were starved outright, large writes waited in their lanes for up to 2.5 s before they were sent.
