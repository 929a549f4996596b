# Bugs that were found after a3b352b3

The work on quotas, partial restores, deploying and speed that CI refused is kept in history as one commit, ec261224, and is not in the tree.
Its mends of two small bugs were taken over: a copy that starts over after a move, and a store that is left behind by one.

Independent testers (models) found the bugs below on a3b352b3. Each has a script in `testing/defects`, or in its `mended` folder. The three of clients, and the reused request ID, have had no try at a fix.
Most were seen once, and their causes come from reading.

## `far_client_never_gets_a_page`
HANGS With 220 ms of round trip and no fault, the Rust client does not get a scan page of 1 MB in 30 s, though HTTP brings it in 2 s.

Promise: T2 (any node answers any call); by reading also T16 (rows of 1 MiB, writes of 4 MiB).
Cause, by reading: a node counts as heard only when a whole message has come (databases/table/api/src/link/driver.rs:93). After 1 s the
stream is ended (databases/table/api/src/link/driver.rs:146), and each retry begins TCP's slow start anew. The ping's answer resets the longer allowance.
Go has the same logic (clients/go/stream.go:208); it was not run, though the docstring names it.
Seen: failed 1 run of 1; the control passed 1 of 1. NOT YET REPEATED.

## `go_client_opens_sessions_at_cut_off_node`
HANGS With two of five nodes cut off, 6 of 20 Go clients cannot write to a table that was dropped and made again meanwhile.

Promise: F1 (a shard goes on with any two cut off), and docs/tables.md "Clients then open a new session".
Cause, by reading: a cut-off node opens sessions by its stale map (databases/table/src/frontend/service.rs:49), which the new table refuses
(replica/layers/src/sessions/id.rs:99). Go opens each next one at the same first usable node (clients/go/session.go:57, clients/go/nodes.go:124).
Seen: 6 of 20 clients still failed at their third try of 10 s, in 1 run of 1; the control passed 1 of 1. NOT YET REPEATED.

## `late_order_returns_log_to_drained`
HANGS A paused node obeys an old move order when it wakes and seals a log back onto three drained nodes; if they are switched off just then, the log is down and its acknowledged entry cannot be read.
Promises: F7, F5. It reproduces the customer's lead "A late order puts a log back on old or fewer servers".
Cause: cluster/cluster/src/admin/orders.rs:142. `delegate` passes on to the next node while the first still has the order, and `obey` runs Task::Reconfigure with no check that the move is current.
The controller repairs the stray log in about 100 ms, so the script times its kill. Loss of entries acknowledged in that window is by reading only.
Seen: the late seal in 2 of 2 runs; the outage in 1 of 1. CONTROL=1 was NOT run.

## `late_order_switches_leases_on`
PROMISES A paused node obeys an old order when it wakes, and switches leases on after a later disable was acknowledged.
Promise: G7. The earlier enable had returned 503. Status shows a leaseholder; no stale read was staged.
Cause: cluster/cluster/src/admin/orders.rs:143. Task::Switch has no version or expiry, and replica/stack/src/replica/switches.rs applies whichever comes last.
Seen: 1 of 1 runs (and late_order_undoes_layer_switch, of the same cause, 1 of 1). CONTROL=1 was NOT run.

## `late_order_switches_log_back`
LOST A paused node obeys a stale order and puts a log back on an etcd that the operator then retires, with 20 of 20 acknowledged entries.
Promise: F16, L1. Cause (by reading): cluster/cluster/src/admin/orders.rs:142 obeys an order however late; `delegate` had passed on to the next node.
Task::Switch, on the next line, does the same: leases came back on after `layer disable lease` (seen once).
Showed in 1 of 1 runs with n2 paused; an earlier draft that paused n1 passed. NOT repeated, and CONTROL=1 was NOT run.

## `late_order_undoes_layer_switch`
PROMISES A paused node obeys an old order when it wakes, and switches fencing off after a later enable was acknowledged, so fenced writes get 400.
Promises: F16, R2 (an acknowledged switch is undone). The node was no longer a replica of the shard.
Cause: cluster/cluster/src/admin/orders.rs:143, as in late_order_switches_leases_on.
Seen: 1 of 1 runs. CONTROL=1 was NOT run.

## `recover_forgets_backup`
PROMISES `recover` silently turns the backup off if the surviving members missed `backup start`; status says healthy.
Promise: O33, and the runbook's "whatever newer any running node has heard". Arguable: all nodes restart in this scene, and `recover` may lose data.
Cause (by reading): cluster/cluster/src/node.rs:117 leaves `backup/plan` out of the map, so map/saved.rs never saves it.
Showed in 1 of 1 runs. NOT repeated. The control's last line was:
PASS: the backup goes on

## `recover_misses_hole_on_etcd`
WRONG After a bare log's etcd is emptied, `recover` exits 0 with "serves again" and names no hole, but readers are stuck.
Promise: O5, and the runbook's row "a bare log". Cause (by reading): recovery/holes.rs:52 leaves out segments with no servers;
log/loglets/src/etcd/handle.rs:258 keeps the lost entries in the chain. Showed in 2 of 2 runs (two scenes). The control passed once.

## `request_id_reused_on_other_shard`
PROMISES With no fault, a different write under a used session and request ID takes effect if its partition is on another shard.
Promise: G24 (docs/guarantees.md:56 makes no exception). It takes a client's mistake.
Cause: replica/layers/src/sessions/mod.rs, `recall`: each shard knows only the IDs that it has applied.
Seen: 1 of 1 runs (2 further writes, on 3 shards). NOT repeated, and CONTROL=1 was NOT run.

## `restore_needs_its_builder`
HANGS If one node of five dies in a whole restore, every repeat fails while it stays dead, and rows cannot be read.
Promise: O10. Cause (by reading): backup/restore.rs:90 founds again ("every named member must be running"). Behind that, line 139 has one fixed builder (not reached).
Showed in 1 of 1 runs (repeats for 25 s). NOT repeated. The control passed once.

## `watcher_never_finds_other_nodes`
HANGS A client that only watches never learns of other nodes, so its watch fails when the two that it was given die, though three of five serve.

Promise: T19 (watches move), and the clients' "It finds the rest".
Cause, by reading: nodes are learnt only from routes (clients/rust/src/routes.rs:80, clients/python/src/stratum/_routes.py:54),
which watches never fetch. By reading the same holds for whole scans, queries and admin calls, and in Go (clients/go/watch.go:129), which was not run.
Seen: Python and Rust both failed in 1 run of 1; the control passed 1 of 1. NOT YET REPEATED.

## A lead
`stratum shard split s8`, given while s8 was still being split off its parent, once exited with 0 and said "s8 now has half of s8". No split seems to have happened.
