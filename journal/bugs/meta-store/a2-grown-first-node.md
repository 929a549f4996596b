# A2: the first node of a cluster that grew from one

What this entry leaves open was ended by [declaring growth at the founding](../../decisions/log/declared-growth.md).

## How it showed
`grown_first_node_starts_first`, `grown_first_node_old_folder`, `grown_first_node_foreign_folder`, `init_founds_second_cluster` and
`foreign_folder_status`. That node came back on an old, foreign or empty disk, served stale rows, and acknowledged writes that
vanished. If it started first, the others adopted its old MetaStore.

## Cause
Its only seed is itself, and a lone voter is its own quorum, so nothing that it had made it ask anybody. The others took the log with
the highest term for the best, and each restart alone raised that term.

## Fix
- **A members file, outside the data folder** ([operations](../../../docs/operations.md#growing-from-one-node)), names the cluster and its
  voters. It is written before a second member may vote. It counts as a change of members that no rollback takes back: a lone voter
  needs a large quorum of those very members. A blank node takes its cluster from it, so `init` and a foreign folder are refused.
- A cluster that grew under e51ed8b writes the file when its first node is upgraded. If that cannot be done, the node's `/healthz`,
  status and log say what to change.
- A lone voter whose seeds name others must hear from a large quorum of them. So a foreign folder of one node never gets a leader,
  and nothing can be read from it by any route. Status, the node list, `backup status` and `recover` also check the seeds.
- `recover` on such a disk needs most of the nodes that the file or the seeds name.
- If the file is lost too, a node that knows of the growth does not follow, count or believe a lone leader from before it. That
  leader takes no entries, asks whoever calls on it, and on hearing of the growth marks its folder and exits.

What is left is in the [known limits](../../../docs/limits.md): with disk and file both lost, a node has nothing to tell it
from a sound cluster of one. See [below](#attacked).

## Tests
- The model `growth`, with a counterexample for each of its four rules.
- The simulation `growth` (`the_first_node_of_a_grown_cluster_knows_a_wrong_disk`). With the fix out, 19 of its 24 seeds failed. With
  it in, it found [another bug](../log/stale-chain-at-start.md); after that, 600 seeds passed.
- Five in `log/meta/tests/meta/growth.rs`, and `a_node_that_could_not_note_its_clusters_growth_is_not_joined`. Each was seen to fail
  with the fix out. Two more were written to attack the fix: a loss of power at any moment of the growth, and `recover` from the old
  disk. The second found that the node went on refusing operators afterwards, which is mended.
- By hand, on real processes: `grown_first_node_starts_first` passes on a cluster that grew under e51ed8b, with only its first node
  upgraded. With the file deleted too, that node served old rows for its 3 s alone and then exited, and the other four lost nothing.
- `the_first_node_of_a_grown_cluster_knows_an_old_a_foreign_and_an_empty_folder`, and three more checks in
  `a_node_does_not_run_on_files_that_are_not_its_own`.

## Cost
- A new file and a new optional setting, `members_file`. e51ed8b ignores the file, and refuses a config that has the setting. No
  message has changed.
- A cluster of one cannot be joined until its node can write that file. One that has grown fails `/healthz` on that node until then.
- A lone node whose `seeds` name others now waits at its start for four of the first five. It used to serve once three had joined.
- An empty first node is founded again only under a new `cluster` name, or once the file is deleted.

## Attacked
**Broken, and mended.** All three need the members file to be lost with the disk. Each test was seen to fail first.
- *The others run.* The node served for up to a second, until one of them called. Now a node that knows of no other member listens for
  1.5 s at its start and before `init`, and asks whoever calls. On an old or empty disk it then catches up, and loses nothing.
  `a_first_member_that_lost_its_file_too_hears_those_that_run_before_it_leads`, `an_empty_first_node_founds_no_second_store_while_the_first_runs`.
- *A foreign folder, or a second `init`,* went on for good. Now a cluster of one exits when it is called by a node that has its name
  and secret, takes it for its own, and is of another cluster. If the others run, that is before it has served.
  `a_cluster_of_one_stops_when_another_cluster_takes_its_node_for_its_own`.
- *A node that is no member* forgot the growth at a restart, and believed the lone leader. It now keeps a note, `grown`, in its data
  folder. `a_node_that_is_no_member_remembers_the_growth_across_a_restart`. It cannot name the members, so it does not stop that leader.

That costs 1.5 s at each start of a cluster of one. A stray node with its secret and a foreign folder now makes it exit too, and it can
start again once that node has stopped.

**What cannot be mended:** the whole machine goes back, and starts while no other node reaches it
(`grown_first_node_loses_its_whole_machine`: 99 stale reads and 99 lost writes in 8 s). Take two histories. In one a cluster of one is
restarted; in the other it grew, and was then put back to that moment. The node reads the same bytes in both, and hears the same silence.
So it acts alike in both, and if it never serves, no cluster of one can restart by itself. Only something off that machine can tell it.
Listing the five in its `seeds` does so, if the config is not put back as well.
A later reviewer tested that argument, and it holds. The machine's watermarks could tell if it stayed up, but a whole machine that goes back has lost those too.
Nor can the growth prepare for it: all that it writes on that machine is undone, and all that it writes elsewhere is silent. Since the loss remains,
`grown_first_node_serves_alone` is an expected failure again, with the scene and the verdict that it had at a142a9c6.

**Held.**
- Run: the simulation `troubled-growth`, which is `growth` with every fault that loses no data while it grows. 300 seeds passed.
- Run, with the file deleted and the others up: the first node's old folder after it was drained, and a foreign folder.
- Run: `stratum up` again in a folder that has a members file. A drain does not shrink a cluster: that of one node of three is refused.
- Read: only `recover` from the old disk leads back to one voter. Its membership is 10^9 entries further on, so no note or file outranks
  it. The runbook's restore takes a new `cluster` name, for which the file does not count.
- The old tests lost no assertion. The simulation's `create` only falls back to the first node, while the others have not joined.

**The exit of a cluster of one was attacked in turn,** and [struck in ordinary use](join-ends-cluster-of-one.md), which is
mended. The rest was only read. `stratum up` and `restore --dir` draw a new name and secret, the runbook's restore takes a new name,
and a blank node has no cluster's ID, so none of them is taken for a claim. The secret is checked first. Without TLS a greeting can
be recorded and played back with another ID, but whoever can do that may already do anything. With TLS it takes a node's certificate.

**A second reviewer** read the members file against the model, and the view that tells of a fork. [The view could mislead](forked-first-node-had-the-true-view.md), which is mended.

## A second reading
A second reader (a model) could not refute the argument for a machine that has rebooted. But **`grown_first_node_serves_alone` does not reboot it**, so the watermarks in `/dev/shm` stay.
At c6f276d1 the node logged "meta/log is an older or a partial copy", served all the same, and lost 114 writes. A volume that has both the folder and the members file, and is put back on a running machine, does that.

That case has a small fix, which was not built:
- `Growth` sets a watermark, named by the cluster's ID, whenever it saves or loads a members file.
- A lone voter whose file `is_rolled_back`, and that finds this watermark, does not lead. It waits for a caller, or for an operator.

A cluster that never grew has no such watermark, and restarts as before. One that is put back to a single node on purpose would need an operator's word, or a reboot.
The script would then have to clear the watermarks too, and stay an expected failure.

## The fix for a machine that runs on
It is simpler than the reader's. A node that keeps a members file also keeps `grown_at` in a watermark, named by the cluster's ID. If the file is missing at a start, it takes `grown_at` from there.
That is the knowledge which a caller would have brought, so no rule of quorums changes.

`grown_first_node_loses_its_volume` is the old scene, and passes. `grown_first_node_serves_alone` and `grown_first_node_loses_its_whole_machine` now reboot the machine, as their names mean, and demand what they did. The first still fails.

**That fix first made things worse**, as a second author (a model) found. The waiting node's status offered `recover`, which succeeded on it alone, since nothing named the others.
When they returned, they no longer served the newest row. So `recover` is refused while only that node answers. One that is put back to a single node on purpose needs a reboot.
`grown_first_node_is_recovered_alone` failed before.
