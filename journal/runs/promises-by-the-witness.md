# The promises, checked by the witness

By an independent checker, a model that wrote none of Stratum's code. It ran [the witness](../../testing/witness/README.md) on plain release builds.
[The list of promises](../../testing/PROMISES.md) has each verdict.

**No acknowledged write was lost, and no answer was wrong.** Every promise that the list marks as broken is a known issue.

## The scenes at 9a19a819
All nodes and clients shared 16 cores of a crowded machine, so no figure here is a benchmark. Disks were ext4 in memory, and a loss of power shut them down unflushed.
The first scene ran by itself, and the others side by side. The whole check took under six minutes.

| scene | calls a second beside the record: offered, done | calls recorded | faults, and what an operator did meanwhile |
| --- | --- | --- | --- |
| `heavy` | 250,000, 172,027 | 42,506 | 1 `kill`, 1 `term`, 2 `pause`, 2 `cut`, 2 `power_cut`, 1 `empty_disk`, 1 `old_disk`, 7 `seal`, 6 `split`, 4 `index`, 2 `restore` |
| `outages` | 50,000, 10,326 | 47,883 | 1 `cut`, 2 `kill_most`, 2 `pause_most`, 2 `blackout`, 1 `resume`, 1 `seal`, 1 `split`, 1 `index`, 2 `lease`, 1 `restore_tables`, 2 `restore` |
| `gateways` | none | 166,614 | 2 `kill`, 1 `term`, 1 `pause`, 1 `cut`, 2 `kill_gateway`, 1 `term_gateway`, 2 `pause_gateway`, 1 `cut_gateway`, 1 `kill_replica`, 3 `slow_replica`, 1 `empty_disk`, 1 `seal`, 6 `split`, 5 `move`, 2 `restore`, 3 `rate_quota`, 3 `space_quota` |
| `upgrade` | none | 102,607 | 3 `kill`, 4 `pause`, 4 `cut`, 1 `remove`, 4 `split`, 5 `move`, 1 `drain`, 2 `restore_tables`, 2 `restore`, 1 `upgrade` |
| `disks` | 10,000, 6,325 | 56,902 | 1 `full_disk`, 1 `hung_disk`, 1 `failed_sync`, 1 `kill_donor`, 1 `kill_auditors`, 1 `damage_donor`, 10 `seal`, 20 `switch`, 1 `restore` |
| `seal-storm` | 50,000, 50,000 and 50,000 | | the referee's own |
| `lease-pause` | 100,000, 98,977 and 99,886 | | the referee's own |
| `majority-loss` | 100,000, 78,211 and 80,136 | | the referee's own |

- `gateways` raised one alarm, which was [the checker's mistake](../replaced-checks/a-resumed-watch-from-now.md). That record was judged again, and held.
- `heavy` ran once more when the machine was quieter. It held with **249,954 calls a second** done, and 115,892 recorded.
- The same eight scenes held at 882d1703, with 405,517 calls recorded, and 249,305 a second done in `heavy`.
- `everything` has TLS, gateways, rows beyond memory and losses of power at once. It held each time. Of 230,000 calls a second it did 95,738 and 165,466 at 882d1703, and **228,165** at 9a19a819, when the machine was quieter.

## The other checks
At 9a19a819 only the 12 cases, kazoo beside dying replicas, and both runs of Patroni were repeated. All passed.

| | at 3c680dcc | at 882d1703 |
| --- | --- | --- |
| The audit's 35 scenarios | all held | not run |
| `testing/promises/run` | 35 of 39, then 2 more once their scripts were mended; see below | the 16 that were run passed |
| The long suite's four timed scripts of bugs | passed | not run |
| The customer's 12 cases | passed | passed |
| The customer's other promises | 27 of 32; see below | not run |
| kazoo: at a replica's node, at a gateway, and there while replicas are killed | 297 of 297 each | the same |
| Patroni on ZooKeeper and on etcd, while gateways are killed | 5 of 5 each | the same |
| kube-apiserver: at replicas' nodes, at gateways while replicas are killed, and while gateways are | 15 of 15 each | 15, 15 and 14 |

### What failed, and why

| check | cause | what stands in its place |
| --- | --- | --- |
| `restore_points` | The script was wrong: it [froze the machine's disk](../replaced-checks/recorders-that-the-witness-covers.md). | the mended script |
| `grown_first_node_loses_its_whole_machine` | Outdated by [`--may-grow`](../replaced-checks/a-first-node-that-waits.md). | the mended script |
| `instances_apart` | It judges rates and latencies on cores of its own, and had none. | nothing |
| `power_in_bulk` | No promise was broken, but its scenarios had one and two rejected multis, where they want three. Its cores were starved. | It passed at 882d1703. |
| The customer's `power` | Its scenario `power-growth` founds a cluster without `--may-grow`, so nothing can join. The other four held. | That scenario on today's audit, with `resume_after`. It held. |
| The customer's `unsynced` and `calendars` | Three scenarios restore to a time between two restore points, which now takes `--yes`. The other eleven held. | Those three on today's audit, which restores the point that `verify` names. They held. |
| The customer's `divergence` and `divergence-young` | [Known](../replaced-checks/divergence-check.md): they cannot plant their damage. | `flipped_bit`, which passed |
| kube-apiserver's `TestManyLargeSecrets` | A list's connection was reset, in the run that killed a gateway every 17 s. The test does not retry. No etcd was killed for comparison. | It passes while replicas are killed. |

## What was found
- **`table restore` failed for a table with rows whose TTL had passed**, once a shard got a second load. Such a row's expiry wrote the row that `Load` took for a sign of settings.
  The witness met it in its first run, before the command was merged. Small tables made for the purpose had all passed. It is mended.
- A node that had just rebooted told `table restore` that it needed format 8, and the command gave up. That is mended too.
- A restored table's TTLs end 1 to 2 ms later than the original's.
- "A node that is cut off sends its clients away within a second" now says two. In ten cuts each, 0.7.0 took 0.9 to 1.4 s, and this build 0.8 to 2.3 s.
- Once, on starved cores, a gateway hung up on a multi that deleted 11,500 nodes of 2 KB. Its logs were not kept. That is allowed if the write's answer was lost.

## Tried after reading the changes since 3c680dcc
None of these showed a fault.

| the change | what was tried |
| --- | --- |
| Reads pass undecided transactions, and look-ups share barriers | The witness got look-ups in one pipelined message. |
| Gateways leave a slow replica | It got a replica that runs a tenth of the time. |
| Ancestors' ACLs are read aside | It got recursive watches over 36 MB of cold ancestors. Nothing counted how often one was read late. |
| A gateway's lone writes need no delegate | It now wants an event before the reply to a write, and not only to a read. |
| A long multi sets slots apart | Four rounds of 11,500 or 13,000 deletions among 24,000 nodes, with sessions' ends and restarts, against a model. |
| A node borrows routes while the MetaStore is down | One lender had missed a drop, a table made again, two splits and a unique index. It refused or was right, and so did the borrower, which mostly had a newer map from others too. |
| `table restore` | 150,000 rows, with the command killed, with splits and dead nodes, and with a reboot of all. Under the old name, no old version or session held. |

## Can it fail?
Its checker catches each of the forgeries in `go test`. With `fsync` made to do nothing, the scene `outages` failed: no node became healthy after the loss of power.

## Not tried
Real disks and separate machines. More than eight nodes, so planned successors were not in play. A high rate of ZooKeeper's or etcd's calls through gateways: the heavy load is mostly or wholly of tables.
The changes after 882d1703 were read only in part. The long suite's `catch_up_at_saturation`, and its scripts that build early releases.
