# Failures at peak

*2027-01-08.* This follows [Quick for the dead](quick-for-the-dead.md), whose figures were all from a busy machine. The start was a3b352b3, and "after" is f2cf786a.
Code: `stratum/src/node/huge_pages.rs`, `replica/store/src/buffered/warm_up.rs`, `cluster/cluster/src/stalls/starvation.rs`.

Unless it says otherwise, a figure is from `kestrel.json` at 390,000 ops/s, on an idle machine of 32 cores, 13 of them the referee's. Five nodes shared one disk.
A copy of the referee noted each millisecond's answers, and had more faults. The two builds ran in different sittings, and not in turn. No answer was wrong.

## A kill
| ms after `kill -9` | before: six kills in two runs | after: nine in three |
| --- | --- | --- |
| the others find it gone | 48 to 93 | 22 to 37 |
| the namespace takes writes | 65 to 119 | 36 to 58 |
| **the longest stall, which is of the table's writes** | 81, 97, 106, 108, 113, 145 | 51, 57, 59, 63, 64, 66, 66, 68, 75 |
| reads' p99 in that second and the next, if the successor had lately restarted | 270 and 35; 272 and 34 | 43 and 8; 41 and 12; 48 and 9 |

The host withheld CPU in the run with 66, 68 and 75. A planned seal stalled for 13 and 16 ms, and SIGTERM for 15 and 20, before any change. The stopped node's return gave 15 and 50.

**Most of it was still the kernel's.** A process that only holds memory closes its pipe 73 to 84 ms after it is killed with 400 MB of small pages, and after 8 to 18 ms with 1,500 MB of huge ones.
A leader had 285 to 740 MB of small pages, and now has 100 to 260.

| change | small pages, in one run each on a busy machine |
| --- | --- |
| none | 407 MB |
| mimalloc overrides `malloc`, so RocksDB's memory is its too | 190 MB |
| The node looks at its size as writes come, and not each second. It had reached 137 MB before it took up huge pages, and now reaches 50. | 290 and 630 MB, but that machine had run out of huge pages |
| It purges only whole huge pages from 192 MB on. That was meant already, but was set only after a large message. | not measured alone |

**The override was taken out again.** With it the program crashed at its start under libfaketime, which two tests use. We infer that each calls the other as it starts.
f2cf786a has it, so the figures above are better than the present build's, by what RocksDB's small pages cost.

Not built: a second process that shares the node's memory, so that the sockets close before any of it is freed. That would also serve nodes of tens of gigabytes. It needs `unsafe`, as `MADV_COLLAPSE` does.

**The first to notice asks again.** If the others had yet to find the sequencer gone, it waited 200 ms, and the next in line acted after 50. It now asks after 2, 4, 8 ms and so on. This was found by reading, and its gain was not measured.

**A restarted follower stayed cold,** since tables' reads go to the sequencer. After a rolling restart every node is so, and choosing a warm successor would not help.
So a store fills its cache when it is opened or installed, in the order of its keys, until the cache is full. For a store much larger than memory that helps little. It would need the leader's list of hot keys.

## Followers and slow nodes
The p99 of the table's reads and writes, in ms, in two runs of a3b352b3. The rate held in all, but for the paused node's own clients, who lost 0.4% of all calls.

| | first run | second run |
| --- | --- | --- |
| no fault, in the first 3 s | 5.7, 14 | 4.8, 11 |
| a follower is killed | 8.2, 17 | 4.7, 15 |
| it returns | 5.1, 12 | 4.3, 11 |
| it is paused for 4 s | 4.3, 11 | 3.9, 10 |
| **it wakes** | 18, 26 | 12, 18 |
| **it is wiped**, on the disk that all share | 7.6, 45 | 5.7, 24 |
| it returns empty | 7.9, 15 | 7.5, 15 |
| a follower's syncs take 50 ms, and each thread's writes 20 MB/s | 3.9, 10 | 3.9, 11 |
| the sequencer's do | 3.8, 10 | 3.8, 10 |
| the sequencer's syncs hang; the longest stalls were 19 and 25 ms | 4.9, 12 | 7.6, 14 |
| a follower is stopped for 70 ms of each 100 | 4.3, 11 | 4.6, 11 |

- Over all calls, a paused follower makes the p99 over 2 s, and one that is stopped by turns 40 to 70 ms. Its ZooKeeper sessions send 2% of them, and only their own timeouts move them.
- When it wakes, about 20,000 calls that those clients had held are answered in 200 ms, and the table's calls wait meanwhile. We did not find whether they wait in the referee or in the nodes.

### A sequencer that is kept from its cores
Stopped for 70 ms of each 100, it answered every ping and was never replaced. On a busy machine at 250,000 ops/s, reads' p99 was 449, 549, 856 and 950 ms in the four seconds.

| sensor | |
| --- | --- |
| the lateness of the pings' ticks, which the node has already | Those ticks lengthen as they come late, and may fall into step with the stops. |
| followers time their round trips | They cannot tell a starved leader from a flooded one. |
| **a busy leader times a 20 ms timer, and has its followers do so once it is in doubt** | An idle node pays nothing. Its own use of CPU shows whether its load is the cause. |

At peak the p99 is now 165, 352, 5 and 5 ms, and in another run 170, 220, 7 and 5. Where the host withheld CPU too, it was 922, 2,310, 187 and 7.
The node does not step down, which would send its ZooKeeper clients away: a false alarm would then cost a storm, and not only a seal.

## The watchdog and the monitor stay apart
Both read the one record of health. The monitor belongs to one kind of loglet, and asks for a seal. The watchdog serves every kind, knows the replica, and only reports.
All that they share is a dozen lines that count ticks, so to fold them would delete nothing.
