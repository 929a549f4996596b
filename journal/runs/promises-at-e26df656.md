# The promises at 6a96e7f4, c344557a and e26df656

*2027-01-08.* A model that wrote none of the code ran the recorded checks, part by part and side by side, on optimised builds.
The 32 cores also built and tested, at load averages of 85 to 280 for nearly all of the time. No check's limits, load or rounds were changed.

**It saw no lost write and no stale read. It saw one wrong answer, which is open: rows expire early when steady clocks drift.**
e26df656 differs from c344557a, in the product, only in how the loops' timers are armed. **Only a part of the check ran on it.**

| check | 6a96e7f4 | c344557a | e26df656 |
| --- | --- | --- | --- |
| the audit's 35 scenarios | 33 pass | crashed; then 35 pass, one by one | see below |
| the customer's 31 other parts | 23 pass, 7 fail, 1 not run | 21 pass, 4 fail, 6 not run | see below |
| 156 reproductions of defects | 142 pass, 2 fail, 12 not run | 145 pass, 2 fail, 9 not run | not run |
| 12 cases from the field | all pass | all pass | not run |
| this repository's 35 scripts | `frozen_clock` passes, `restored_table` fails | 31 pass, 3 fail, `drift` not run | see below |
| new seeds, from 660000000 | not run | 80 of each of 17 simulations pass, and 60 of `wide` | not run |

On e26df656 these passed. Of the customer's parts: `frozen_clock`, `frozen-all`, `frozen-no-lease`, `failover-5`, `lost-disks-5`, `lease-pause-5`, `majority-loss-5`, `seal-storm-5`, `failover-9`, `lease-pause-9`, `relays`.
Of this repository's scripts: `frozen_clock`, `upgrade`. Of the audit: `pauses`, `majority`.

## Failures

| check | build | kind | what happened |
| --- | --- | --- | --- |
| the customer's `drift`; on e26df656 ours too | 6a96e7f4, e26df656 | **wrong answer, open** | [Rows expired early](../bugs/replica/drift-expires-rows-early.md): in the first run 8 of 1,302, by 37 to 63 ms, where 25 are allowed. On e26df656 they were 12 and 8 rows, and the six that were printed were 84 to 151 ms early. All three runs that got through their rounds failed so, though it passed at 6c36c60d. The time layer's files are those of a3b352b3, so another change may expose it. |
| `frozen-all`, our `frozen_clock` twice, the customer's `drift` | c344557a | stall, mended | Health did not return. The loops' timers were armed by the kernel's clock and judged by the process's, which these checks shift. e26df656 mends it. |
| `restored_table`, with a million rows | 6a96e7f4, c344557a | memory, open | The command took 610 and 566 MB, then 530 and 492, against 500. The larger figure is for the table of one row. The copy was whole. |
| the audit's `hang-fill` | 6a96e7f4 | stall | A replica was far behind 40 s after its disk had room again, in its second snapshot. It passed on c344557a, which explains nothing. |
| the audit's `bulk` | 6a96e7f4 | stall | A database did not serve within 3 s of its sequencer's pause, in the same minute, at a load of 250. The lead went from node to node, each waiting for the disk that all shared. It passed on c344557a too. |
| the audit as a whole | c344557a | the check's own | It crashed after 39 s, in setting up `backup`, since `homeReplicas` gave two nodes. We infer that status had left out the slow ones, as at 6c36c60d. Not mended. Each scenario was then run once, in a process of its own. |
| `mayhem-bulk` | 6a96e7f4 | no verdict | It broke no promise, but saw two of the three rejected multis that it wants. It passed on c344557a. |
| `instances_apart` | c344557a | times and rates | Four instances took 1.9 times the writes of one, and p99s missed their limits. It wants its cores to itself, and the load was 170. It was not repeated, so that promise is not shown. |

These failed as recorded before, wherever they ran, and their replacements pass on c344557a:
- `power-four`, in `power`, and `two_dead_one_reboots_at_once`, since [the cluster now waits](../replaced-checks/checks-that-now-wait.md).
- `calendars`, the two scenarios of `unsynced` that restore, and the customer's `old_data_opens`, since [a restore's revision leaps](../replaced-checks/restores-that-leap.md). Today's audit judged those scenarios' histories again, and every promise held.
- Both parts of `divergence`, which [cannot set their scene](../replaced-checks/divergence-check.md). They ran only on 6a96e7f4.

## Not run
- **The 2,000 and 5,000 new seeds.** One seed of all 18 simulations takes 22 s of a core, so they need half an hour of the whole machine. 1,420 ran in all.
- On any build, the eight reproductions that want the machine alone: `session_folds_stall`, `table_expiry_passes_tombstones`, `collapse_after_client_cut`, `start_storm`, `catch_up_at_saturation`, `zk_recursive_watch_storm`, `many_tables_outgrow_a_message`, `catch_up_under_flood`.
- `zk_ephemeral_flood` passed on 6a96e7f4. On c344557a time ran out after 81 s of it.
- On c344557a: `relays`, `calendars`, `frozen-no-lease` and the customer's `frozen_clock`. On 6a96e7f4: `skips`.
- ClickHouse itself. Without it, its case judges only the length of the answer.
