# Fixes that are written, and are not in the tree

They are in history, merged with `-s ours`, so take each as a diff. They stayed out because they fail tests or have had none, nobody has tried to break them,
and they would fix the meaning of format 4 for good. All their bugs are open.

## Stores, health, the cluster's format and imports: `git diff 9514aaa8 cc22e6e0`

| part | what it does | scripts that passed on its own branch, once each |
| --- | --- | --- |
| stores | A file that is being ingested keeps a second link. A store that will not open stays until it is replaced. `failed_calls` fails each system call in turn, and takes 6 minutes. | 2 |
| health | `/healthz` and the dropping of records wait for the replica's own flush. A former server keeps its part of a moved log. | 5 |
| format | A register that only rises, which shards follow. A node below it counts as lost. | 5, and `upgrade.py` from a3b352b3 |
| imports | Each has its own stamps, and leases wait for its end. ZooKeeper's files are checked for cuts and gaps. Ambiguous exports stop. | 16 of 18 |

Together they fail 19 tests of the workspace:
- Thirteen simulations. Those that were read fail by `NoFalseAlarm`. We think that a simulated store whose file a fault has damaged now marks `stack.damaged`, where it
  passed for empty. If so, the check must learn which files a fault has touched, and that needs a second reader.
- `a_replica_that_plays_no_faster_than_the_others_catches_up_while_the_flood_lasts` ends 591 ms behind. It was not traced.
- `a_replica_that_is_moved_away_and_straight_back_copies_once` did not fail as expected with its one seed, and now has sixteen. ec261224 has its mend, in `snapshot/transfer.rs`.
- Two new tests of kv imports publish in format 3, which the new service refuses.
- `a_subject_counts_on_an_open_connection_as_soon_as_every_replica_can_read_it`, which was not traced.
- A link in `testing/PROMISES.md`, which `make docs` should mend.

Still to do:
- Stores, health and imports lack their documents, changelog and journal. Imports gain `--last-zxid`, `--without-ttls` and `--escapes`, which some sources then need.
- Two tests of the store's contract and `repair_among_old_spares` were replaced, and five tests of deleted rules are gone. Nobody else has checked that.
- The simulation's count of synced copies (a27aebe4) does not compile. A lone ZooKeeper's missing last log still passes without `--last-zxid`.

One wrong guess: we first made format 3 the oldest that runs beside format 4. One upgraded node then halts the replicas of a142a9c6.

## Rights and etcd's gateway: `git show 205f1936`
It has code for twelve bugs, among them `etcd_json_deletion_is_a_put`, `etcd_open_call_outlives_user`, `auth_enable_leaves_http_open` and `role_permission_fills_memory`.
The program builds, and nothing was run. Its guard of the HTTP port answers 503 until a node has heard the users, which may keep an operator out while the MetaStore is down.

## Time: `git show a78ff039`
This draft [has since been finished](../decisions/replica/time-by-a-majoritys-poll.md). Two things were learned by reading:
- The expected failure for two fresh replicas whose clocks disagree contradicts `two_replicas_that_start_with_wall_clocks_that_disagree_wait_for_a_third`.
- To refuse the moments at which a shard was ahead leaves a busy one with no moment to restore for 16 times the error. Noting the lead at each shipment, and shifting the moment, would not.

## A lead that looks real
`lost_among`, in `refounding/survey.rs`, stops counting a wiped member once it has any log of the current history. That was only read.
