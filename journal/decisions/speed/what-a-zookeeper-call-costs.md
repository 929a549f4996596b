# What a ZooKeeper call costs, in apply and at a gateway

## The problem
A set took 7.1 µs to apply, which caps the namespace at 140,000 writes a second. `many-clients.json` at 50,000 took 2% more cores than in 0.8.0, with a read p99 just over its 5 ms.
And 60,000 sessions at 225,000 calls a second had a read p99 of 11 to 23 ms, where the floor is 10.

Before is e864ecb3. 4c6f9970 has all the changes below, and switches in the environment for some. Unless said otherwise, **both are incremental builds, which are slower than plain ones, and the machine's other cores were compiling.**
So runs of one build differed by a fifth, and shares of a profile say more than totals. The referee checked every answer, and found none wrong.

## Apply
One node, with 50,000 sets of 100 B a second over 60,000 nodes. The figures are µs a write, from profiles with stacks, in two runs each.

| | before | after |
| --- | --- | --- |
| the namespace: decoding, its rows, its events and its answer | 3.9, 5.1 | 2.7, 3.2 |
| looking ahead and prefetching | | 0.7, 0.8 |
| all of apply, with the layers, the store and answering | 6.3, 8.5 | 6.0, 7.2 |
| the first two rows for ephemeral nodes, made and deleted 15,000 times a second | 9.3, 8.4 | 8.1, 8.4 |
| all of apply for those | 19.3, 17.0 | 18.5, 19.5 |

**The roofline** is about 1 µs a set (*arithmetic*): two rows read and two written at 0.15 each if they are prefetched, and 0.4 for the copies, the hashes and the answer. We are far from it.

| change | own gain |
| --- | --- |
| **[A batch prefetches](../../../replica/stack/src/entry.rs) the rows of 16 commands together**: their nodes, parents and sessions | Waiting for those rows was 18% of apply, and is under 2%. Looking ahead takes 12%, of which 5 are a second decoding. So it gains about 5% |
| **Commands are slices of the entry, a node is encoded once, its data is moved into its event, and a plain path is checked by bytes** | together about 10%. They were not timed apart |

**So a set is about a tenth quicker, and an ephemeral node no quicker.** The wrong guess was that cache misses and allocations were half of the cost. What is left is flat:
no function has over 4%. The totals are decoded and encoded for each command (5%), a row is copied out of the store to be read (4%), and the proposer decodes each answer on the apply thread (14% with the answering).

A create or a delete writes five or six rows, and the store has two fifths of its time. A third of that keeps the new keys in order.
To go further takes fewer rows, and so a new format, or else the store's write on another thread.

A database opts in to prefetching, since a flood of puts would otherwise be decoded twice. It then pays for one header in 16.
Three replicas of 0.8.0 and two of the new build took sets of four sizes, ephemeral nodes, locks and reconnections, and their digests agreed.

## A gateway
`many-clients.json` at 50,000, over five nodes, before:

| | share of the CPU |
| --- | --- |
| the kernel, on clients' sockets | 29% |
| connections and the gateway's end of the stream, outside the kernel | 19% |
| apply | 11% |
| control tasks, syncs, polls and naps | 24% |
| the replica's end of the stream, the streams' sockets and the hub | 12% |

The second row was mostly cache misses, one after another: a call touched about fourteen cold lines, with an atomic instruction or a system call between most of them.
The kernel's work for TCP is the same in every build, so the next figures are samples for each of its samples. That told a tenth apart, where the cores of runs in turn did not.

| | a gateway's own code | all outside the kernel |
| --- | --- | --- |
| before | 0.68, 0.62 | 3.01, 2.72 |
| **A connection keeps its client's name and its drain**, and follows no pointer to them | 0.60, 0.57 | 2.67, 2.67, with apply's changes |
| and **it prefetches its parts when it is woken, as the stream does a batch's inboxes** | 0.49, 0.44 | 2.64, 2.41 |

**Twice the calls a core is out of reach on this path.** The first and the fourth row alone are over half of today's cost.
Not built: prefetching a task's future as it is woken. That first touch is 1.4% of the CPU.

## Renewals held up the barriers
With a timeout of 10 s, 60,000 busy sessions make 12,000 renewals in each of the expiry leader's ticks of 200 ms. Each replica looked its own up in random order, and the leader all of them twice, each in one poll of a control task.
Only one of those runs at a time, and the log and every read barrier need it. By *arithmetic* that is a stall of 3 to 5 ms five times a second, which is just the slowest 1 or 2% of reads. We found it by reading, and did not time the stalls.

Now **a replica sorts its renewals first, and both ends yield after 256**. So does the leader when it puts off the checks of renewed sessions. A long report counts as several that arrive a little later, and only the last has a receipt.
A hash table of the watches would be quicker, but it would stall apply each time that it grew.

`scripts/benchmark sessions 60000 225000 others=6`, on 32 cores, in turn. **The host withheld CPU in every run, and the referees were late.** The p99 is the median of the four referees'.

| | CPU-seconds withheld | cores | reads' p50/p99, ms |
| --- | --- | --- | --- |
| before | 110*, 66, 12 | 14.1, 13.5, 13.6 | 8.8/41, 6.8/32, 4.1/19 |
| with all the changes | 64*, 40*, 34* | 12.4, 12.9, 12.6 | 4.2/16, 4.4/14, 3.9/32 |

Those with a star include another load of 19 s. The last run had one second with a p99 of about 100 ms, which is not traced. **The slices' own gain could not be told from the noise.**
