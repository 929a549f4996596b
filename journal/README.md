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
- [Mending `apply` without changing old entries](raising-the-format.md)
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
- [The suspicions of the last round](suspicions.md), [its last search above the log](last-search-above-the-log.md), and [a second one](second-search-above-the-log.md)
- [The last search of operations, on real processes](last-search-of-operations.md), and [two stalls that the searches saw](two-stalls.md)
- [Five failures on an overloaded machine](five-failures-under-overload.md)
- [The simulator takes an isolated thread on a hung disk for a task (open, in the harness)](isolated-work-on-a-hung-disk.md)
- [Five failures on an overloaded machine](five-failures-under-overload.md), and a sixth

**Checks that were replaced in the last round**
- [The customer's `divergence` can no longer set its scene, and `flipped_bit` replaces it](replaced-divergence-check.md)
- [The audit's multi that is too much work was no longer too much](replaced-multi-in-the-audit.md)
- [The customer's `power` and `mayhem` give no verdict, and `power_in_bulk` replaces the two scenarios at fault](replaced-power-in-bulk.md)
- [The simulations' fourth ending took seeds from the other three](replaced-ending-of-the-simulations.md)
- [`testing/promises/room.py` filled a disk under a compaction](replaced-scene-of-room.md)
- [The customer's `skips` has a race, and `skipped_command` replaces it](replaced-skips-check.md)
- [The simulation planted a stray row in a store that could take none](replaced-stray-row-on-a-failing-disk.md)
- [The simulation `wide` took a rightly refused snapshot for a failed one](replaced-check-of-wide.md)
- [The simulator's changes from 0554a2cf to 6a16fc57 left its checks as strict](simulator-changes-checked.md)
- [The audit's wait for a change of a table: c05258fb is as strict](replaced-wait-in-the-audit.md)
- [The full disk of a test was not full](replaced-full-disk-that-was-not-full.md)

**Bugs of the last round**, worst first, and then those that were found on the way
- [A1: writes after a failed sync reached no disk](bug-a1-failed-sync.md)
- [A2: the first node of a cluster that grew from one](bug-a2-grown-first-node.md)
- [A3, in the log: one failed read deleted entries](bug-a3-log-read-error.md)
- [A store was given up before another copy was sure](bug-a3-store-given-up.md)
- [A4: a backup that could not be restored passed for a good one](bug-a4-backup-unrestorable.md)
- [A5: a log on etcd left its earlier entries behind](bug-a5-old-entries-left-behind.md)
- [A5: a log on etcd was trimmed on two stores' word](bug-a5-trim-on-two-stores.md)
- [A6: two folders went back on running machines, and writes were lost](bug-a6-known-rollbacks.md)
- [A6: the MetaStore went on after most of its disks had gone back](bug-a6-metastore-majority-went-back.md)
- [A7: a parent that went back served its child's old rows](bug-a7-parent-takes-back-its-childs-rows.md)
- [A7: `recover` believed an old map](bug-a7-recover-on-an-old-map.md)
- [A8: an import deleted rows that never expire](bug-a8-import-expiry-zero.md)
- [Of two wall clocks, the slow one won](bug-a9-two-wall-clocks.md)
- [B1: a command of `stratum ns lock` ran beside the next holder's](bug-b1-command-outlived-its-lock.md)
- [B1: a ZooKeeper client believed in a session that had ended](bug-b1-zookeeper-session-outlived-or-lost.md)
- [B2: "nothing changed" was said of a write that took effect](bug-b2-refused-while-in-doubt.md)
- [B3: `LeaseRevoke` named another write's revision](bug-b3-revocation-named-another-revision.md)
- [B4 and D13: a restore that was given again](bug-b4-restore-again.md)
- [B4: a shard was restored to after a split, and the map to before it](bug-b4-restore-split-with-skew.md)
- [B4: a restore ignored its time's zone](bug-b4-restore-zone.md)
- [B5: a watch went on from another cluster's cursor](bug-b5-cursor-of-another-cluster.md)
- [B5: any cluster took a cursor of e51ed8b](bug-b5-cursors-from-before-an-upgrade.md)
- [B5: a page went on in another table](bug-b5-page-of-another-table.md)
- [A frozen leaseholder trusted its steady clock alone](bug-b6-frozen-leaseholder.md)
- [B6: a shard of e51ed8b kept leases that had been switched off](bug-b6-leases-left-on-by-the-old-build.md)
- [A new shard had leases, though they were switched off](bug-b6-new-shard-has-leases.md)
- [B7: a bare log's bounds were stale](bug-b7-stale-bounds.md)
- [B8: a recursive watch missed a deletion in silence](bug-b8-forgotten-deletion-untold.md)
- [B9: a different write under a used ID was acknowledged, and dropped](bug-b9-request-id-reused.md)
- [B10: success that was not](bug-b10-success-that-is-not.md)
- [B11: values changed or matched in silence](bug-b11-values-changed.md)
- [C1: retries of a large answer took gigabytes](bug-c1-retries-of-large-answers.md)
- [C2: a client could use another's session](bug-c2-session-of-another-client.md)
- [C2: a similar name could use a session from before an upgrade](bug-c2-sessions-from-before-an-upgrade.md)
- [C3: a revoked key went on working](bug-c3-revoked-keys-work.md)
- [C4: one client took every connection, and strangers the last files](bug-c4-connections.md)
- [C4: HTTP/2's buffers were in no budget](bug-c4-uncharged-frames.md)
- [C5: one lease ID stopped large deletions, watches and compaction for good](bug-c5-lease-took-the-deletions-timer.md)
- [C6: a reader that waited made a node keep all that was written](bug-c6-held-views.md)
- [C7: fencing locks filled the disks for good](bug-c7-fences-fill-disks.md)
- [C8: a malformed Txn swelled a hundredfold](bug-c8-malformed-txn-swelled.md)
- [C9: a revocation deleted a key beyond its sender's rights](bug-c9-revocation-deleted-a-foreign-key.md)
- [C10: every user of the machine could read data and backups](bug-c10-data-readable-by-all.md)
- [C10: a restored watch named deleted nodes that an ACL hid](bug-c10-watch-named-hidden-deletions.md)
- [C11: leases took memory with no bound](bug-c11-leases-filled-memory.md)
- [The stores' indexes took memory with no bound](bug-c11-long-keys.md)
- [C12: each expiry passed millions of deleted entries](bug-c12-expiry-tombstones.md)
- [C12: folding the sessions stalled a shard](bug-c12-session-folds-stall.md)
- [D1: a short cut of the clients outlasted its cause](bug-d1-collapse-after-a-cut.md)
- [D1: hundreds of nodes that started at once formed no cluster](bug-d1-start-storm.md)
- [D2: a returning replica stayed behind for as long as a flood lasted](bug-d2-catch-up-at-saturation.md)
- [D3: a forgotten connection, and silent name servers](bug-d3-idle-connections-and-silent-dns.md)
- [D3: a sequencer that got no large packets kept its place](bug-d3-sequencer-gets-no-large-packets.md)
- [D3: a sequencer that lost its large packets kept its place](bug-d3-sequencer-loses-large-packets.md)
- [D4: a dead client's lock was never freed](bug-d4-dead-lock-never-freed.md)
- [D4: nothing expired while commits and barriers took over 2.5 s](bug-d4-no-expiry-on-a-very-slow-log.md)
- [D5: a large deletion never ended while keys were added after it](bug-d5-deletion-never-ended.md)
- [D5: a crowd of recursive watches got no answer for a minute](bug-d5-recursive-watch-storm.md)
- [D5: with 1,024 watches open, every other call hung](bug-d5-stream-limit-hung-calls.md)
- [D5: a watcher waited in silence for room that never came](bug-d5-watch-stuck-at-large-revision.md)
- [D5: each watcher that was behind read every key's history](bug-d5-watchers-each-read-all-history.md)
- [D6: sealing out took a vote, and so had to wait ten seconds](bug-d6-sealing-out-took-a-vote.md)
- [D7: proofs were voided needlessly](bug-d7-proofs-voided.md)
- [D8: no leader on slow disks](bug-d8-slow-disks-no-leader.md)
- [D9: a bare log's clients stayed on a node that was cut off](bug-d9-bare-log-cut-off-node.md)
- [D9: the Rust client hung, or failed every write, until it was restarted](bug-d9-rust-client-stuck.md)
- [D10: what outgrew a register or a message](bug-d10-outgrown-registers-and-messages.md)
- [One slow or small node had a shard refuse writes for want of space](bug-d11-one-node-fills-the-shard.md)
- [A store with a bad sector was never rebuilt](bug-d12-bad-sector.md)
- [D12: a store that could not be opened was never replaced](bug-d12-broken-stores.md)
- [A leader whose reads hung kept the lead](bug-d12-hung-reads.md)
- [D12: a new shard was put on silent nodes](bug-d12-new-shard-on-dead-nodes.md)
- [D12: shards that were down kept every slot for repair](bug-d12-repair-starved.md)
- [Replicas on small disks dropped out, and were never replaced](bug-d12-small-disks.md)
- [D13: a local log could not be recovered](bug-d13-local-log-cannot-be-recovered.md)
- [D13: after `recover`, a lock's true holder was fenced out](bug-d13-recover-fences-out-holders.md)
- [D13: `recover` waited an hour for a replica that had left](bug-d13-recover-waits-for-leaver.md)
- [D14: a log on etcd never read its backlog](bug-d14-etcd-backlog.md)
- [D14: a log on etcd starved a distant node](bug-d14-etcd-far-node.md)
- [A dropped table's space did not come back after a restart](bug-e1-space-not-reclaimed.md)
- [E2: valid rows could not be imported](bug-e2-import-refuses-valid-rows.md)
- [E2: the longest writes and multis were rejected as too much work](bug-e2-long-writes-and-multis.md)
- [E3: a watch died as too old, or could not resume](bug-e3-watch-cannot-go-on.md)
- [E4: a watch on an unreadable node was accepted, and never fired](bug-e4-exists-watch-never-fired.md)
- [E4: a ZooKeeper quota was accepted, and ignored](bug-e4-quota-ignored.md)
- [E5: status rested for as long as a pause](bug-e5-rest-after-pause.md)
- [A node with a slow wall clock issued only expired sessions](bug-e6-slow-clock-dead-sessions.md)
- [Entries of append streams that had gone were in no budget](bug-new-abandoned-appends-uncharged.md)
- [The command line sent a request again after a lost answer, and reported only the last node's word](bug-new-admin-resends.md)
- [With every disk filled from outside, reads are refused too (open)](bug-new-all-disks-full-no-reads.md)
- [Answers that were never settled used up the disks' reserve](bug-new-answers-fill-disks.md)
- [A backup had a hole after a restart of all](bug-new-backup-hole-after-a-restart.md)
- [A backup had a hole after a long outage of its log](bug-new-backup-hole-after-an-outage.md)
- [A backup had a hole after a long pause of all replicas](bug-new-backup-hole-after-a-pause.md)
- [A backup had a hole after a move to all new nodes](bug-new-backup-hole-after-a-move.md)
- [An idle note of a lost history joined a backup to it](bug-new-note-of-a-lost-history.md)
- [The backup of a restored cluster got a hole at a restart](bug-new-backup-hole-after-a-restore.md)
- [A hole in a backup took all the idle moments before it](bug-new-hole-took-idle-moments.md)
- [A backup had a hole if an idle shard's last entry was later than its shipment](bug-new-entry-later-than-its-shipment.md)
- [A backup offered moments of a lost split with the wrong map](bug-new-lost-split-in-a-backup.md)
- [A split just after a restart broke the restore of moments before it](bug-new-split-with-an-old-time.md)
- [A former leader took moments out of a backup](bug-new-late-writes-to-the-archive.md)
- [`backup wait` printed a moment that lay between two maps](bug-new-wait-between-two-maps.md)
- [Attacking backups and restores](attacking-backups.md)
- [One shipment by clocks that were ahead cut later restores short](bug-new-shipment-by-a-wrong-clock.md)
- [A copy of the map was deleted while moments still needed it](bug-new-map-copy-expired-early.md)
- [A backup kept the damage of its leader's store](bug-new-backup-kept-the-leaders-damage.md)
- [A bad sector on every replica took the whole shard down](bug-new-bad-sector-on-every-replica.md)
- [The client of bare logs did not get past many dead nodes](bug-new-bare-log-client-and-dead-nodes.md)
- [The client of bare logs did not get past many machines that were off](bug-new-bare-log-client-and-unreachable-nodes.md)
- [The Rust client kept calls on nodes that it had lost](bug-new-calls-stay-on-lost-nodes.md)
- [New: a core that was given up in error lost a write](bug-new-core-given-up-in-error.md)
- [One client's long writes on many shards starved another's large Txn](bug-new-costly-turns-starved-others.md)
- [A client escaped the rest after its long writes by connecting anew](bug-new-costly-rest-escaped.md)
- [A seal never ended while every disk was very slow](bug-new-seal-never-ended-on-slow-disks.md)
- [A large etcd deletion is outrun by fast writers, and crawls over long keys (mended in part)](bug-new-deletion-outrun-by-writers.md)
- [New: an election waited for a disk that had just begun to hang](bug-new-election-waited-for-a-hung-disk.md)
- [A client that was evicted again and again filled a node](bug-new-evicted-calls-piled-up.md)
- [A few slow peers passed for an overload](bug-new-few-slow-peers-pass-for-an-overload.md)
- [A bit that flipped during a flush got a good checksum, and was served](bug-new-flipped-bit-in-a-flush.md)
- [A row that changed in a replica's memory was served](bug-new-flipped-bit-in-memory.md)
- [A flood to hundreds of bare logs held everyone up](bug-new-floods-to-many-logs.md)
- [A first node that had gone on alone was believed, once it had heard of the growth](bug-new-forked-first-node-had-the-true-view.md)
- [`init` and `restore` gave up on slow members](bug-new-founding-gives-up-on-a-slow-disk.md)
- [A founding took another's success for its own](bug-new-founding-took-anothers-success.md)
- [A store that was tried again still had four ways past its audit](bug-new-four-ways-past-the-audit.md)
- [A store that was tried again took its own pause for the wait for others](bug-new-pause-passed-for-an-audit.md)
- [One malformed frame switched off the charging of a connection](bug-new-frames-hid-streams.md)
- [A shard with a full chain could not be trimmed](bug-new-full-chain-of-a-shard.md)
- [Status stopped saying that a server's disk was full](bug-new-full-disk-not-named.md)
- [New: to give up the core cost the others their proofs](bug-new-given-up-core-dropped-memberships.md)
- [One hung disk held up a repair](bug-new-hung-disk-holds-up-a-move.md)
- [Idle connections kept gigabytes](bug-new-idle-connections-kept-memory.md)
- [A node that joined with a used folder ended a cluster of one](bug-new-join-ends-cluster-of-one.md)
- [A ZooKeeper Connect that landed late took the session back](bug-new-late-connect.md)
- [One client's longest writes, on many shards, ended a node](bug-new-long-writes-on-many-shards.md)
- [An old core went on, though a machine had seen the store go on without it](bug-new-old-core-on-a-running-machine.md)
- [Former members of the MetaStore brought back the store that they had (partly open)](bug-new-former-members-elected-an-old-log.md)
- [A member of a lost history ended its node, or served that history](bug-new-member-of-a-lost-history.md)
- [A rebuilding that was cut short left the MetaStore with two histories (open)](bug-new-rebuilding-cut-short.md)
- [A node whose disk crawled never became a member of the MetaStore](bug-new-crawling-newcomer.md)
- [`recover` found no MetaStore, on an empty node whose only seed was empty too](bug-new-recover-on-a-node-that-knew-nobody.md)
- [A second recovery was undone by nodes of the first (partly open)](bug-new-second-recovery-undone.md)
- [A store of an earlier recovery played on after a later one (partly open)](bug-new-store-of-an-earlier-recovery.md)
- [A split that began during `recover` left its child down](bug-new-split-during-recovery.md)
- [A third recovery went on from a store of the first](bug-new-third-recovery-chose-the-first.md)
- [Two recoveries gave out the same IDs](bug-new-two-recoveries-one-id.md)
- [Random scenes against the MetaStore and the log](attacking-the-meta-store.md)
- [A core that was given up hid a move to another machine](bug-new-lost-core-hid-a-move.md)
- [A member heard of no change for an hour, after it started on a large map](bug-new-member-deaf-on-a-large-map.md)
- [New: the search of the MetaStore's model missed runs by chance](bug-new-model-search-missed-runs.md)
- [A restore gave writes that the shard had lost](bug-new-moments-after-a-rollback.md)
- [An older build called a newer one's backup sound, and its restore never ended](bug-new-newer-backup-called-sound.md)
- [A dead client's lock was not freed while the log was uneven](bug-new-no-expiry-on-an-uneven-log.md)
- [One service's flood stopped all that share its name or address](bug-new-overdrawn-client-starved.md)
- [A flood stopped its client's connections that had a few calls open](bug-new-overdrawn-clients-busy-connections.md)
- [A second process with a node's ID took its own pause for the first one's silence](bug-new-paused-duplicate-takes-over.md)
- [Ranges among long keys halt the home shard (mended in part)](bug-new-ranges-among-long-keys.md)
- [After an upgrade, one small Txn among long keys halted the home shard](bug-new-long-keys-after-an-upgrade.md)
- [A reclaim on a disk too full to compact kept the replica from starting over](bug-new-reclaim-holds-store.md)
- [`layer list` and `node list` answered without knowing](bug-new-lists-that-nobody-gave.md)
- [`layer list` took the word of a replica that was cut off](bug-new-layer-list-from-a-cut-off-replica.md)
- [An etcd watcher was evicted for ever at a revision that only just fitted](bug-new-watch-page-charged-twice.md)
- [`recover` copied an empty store over the last full one](bug-new-recover-chose-an-empty-store.md)
- [`recover` emptied a shard whose move no node had saved](bug-new-recover-deletes-stray-stores.md)
- [`recover` found no MetaStore when the map was large](bug-new-recover-large-map.md)
- [`recover` left out the entries of a log whose move no node had saved](bug-new-recover-loses-a-moved-log.md)
- [`recover` left out the child of a split that no node had saved](bug-new-recover-loses-a-split.md)
- [`recover` left out a child whose elder was lost](bug-new-recover-loses-a-younger-child.md)
- [A lost child came back empty, though its parent's store had its rows (partly open)](bug-new-lost-child-came-back-empty.md)
- [`recover` leaves out trimmed entries that a running node still holds (open)](bug-new-recover-skips-trimmed-entries.md)
- [`recover` did not end beside an adopted store and an unfinished split](bug-new-recover-stuck-at-a-fork.md)
- [`recover` failed if a split was only planned](bug-new-recover-misses-a-planned-child.md)
- [During `recover`, a parent took writes that its child never got](bug-new-recover-parent-takes-childs-write.md)
- [`recover` took a server that had lagged for one that was told a segment's end](bug-new-recover-believed-a-laggard.md)
- [`recover` took disks that were known to have gone back for witnesses](bug-new-recover-believed-known-rollbacks.md)
- [`recover` believed an intact server that had been repaired on another machine](bug-new-recover-missed-a-repair-elsewhere.md)
- [`recover` believed servers that were still copying a segment](bug-new-recover-sure-of-a-wrong-end.md)
- [`recover` counted a lost server as a witness, because a segment had left it out](bug-new-recover-counted-a-lost-server.md)
- [`recover` left out writes in silence, beside servers of e51ed8b](bug-new-recover-silent-beside-an-old-build.md)
- [`recover` looked for lost segments only at its first try](bug-new-recover-looked-only-once.md)
- [`recover` took a node that was still starting for an empty one](bug-new-recover-took-a-starting-node-for-empty.md)
- [`recover` failed though it had succeeded](bug-new-recover-doubted-its-own-seal.md)
- [An attack on the refusals of `recover`](attacking-ordinary-recoveries.md)
- [`recover` took a saved map from a recovery that had been given up](bug-new-map-of-a-recent-recovery.md)
- [`recover` gave back a right that had been revoked](bug-new-recover-revives-rights.md)
- [`recover` copied a damaged store over a sound one](bug-new-recover-spread-a-damaged-store.md)
- [`recover` chose a store with a bad block that nobody had met](bug-new-recover-chose-a-bad-block.md)
- [`recover` did not compare the stores that seemed sound](bug-new-recover-did-not-compare-stores.md)
- [`recover` passed over the right store, which gave no digest](bug-new-recover-passed-over-a-silent-store.md)
- [`recover` chose an emptied node over the store that was kept](bug-new-recover-chose-an-emptied-node.md)
- [`recover` went on beside nodes of an earlier build](bug-new-recover-beside-an-earlier-build.md)
- [`recover` waited for an hour for copies that nobody would take](bug-new-recover-waited-for-an-hour.md)
- [`recover` left a hole in a bare log, and said that it served](bug-new-recover-left-a-hole.md)
- [`recover` trimmed a healthy log on the word of another history](bug-new-recover-repeated-a-foreign-trim.md)
- [`recover` believed a lone server whose disk had gone back](bug-new-recover-believed-a-lone-server.md)
- [`recover` took a damaged store for sound after its node's restart](bug-new-recover-missed-a-restart.md)
- [A test's moderate load was a flood, now and then](bug-new-relay-test-was-a-flood.md)
- [A starved client's new calls waited behind replies that nobody awaited](bug-new-replies-that-nobody-awaited.md)
- [A restart revived a revoked key](bug-new-restart-revived-keys.md)
- [A restore that was given again revived a revoked right](bug-new-restore-revives-a-right.md)
- [A store that was tried again answered before its audit](bug-new-retried-store-answered-unaudited.md)
- [A store that was tried again was not audited, and could replace sound ones](bug-new-retried-store-spread-its-damage.md)
- [New: the last two to come back from an outage were sealed out](bug-new-sealed-out-after-an-outage.md)
- [The old build could neither join a new node nor start on its config](bug-new-settings-refused-by-old-build.md)
- [The control thread read rows after a skip](bug-new-skip-read-on-control-thread.md)
- [A node opened its logs on an old chain](bug-new-stale-chain-at-start.md)
- [A move that was stuck for an hour shunned sound spares](bug-new-stuck-move-shuns-spares.md)
- [A move made a replica fetch its snapshot twice (open)](bug-new-move-wastes-a-snapshot.md)
- [TTL nodes took memory with no bound](bug-new-ttl-nodes-filled-memory.md)
- [One client's timers make another's late (open)](bug-new-timers-share-one-queue.md)
- [One writer of small rows stopped its shard for seconds](bug-new-small-rows-outran-the-drain.md)
- [A get or a scan waited for ever on a disk that hangs](bug-new-table-read-hung.md)
- [A new index passes millions of deleted rows in one step (open)](bug-new-index-among-deleted-rows.md)
- [Stores that were tried again during a split never served again](bug-new-unaudited-stores-stuck-at-a-fork.md)
- [A stream that went unread after a small answer was never ended](bug-new-unread-after-a-small-answer.md)
- [An append stream that nobody read held the node's window](bug-new-unread-stream-held-the-window.md)
- [An untrimmed log gained an open file every four seconds](bug-new-untrimmed-log-open-files.md)
- [An upgrade from e51ed8b cannot be taken back (open)](bug-new-upgrade-cannot-be-taken-back.md)
- [New: an upgraded node stayed unhealthy while two members were down](bug-new-upgraded-node-stayed-unhealthy.md)
- [New: a shard was repaired onto a node that cannot read it](bug-new-repair-onto-an-old-build.md)
- [Rows' versions and etcd's revisions were given out again after `recover`](bug-new-versions-used-again.md)
- [An etcd watch went on across `recover`, and kept keys that were lost](bug-new-etcd-watch-crossed-a-loss.md)
- [A reboot waited for a new member whose disk had gone back (open)](bug-new-reboot-beside-a-new-member.md)
- [New: a voter was added in one step, and one old disk lost a write](bug-new-voter-added-in-one-step.md)
- [A watch passed millions of deleted keys on a thread that others need](bug-new-watch-passed-tombstones.md)
- [One writer of a table with many shards filled a node's memory](bug-new-write-buffers-grew-with-shards.md)
- [One small etcd write could hold the home shard for seconds](bug-new-write-passes-tombstones.md)
- [A ZooKeeper read on a disk that hangs waited for ever](bug-new-zookeeper-read-hung.md)
- [`shard split` failed while the split went on](bug-split-fails-while-it-goes-on.md)
- [The storm's test ran out of time on a busy machine](bug-test-storm-quadratic.md)
- [Tests that failed on a busy machine](bug-tests-on-a-busy-machine.md)
