# Bugs: the stack, its layers and the store

Each entry is as it was written. [The known issues](../../../docs/known-issues.md) say what is open today.

- [A store was given up before another copy was sure](a3-store-given-up.md)
- [Of two wall clocks, the slow one won](a9-two-wall-clocks.md)
- [A frozen leaseholder trusted its steady clock alone](b6-frozen-leaseholder.md)
- [B6: a shard of e51ed8b kept leases that had been switched off](b6-leases-left-on-by-the-old-build.md)
- [A new shard had leases, though they were switched off](b6-new-shard-has-leases.md)
- [B9: a different write under a used ID was acknowledged, and dropped](b9-request-id-reused.md)
- [C7: fencing locks filled the disks for good](c7-fences-fill-disks.md)
- [C12: folding the sessions stalled a shard](c12-session-folds-stall.md)
- [D4: a dead client's lock was never freed](d4-dead-lock-never-freed.md)
- [D4: nothing expired while commits and barriers took over 2.5 s](d4-no-expiry-on-a-very-slow-log.md)
- [One slow or small node had a shard refuse writes for want of space](d11-one-node-fills-the-shard.md)
- [A store with a bad sector was never rebuilt](d12-bad-sector.md)
- [D12: a store that could not be opened was never replaced](d12-broken-stores.md)
- [A leader whose reads hung kept the lead](d12-hung-reads.md)
- [A dropped table's space did not come back after a restart](e1-space-not-reclaimed.md)
- [A node with a slow wall clock issued only expired sessions](e6-slow-clock-dead-sessions.md)
- [With every disk filled from outside, reads are refused too (open)](all-disks-full-no-reads.md)
- [Answers that were never settled used up the disks' reserve](answers-fill-disks.md)
- [A bad sector on every replica took the whole shard down](bad-sector-on-every-replica.md)
- [A bit that flipped during a flush got a good checksum, and was served](flipped-bit-in-a-flush.md)
- [A row that changed in a replica's memory was served](flipped-bit-in-memory.md)
- [A store that was tried again still had four ways past its audit](four-ways-past-the-audit.md)
- [A store that was tried again took its own pause for the wait for others](pause-passed-for-an-audit.md)
- [A dead client's lock was not freed while the log was uneven](no-expiry-on-an-uneven-log.md)
- [A reclaim on a disk too full to compact kept the replica from starting over](reclaim-holds-store.md)
- [A store that was tried again answered before its audit](retried-store-answered-unaudited.md)
- [A store that was tried again was not audited, and could replace sound ones](retried-store-spread-its-damage.md)
- [The control thread read rows after a skip](skip-read-on-control-thread.md)
- [One client's timers make another's late](timers-share-one-queue.md)
- [Stores that were tried again during a split never served again](unaudited-stores-stuck-at-a-fork.md)
- [Writes were stamped early, by up to a round trip](stamps-early-by-a-round-trip.md)
- [Three restarted nodes served late, because they replayed up to a minute of log](replay-after-repeated-restarts.md)
- [A late fork's cursor had no salt](late-fork-had-no-salt.md)
- [A store that would not open left no room for its replacement](unopened-store-left-no-room.md)
- [A failed sync, or a want of files, cost a sound store](store-given-up-on-a-guess.md)
- [A ping was answered, and lost with its node](answered-ping-was-not-counted.md)
- [One cut link stopped renewals, or stopped expiry](cut-link-to-the-expiry-leader.md)
- [A steady clock that ran 1.9% fast passed a lock on early](fast-steady-clock-ended-a-lease.md)
- [A steady clock that ran 1.9% fast expired rows early](fast-steady-clock-expired-rows.md)
- [A row that was written through a node just after its freeze expired at once](frozen-node-expired-rows.md)
- [A node that had been frozen backdated its next writes](frozen-node-backdated-writes.md)
- [Clocks in doubt were guessed at, or had writes refused](clocks-in-doubt-guessed-or-refused.md)
- [Counted times vouched for wrong clocks](counted-times-vouched-for-wrong-clocks.md)
- [The last of three replicas took no write after a restart](last-replica-could-not-learn-the-time.md)
- [One steady clock's leap deleted every row with a time to live](steady-clock-leapt.md)
- [Two fast wall clocks and two pauses deleted every row with a time to live](two-fast-clocks-expired-all.md)
- [A paused trimmer relied on stores that had been replaced since](paused-trimmer.md)
- [A node that started with a slow wall clock backdated its writes](slow-clock-backdated-writes.md)
- [Forwarded renewals were credited to the forwarder](forwarded-renewals-had-the-wrong-reporter.md)
- [One node whose clocks ran fast expired everybody's rows early](fast-clocks-dragged-the-time.md)
- [A store that took over an hour to copy was fetched for ever](long-transfer-was-in-vain.md)
- [With over a second of round trip, no write was taken](poll-refused-far-servers.md)
- [The expiry of a suspended session was proposed without pause](suspended-watch-spun-the-log.md)
- [A node whose steady clock stood still used one poll for ever](still-steady-clock-kept-a-poll.md)
- [Feeds, exports and tokens counted from the earliest time](lives-counted-from-the-earliest.md)
- [After a pause of its machine, a lone node ended lives early](lone-node-ended-lives-early.md)
- [A replica that waited at a fork failed its ZooKeeper and etcd clients](replica-at-a-fork-failed-its-clients.md)
- [A replica behind a trim took no snapshot while the MetaStore was down](trimmed-replica-waited-for-the-meta-store.md)
- [In a log that was ahead, another node's count ended rows early](another-nodes-count-ended-rows.md) (replaced)
- [One failed compaction ended back pressure until a restart](failed-compaction-ended-back-pressure.md)
- [A store stayed locked after a full disk](store-stayed-locked-after-a-full-disk.md)
- [A comparison of replicas read the cache, and not the disk](audit-read-the-cache.md)
- [Restarts put the comparison of replicas off for ever](restarts-put-off-the-audit.md)
- [A skip took half of a transaction that had been answered](skip-took-half-a-transaction.md)
- [A `HashMap` in a row made all replicas differ, and status said healthy](hash-map-made-replicas-differ.md)
- [A layer counted transactions that had failed](layer-counted-failed-transactions.md)
- [A query's bug ended nodes, or condemned sound stores](query-stopped-replicas.md)
- [An idle watch's cursor was two seconds old when it was sent](idle-cursor-was-old.md)
- [With a log on etcd and most replicas dead, writes bore the time of the deaths](writes-bore-the-time-of-an-outage.md)
- [`verify` said ok though a disk was not read](verify-passed-an-unread-disk.md)
- [Frequent failovers kept a dead lease alive for ever](frequent-outages-kept-the-dead-alive.md)
- [Nodes that shared a disk each promised all of its room](nodes-promised-one-disk-several-times.md)
- [Other parts' answers took a full shard down](other-parts-answers-filled-a-full-shard.md)
- [A change of settings that could not end kept a table closed](waiting-change-closed-a-table.md)
- [Holds that followed each other starved expiry](holds-starved-expiry.md)
