# Leaders leave crowded machines, and clients leave lost leaders

*2027-01-10.* Code: `cluster/cluster/src/shard/{busyness,crowding}.rs`, `clients/rust/src/routes.rs`, `clients/go/routes.go`, `base/host/src/real/watermark.rs`.
This follows [400 servers with gateways](../../runs/four-hundred-servers-with-gateways.md).

## A shard is as slow as its leader's machine
After a zone had been lost and had returned, these were some of the 78 shards, from the slowest down. The leader's own process had under half of its machine in all of them.

| rank | reads' p99, ms | its leader's machine: idle | withheld | leaders | the idlest follower's machine: idle |
| --- | --- | --- | --- | --- | --- |
| 1 | 946 | 12% | 41% | 1 | 85% |
| 2, 3 | 664, 530 | 7% | 38% | 2 | 55%, 56% |
| 8 | 274 | 7% | 12% | 2 | 63% |
| 31 | 118 | 11% | 8% | 1 | 73% |
| 41 | 98 | 20% | 6% | 1 | 69% |
| 61 | 62 | 21% | 4% | 1 | 75% |
| 76 | 49 | 28% | 1% | 1 | 62% |

Sixteen of the eighteen slowest had a follower that was over half idle.

| option | what it would do | |
| --- | --- | --- |
| Spread reads from 88% busy, not 95 | The leader keeps every client's writes and a fifth of the reads, so it gets nearly as many packets. With all reads spread, leaders' machines were 11% idle, where they had been 16%. | measured, and worse |
| Send the reads to one roomy follower | It takes most packets off the leader, with no seal. But the map must name that follower, and the log stays on the full machine. | not built |
| A failover prefers the rack that leads fewest | It avoids about half of the pairs, by our estimate, since shards that fail together choose alike. It does nothing for a slow machine. | not built |
| A busy node says so in the failover's survey | That outranks the incumbent and a partial partition, so every seal would move a busy leader. | not built |
| **A crowded leader hands over to a roomy follower** | It mends pairs, neighbours and hypervisors alike, two to four seconds late, for one seal. | kept |

The work that leading brings may itself fill a machine, and then the lead would go round for ever. So a node that has given one away is unfit to take one for two minutes, which the controller also heeds.
A shard then comes to rest after four seals, on the last that it tried, which may not be the best. A node that fills its cores by itself spreads its reads as before, since any other would be as full.

Wrong guess: that the share of time in which threads wait for a core would tell better. It was 58% on the best leaders' machines, and 82% on the worst.

## A lost zone takes more leaders than a client had detours
A client may dial eight replicas because better ones fail, and then one a second. That keeps an overload from making a mesh. The zone took 22 leaders.
For each of those shards, the quickest of 32 clients wrote again after about 0.6 s, the median one after 1.6 s, and the slowest after 2.5 s, when its routes came. Two shards, which got the first detours, had a median of 0.7 s.

Now the second replica of a shard whose first is silent is outside the budget. Routes already name one in another zone second. At worst that doubles a client's connections, and a mere refusal earns nothing.
The Python client has no such budget, and is unchanged.

## On 400 servers
One run had neither change, and [one had both](../../runs/four-hundred-servers-with-gateways.md#the-second-answer), on slower machines. So the times are no fair comparison, and the counts are a rough one.

| | 753d9c29 | 3b4fd97f |
| --- | --- | --- |
| the 22 shards whose leaders were lost: writes' stall at the quickest client, s | 0.6 | 1.0 |
| at the median client; the third quartile; the slowest | 1.7; 2.1; 2.5 | 1.3; 1.3; 2.0 |
| of those shards' clients, the share that stalled for over 2 s | 34% | 5% |
| machines with two leaders, 45 s after the zone's return | 12 | 1 |
| withheld from the machines of one leader; of none | 9%; 9% | 12%; 22% |
| machines with two or three leaders after the bulk load | 1 | **16** |
| calls shed without the zone | 499,000 | 521,000 |

**The stand-in does what it should**: the median client is 0.3 s behind the quickest, and was 1.0. **The handovers part the pairs and find the better machines, but no shorter tail was shown.**
Without a zone there is too little room to go to. Nor did they come wholly to rest, since what is withheld keeps changing: there were 98 among 79 shards in the five minutes of faults and overload.

**They did harm in the bulk load, which we had not foreseen.** Every replica is then as busy as its leader, and seems roomy only while its own shards pause or once they are full. 123 handovers spoiled the even founding,
and it took 78 more to undo most of that once reads began. Now only a shard with more reads than writes moves. That rule has not run at this size.

`scripts/benchmark crowded` and `lost_zone` would show each change alone. They have run only on a full machine, where their figures were noise.

## Not built
- **A route in a refusal.** A lost leader refuses nothing, and any live replica serves the call.
- **Admission of returning nodes by the controller.** In the first run 132 returned under load, and no call of a table failed or was shed.
- **Nodes that share a disk still each count all of its room.** A claim would have to be a file, so that other processes see it, and shrink as its snapshot grows.
- **A budget of retries for Python.** It was in neither run.

## Each start opened every node's watermarks
In a profile of a zone's return among 400 nodes on one machine, a third of the returning nodes' CPU went to opening files. Past 256 files, each of a node's six watermarks swept all 2,400.
Now only a new file sweeps, and only at each multiple of 256. In their first two seconds, 134 returning nodes used 8.0 core-seconds before, and 3.9 after, in one run each on a busy machine.

## Large clusters on eight cores
These are plain builds, on eight cores of a machine that was full of other work. `scripts/benchmark fleet 400 freeze:1000 shards=80` freezes a zone and starts it again, and the goal is 2 s.

| | the longest stall of each run, s |
| --- | --- |
| 59003223, [in another sitting](placement-and-restarts-at-full-size.md#a-zones-return-on-eight-cores-is-not-mended) | 0.6, 1.5, 15.2 |
| 753d9c29 | 0.6, 12.5, 0.9, 14.8, 1.3 |
| an incremental build with the sweep mended, which counted messages, while other clusters shared those cores | one did not end in 100 s; 26.7 |
| 3b4fd97f | 1.1, 0.7, 1.1 |

So 753d9c29 escapes the collapse about as often as 59003223 did, and we see no regression. The first of its runs had a steady step before it.
**The last three runs meet the goal, but the builds did not take turns, and the collapse is still there when cores are short.** In it, pings and their answers are half of all messages, and no other kind is over a sixth.
The referee avoids a node that was slow until one fixed row can be read through it, and meanwhile calls any other. So we infer that only spare cores keep it away.

**A thousand nodes do not fit on eight cores**, which was the aim. Their floors are for 32 idle ones. With 3b4fd97f:

| | |
| --- | --- |
| `kestrel-small`, 10,000 calls a second | all done on 5.9 and 5.5 cores, with a p99 of 27 and 48 ms for reads, against 5 |
| `failover`, 20,000 a second | did 5,500 a second, and stalled for 37 s |
| a table on 200 shards, 10,000 a second, and a leader's death | filled the cores, and was not healthy before we ended it |

Four further runs had no result after 80 s or more, and were ended.
