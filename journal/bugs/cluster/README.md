# Bugs: repair, moves and upgrades

Each entry is as it was written. [The known issues](../../../docs/known-issues.md) say what is open today.

- [D12: a new shard was put on silent nodes](d12-new-shard-on-dead-nodes.md)
- [D12: shards that were down kept every slot for repair](d12-repair-starved.md)
- [Replicas on small disks dropped out, and were never replaced](d12-small-disks.md)
- [E5: status rested for as long as a pause](e5-rest-after-pause.md)
- [Status stopped saying that a server's disk was full](full-disk-not-named.md)
- [One hung disk held up a repair](hung-disk-holds-up-a-move.md)
- [A second process with a node's ID took its own pause for the first one's silence](paused-duplicate-takes-over.md)
- [The old build could neither join a new node nor start on its config](settings-refused-by-old-build.md)
- [A move that was stuck for an hour shunned sound spares](stuck-move-shuns-spares.md)
- [A move made a replica fetch its snapshot twice](move-wastes-a-snapshot.md)
- [An upgrade from e51ed8b cannot be taken back](upgrade-cannot-be-taken-back.md) (replaced)
- [The cluster's format fell when an old node returned](format-fell.md)
- [`access remove` hid that it had not deleted the user](removal-hid-its-failure.md)
- [A shard was repaired onto a node that cannot read it](repair-onto-an-old-build.md)
- [`shard split` failed while the split went on](split-fails-while-it-goes-on.md)
- [One request to a new database stopped every replica that lacked it](new-database-stopped-old-replicas.md)
- [Only a name's first address was tried](only-first-address-was-tried.md)
- [A command hung on a paused node](command-hung-on-a-paused-node.md)
- [A store was left behind after a move](store-left-after-a-late-move.md), open
- [An unfinished instance hung a drain](unfinished-instance-hangs-drain.md)
- [An unfinished instance made `stratum layer` fail](unfinished-instance-failed-layer-switch.md)
- [A node that woke obeyed an old order](late-orders.md)
- [`/healthz` passed before a disk had what others counted on](healthy-before-durable.md)
- [`log switch --only-on` was sometimes refused just after the log was made](switch-refused-on-a-new-log.md)
- [A relay that was cut off kept its clients until they had lost their locks](cut-off-relay-kept-its-clients.md)
- [In a graceful stop, writes took effect and got no answer](graceful-stop-dropped-answers.md)
- [A relay that woke from a pause threw clients off their new connections](woken-relay-took-sessions.md)
- [A move that was taken back left its order valid](order-outlived-its-move.md)
- [`shard replicas` waited for ever on a confined shard](replicas-of-a-confined-shard.md)
- [Status warned for ever of a bare log on one node](local-bare-log-warned-for-ever.md)
- [Status called a far shard down](status-called-a-far-shard-down.md)
- [A node's first client needed the MetaStore](first-client-needed-the-meta-store.md)
- [A relay that restarted while the MetaStore was down kept its ports shut](restarted-relay-needed-the-meta-store.md)
- [A stopping relay swallowed requests](stopping-relay-swallowed-requests.md)
- [A replica that woke from a pause threw clients off their new connections](woken-replica-took-sessions.md)
- [A command that its operator had given up on undid a later one](abandoned-commands-undid-later-ones.md)
- [`shard split s8` said that s8 had half of s8](shard-had-half-of-itself.md)
- [A shard was given to a node whose build lacked its database](shard-given-to-a-build-without-its-database.md)
- [A repeated `instance drop` hid a node that had not heard](repeated-drop-hid-a-node.md)
- [A restarted relay found nobody to borrow a map from](restarted-relay-found-no-lender.md)
- [A node that restarts while the MetaStore is down forwarded no table calls](restarted-relay-serves-no-tables.md)
- [A stopping relay cut idle etcd clients off with no GOAWAY](stopping-relay-cut-idle-clients.md)
- [A stopping relay passed on writes just before it hung up](stopping-relay-dropped-quiet-clients-answers.md)
- [Status called a cluster healthy whose import had been cut short](unfinished-import-looked-healthy.md)
- [A stopping relay refused calls before its GOAWAY](stopping-relay-refused-calls.md)
- [A stopping relay did not wait for a slow commit](stopping-relay-outran-a-slow-commit.md)
- [A stopping relay's GOAWAY overtook its answers](goaway-overtook-answers.md)
- [Settings were misread in silence](settings-were-misread.md)
- [Status invited a rollback during an outage](status-invited-a-rollback.md)
- [A stopping relay reset a client that was still reading](relay-reset-a-slow-client.md)
- [Peers over half a second away were found silent after each ping](far-peers-flapped.md)
- [A layer that was off on the home shard alone was off on every new shard](home-shards-switches-spread.md)
- [A loss of power emptied the configs that `node join` had written](joined-config-was-not-synced.md)
- [The last release's `upgrade hold` ended a hold](old-command-voids-hold.md)
- [One zone's outage gave another zone a majority](outages-crowded-another-zone.md)
- [A replica's catch-up passed for load, and split a shard](catch-up-passed-for-load.md)
- [A drain that could not fit waited for ever](drain-that-could-not-fit.md)
- [A stopping node went by sleeps, and dropped the answers to what it had forwarded](stopping-went-by-sleeps.md)
- [Waits between nodes ignored their distance](waits-ignored-distance.md)
- [A bare log weighed nothing, and its repair filled one disk after another](bare-log-weighed-nothing.md)
- [A table filled a minority of its own disks, which were most of the MetaStore's](table-took-the-meta-stores-room.md)
- [The lead went to a replica that was far behind](lead-went-to-a-replica-far-behind.md)
- [One probe answered two questions, and one shard emptied the Service](one-probe-for-two-questions.md)
- [A split's child counted as down before its fork](child-was-down-before-its-fork.md)
