# The journal

One file for each key decision: the problem, the options with their numbers, what failed, and what we
guessed wrong. [Bugs found](bugs-found.md) lists every bug, and what found it.

**The log**
- [The loglet protocol](loglet-protocol.md)
- [Resolving appends by reading](resolving-appends-by-reading.md)
- [The restart rule for log servers](restart-rule.md)
- [Log storage](log-storage.md)
- [The MetaStore](meta-store.md), and [its restart rule](meta-store-restart-rule.md)
- [Restarting beside the dead](restarting-beside-the-dead.md)
- [Sealing out a node whose disk is bad](sealing-out-bad-disks.md)
- [The peer network](peer-network.md)
- [Formats that can grow](formats-that-can-grow.md), and [signing sessions](signing-sessions.md)
- [Whose disk is this, and has anything been lost?](identity-of-disks-and-nodes.md)

**The stack**
- [The `Layer` and `Database` contracts](layer-contract.md)
- [The order of the layers](order-of-the-layers.md)
- [Roles, services and layers from outside](roles-and-services.md)
- [Mixing leases with follower reads](leases-and-follower-reads.md)
- [Sessions](sessions.md), [time](replicated-time.md), [liveness](liveness.md) and [checksums](checksums.md)
- [Sessions under a flood, and after a wrong clock](sessions-under-floods-and-wrong-clocks.md)
- [Isolating apply, and skipping an entry](isolating-apply.md)
- [Bounded work](bounded-work.md)
- [Wide rows and bare logs](wide-rows-and-bare-logs.md)
- [Splitting a shard by forking its store](splitting-by-forking.md)
- [Many snapshots at once](many-snapshots-at-once.md)

**The databases**
- [The table's keys and rows](table-keys-and-rows.md), and [its frontend](table-door.md)
- [The table's change feed, indexes, expiry and drops](table-feed-and-indexes.md)
- [Listings, settings and drops on every shard, for any database](on-every-shard.md)
- [Going back, and names used twice](going-back-and-names-used-twice.md)
- [JSON over HTTP, and the Python client](json-and-python.md)
- [The namespace in the store](the-namespace-in-the-store.md), and its [ordering and watches](ordering-and-watches-in-the-namespace.md)
- [The key-value store](the-key-value-store.md)

**The platform**
- [One serving path, and forwarding over the peer network](forwarding.md)
- [What a newcomer had to know: keyspaces, a prelude and cursors over HTTP](keyspaces-and-the-prelude.md)
- [What a new database, layer and loglet had to change below the contract](flaws-in-the-platform.md)
- [One subscription core, and a change log for any database](one-subscription-core.md), and [what a crowd of watchers costs](crowds-of-watchers.md)
- [A test kit that needs no model](test-kit.md)
- [Fencing](fencing.md)
- [A loglet on etcd](etcd-loglet.md)

**Running a cluster**
- [A controller with nothing to remember](controller.md)
- [A budget for disks](disk-budget.md)
- [Stalled splits, and slow balancing](stalled-splits-and-slow-balancing.md)
- [A thousand nodes](a-thousand-nodes.md)
- [TLS and rights](tls-and-rights.md)
- [Backup as rows and log](backup.md), and [restoring tables from their shards](restoring-tables-from-their-shards.md)
- [When an import may resume](resuming-an-import.md)
- [Serving, by evidence of progress](serving-by-evidence.md)
- [Stopping politely, and formats that can change](stopping-politely.md)
- [The console, and status in words](console.md)
- [Failing a node that makes no progress](nodes-that-make-no-progress.md), and [healing after a failed write](healing-after-a-failed-write.md)
- [Going on after too many disks are lost](going-on-after-lost-disks.md)

**Speed**
- [Measuring the bare log](measuring-the-bare-log.md)
- [The buffered store and the row cache](buffered-store-and-row-cache.md)
- [Threads, pacing and follower reads](threads-and-pacing.md)
- [Beats, fewer rounds and gentle compaction](beats-and-gentle-compaction.md)
- [Leases against barriers](leases-against-barriers.md)
- [Three replicas against five](three-replicas-against-five.md)
- [Reading cold rows away from the frontend](cold-reads.md)
- [Overload](overload.md)
- [Admission: one memory budget for every frontend](admission.md)
- [Handshakes and the HTTP port](handshakes.md)
- [Fair threads: a run queue for each client](fair-threads.md), and [ZooKeeper on them](zookeeper-on-fair-threads.md)
- [What isolation cost](what-isolation-cost.md)
- [Control apart from clients, and clients on few threads](packed-threads.md)
- [The tail at half a million operations a second](the-tail-at-half-a-million.md), and [a packed write buffer](a-packed-write-buffer.md)
- [ZooKeeper and etcd on the serving path](zookeeper-and-etcd-on-the-serving-path.md)
- [Catching up on separate machines](catching-up-on-separate-machines.md)
- [Relaying a flood](relaying-a-flood.md)

**Testing**
- [Protocol models](protocol-models.md)
- [A simulator of our own](simulator.md), simulating [the log](simulating-the-log.md) and [the whole stack](whole-stack-simulation.md)
- [Replaying exactly](replaying-exactly.md)
- [Showing that the checks can fail](planted-traps.md)
- [Tools for the tests on a fresh machine](a-fresh-machine.md)
- [Chaos on real processes](chaos-on-real-processes.md)
- [The independent audit](independent-audit.md)
- [The second review, and the audit repeated](second-review.md)
- [The third audit](third-audit.md), and [the search for costly inputs](costly-inputs.md)
- [The fourth audit](fourth-audit.md)
- [What one client cost on the serving path](costs-on-the-serving-path.md)
- [Bytes in flight](bytes-in-flight.md)
