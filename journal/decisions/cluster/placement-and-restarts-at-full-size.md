# What 400 servers showed of placement, and a restart of all

*2027-01-10.* Code: `cluster/cluster/src/{placement/layout,map/placing,controller/plan,shard/hot_reads}.rs`, `cluster/serving/src/forward/referrals.rs`, `log/meta/src/client/proxy.rs`.
This follows [the run at full size](../../runs/where-the-time-goes-on-400-servers.md), and [A zone is lost](a-zone-is-lost.md).

## Placement
The first three changes were made after the earlier run on 400 servers, and had stayed in ec261224. **On many machines, only the even founding has been seen since.**

| the run showed | the change |
| --- | --- |
| Founding left 20 nodes empty and 15 with two shards. Two zones were used up first. | Among equal nodes, the zone with the least on its nodes comes first. |
| With neighbouring IDs in one rack, one machine of 15 led three of nine shards. They loaded in 165 s, and the others in 49 to 69. | A new shard is led from the node, and then the rack, that leads fewest. |
| The balancer began 32 moves, many while shards were being filled. | Only a difference in counts moves shards at once. Load alone must have been steady for two minutes, and moves one for each 100 nodes. |
| The machines of the slowest shards were 4 to 7% idle, and no shard spread its reads, since Stratum itself had two fifths of them. | A leader also spreads once its cores are 95% busy with anything. A follower's room is judged in the same way. |

95%, and not the 75% that applies to a node's own work, since machines with one leader were 85% busy on average. To spread all their reads would add read rounds and packets everywhere.
We thought of spreading when a leader sheds calls. But then one client's flood would be passed on to every replica.

## A restart of all
400 nodes on one machine are killed and started under the referee's load. They were not healthy until the load ended. 200 nodes on four cores do the same at 1,000 calls a second,
and are healthy in 7 s at 20. A build that counted messages by name showed two causes.

- **The MetaStore's members were asked 5,000 to 7,000 times a second**, and lost their leader every few seconds. Each relay retried up to 256 operations at once, on all five.
  It now has eight with them at a time, and drops those that have waited for as long as their callers do.
- **Each node met one or two new peers a second, for as long as the load went on.** The referee calls any node once its shard's are slow. Introductions do not stop that,
  since most such peers are useful. Now a node that has lately found any shard silent for 250 ms sends that shard only trials, and dials for a pipeline once in 2 s. It refuses the rest.
  Other callers are forwarded as before, since they may not retry.

400 nodes with 78 shards, at 5,000 calls a second on 32 cores. Each number is one run. All builds were incremental, and all but the first counted messages.

| | all healthy after, s | the longest stall, s | connections by then |
| --- | --- | --- | --- |
| 59003223 | 21.7, 21.1 | 21.0, 20.9 | 102,000, 156,000 |
| refusing only while a shard is silent | 6.3, 21.0, 6.7 | 5.8, 20.5, 5.5 | 36,000, 109,000, 57,000 |
| that, and a node with no map refuses at once (**not kept**) | 19.0 | 18.5 | 116,000 |
| for 5 s afterwards too, with no second try at a stranger, and eight operations at a relay | **4.7, 7.2** | 3.9, 5.5 | 30,000, 43,000 |

The load ends 19 s after the kill. The last three changes came together, so their own gains are not known.

## A zone's return on eight cores is not mended
400 nodes, at 1,000 calls a second, with four clusters side by side. The longest stall, in seconds, against a goal of 2:

| 59003223 | placement alone | the same, counting messages | and eight operations | and referrals | the first rule of referrals | referrals that dial once in 0.5 s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6, 1.5, 15.2 | 14.8, 14.7 | 12.9, 16.9 | 14.8, 16.1 | 13.5 | 13.1, 13.6 | 16.9, 13.9 |

One run of the first kind and one with referrals did not end, and we did not find why. So only 59003223 ever escaped the collapse, in two runs of three. Those ran beside the sixth column, in another sitting.
These few runs do not show whether the even placement makes it likelier, as it may: every node now has a shard, where 20 or more had none.

With 200 nodes on four cores, the machine carried about 32,000 messages a second, and the steady load takes 14,000. In the collapse a quarter were pings. The referee also retried 4,000 calls a second,
and asks each node that it doubts 20 times a second. Even a refusal wakes a process. So we infer that no rule of forwarding can end this one. On machines of their own, the zone returned with no collapse.

## Not built
- **A route in the refusal.** Every client that would understand it already has the routes, and fetches them again after a refusal.
- **Admission by the controller.** Returns are already paced by the log, and no failover may wait for the controller.
- **`disk.headroom`** is asked by a proposer of its own shard's four others, once a second. That is 2% of the messages at 26 calls a second for each shard, and it does not grow with the cluster.
- **The Python client** calls without a pipeline, so referrals do not apply to it. It tries all five replicas before its four contacts, and was left so.
