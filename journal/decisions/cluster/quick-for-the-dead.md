# Quick for the dead, patient with the slow

*2027-01-08.* Code: `base/net/src/{health,pings,leaders,pace}.rs`, `cluster/cluster/src/stalls/handover.rs`, `stratum/node/src/free_memory.rs`.
Tests: `testing/sim/src/stack/failovers.rs`. The start was 151918b8.

## The problem
A killed leader stalled its shard for over 200 ms at peak, and a paused or cut-off one for 640 to 770 ms. The ZooKeeper clients of a cut-off node stayed
there for 3.5 s. The nodes' logs gave these timelines:

| fault | until the others know | survey, seal and swap | what else |
| --- | --- | --- | --- |
| kill, a node of 450 MB | 42 ms | 6 ms to the seal | |
| kill, a node of 1.7 GB | 112 to 197 ms | 6 ms to the seal | |
| pause or cut | 500 to 590 ms | 5 ms to the seal | up to 50 ms for a turn, since nodes found out at different times |

## A kill: the time was the kernel's
Linux unmaps a dying process before it closes its sockets. We timed a socket of our own to the victim: it closed 112, 169 and 197 ms after `kill -9`.
Only 10 to 40% of the leader's memory was in huge pages.

| guess or change | in huge pages, of about 1.5 GB |
| --- | --- |
| Wrong guess: huge pages are switched on too late. We grew the node and waited first. | no change |
| The allocator never purges. | 85%, at the same size |
| It purges only whole huge pages. (Our first try of this set 2,048 bytes, and showed nothing.) | 60% |
| **That from 192 MB on, and eager purging ends once the node is large.** | 85%; the socket closed after 60 ms |

The keeper slept for five seconds after it made the allocator eager, and so missed that the node had grown large. A purge that had been scheduled under
the short delay also still ran afterwards. About 200 MB from the node's first second, and 140 MB of RocksDB's, stay in small pages.

Not built: `MADV_COLLAPSE` needs `unsafe`. A second process that shuts the sockets down would need every client's socket too.
A node of many gigabytes is found as a paused one is, if that is sooner.

## A pause or a cut: followers compare notes
| option | for | against |
| --- | --- | --- |
| Every peer is silent after 200 ms. | One constant. | Silence also refuses calls, drops connections and deposes the MetaStore's leader. A crowded machine would do all that often. |
| A fourth state, "late", in the survey's answer. | No new message. | a142a9c6 drops a connection over a field that it does not know. The log and the MetaStore would each need a policy for it. |
| **A leader is silent once a majority of its group says that a ping is overdue.** | The record keeps its states, so the log, the MetaStore and routing all gain with no change. A cut-off node gets no such reports, and stays patient. | It helps only where most of the group is busy, or is told to look. |

A ping is overdue after 150 ms, or six times the longest recent round trip or lateness of the node's own timer. We did not try 100 ms: the clients leave a
silent node after 250 ms, so they would not have seen it. In the simulator the stall is 217 to 256 ms, whether or not the node leads the MetaStore.

A cut-off node sends its ZooKeeper clients away, and ends etcd's watches, once most of its log's servers have been silent for 250 ms. Servers that are gone
do not count, since no other node would be better off. At 150,000 ops/s the namespace was bad for 1 s in place of 3.5.
**A paused node cannot send anybody away**, so its ZooKeeper clients still wait for their own timeouts.

## A hung disk
The others go on committing, so the shard stalls only once the leader's write buffers are full. With ext4 frozen at 300,000 ops/s, the longest stalls were
193 ms, and 29 ms when the node also led the MetaStore (one run each). Both were ended by the old rule of 3 s. For faster writers, a leader now also hands
over once its replica lags by 100 ms while a write has taken 200. That rule did not fire in those runs. Stepping down still takes 3 s, since it sends every
session away.

## Runs
The longest stall of reads or writes, in ms. Five nodes and the load had 14 cores of a busy machine. Each figure is one run. **None is from an idle machine:**
our one try there failed, since it had no `nft` for the cut.

| | no fault | seal | pause | cut | kill |
| --- | --- | --- | --- | --- | --- |
| 151918b8; 150,000 ops/s, 50,000 rows | | 9 | 768 | 690 | 100 |
| the first changes; the same | | | 284 | 277 | 67 |
| 067eae88; 250,000 ops/s, and the node leads the MetaStore too | | | 270 | 275 | 66 |
| 151918b8; `kestrel.json` at 360,000 | 41, 98 | 162 | 715 | 623 | 208 |
| 067eae88; the same | 39 to 191 | 325, 43, 33 | 283, 281, 280 | 287, 306, 310 | 170, 158, 158 |

In the last two rows the machine's load was over 100, and it stalled with no fault. **So 100 ms for a kill at peak, and 50 for a seal, are not shown.**

A follower, at 300,000 ops/s (09700164, one run): the rate held throughout. The tables' p99 for reads and writes was 6 and 11 ms with no fault, and the same while it
was dead or returning. It was 16 and 21 ms while it was paused, and 98 and 117 ms in the 3 s after it woke. We have not found why.

## One policy of handover
Stopping had its own question, choice of successor and constants. It is now one more cause in `handover.rs`.
The watchdog, which only reports, and the loglet's monitor, which followers run, are still apart from it.

## Four old bugs that the new timing met
- **A seed that nobody could replace** (`meta` simulation, seed 56). One attempt at refounding installed its seed on two members, and the other three then
  resumed without those. Both seeds ended at one index, so the two stopped and reported two histories. No write was lost. Such a member now [drops its seed](#why-a-seed-may-be-dropped).
- **Crawling disks sealed each other out.** They hang in turns, so two can be bad for ten seconds on end. A crawling disk no longer counts as able.
- **A receiver waited a minute for a snapshot** (`wide`, seed 7). We infer that its donor had a hung disk and no log, and so made no timed write. A donor now
  probes its disk while it lends. That change also moves the seed's timing, so its passing proves little.
- **`resume` reported a wait for an instance that was never opened** (`instances`, seed 29). Status leaves such a shard out, so the run wiped all of its nodes.
  `resume` now leaves it out too.

### Why a seed may be dropped
This is reasoned, and not modelled. Member M holds only seed S, of ballot B. A leader L of a higher ballot sends a log ID that cannot be in one log with S.
M empties its log, keeps its vote, and draws a new ID.

1. L's log does not come from S, and L was elected after B was pledged. B's pledges ended the lives of a majority, so L comes from a later seed, T.
2. T was made from the best log of those who pledged it. Had M pledged while it held S, that log would have ended no earlier than S.
   So it is either after S, against 1, or from a seed later still, to which the same applies. Some refounding therefore went on without M, and counted it as lost.
3. Within the promise, that refounding's seed has every committed write, by the rule of refounding. So S has no committed write that L lacks.
4. M's old ID votes in no membership of L's, and its new one has promised nothing. M is now an empty disk, which it was already counted as.

If more disks were lost than is promised, S may have held the last copy of a write, and no alarm is raised. That was already so when a snapshot replaced a
bare seed. A member with any entry after its seed still stops, since that seed had a leader.
