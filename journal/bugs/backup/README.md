# Bugs: backup and restore

Each entry is as it was written. [The known issues](../../../docs/known-issues.md) say what is open today.

- [A4: a backup that could not be restored passed for a good one](a4-backup-unrestorable.md)
- [B4 and D13: a restore that was given again](b4-restore-again.md)
- [B4: a shard was restored to after a split, and the map to before it](b4-restore-split-with-skew.md)
- [B4: a restore ignored its time's zone](b4-restore-zone.md)
- [A backup had a hole after a restart of all](backup-hole-after-a-restart.md)
- [A backup had a hole after a long outage of its log](backup-hole-after-an-outage.md)
- [A backup had a hole after a long pause of all replicas](backup-hole-after-a-pause.md)
- [A backup had a hole after a move to all new nodes](backup-hole-after-a-move.md)
- [An idle note of a lost history joined a backup to it](note-of-a-lost-history.md)
- [The backup of a restored cluster got a hole at a restart](backup-hole-after-a-restore.md)
- [A hole in a backup took all the idle moments before it](hole-took-idle-moments.md)
- [A backup had a hole if an idle shard's last entry was later than its shipment](entry-later-than-its-shipment.md)
- [A backup offered moments of a lost split with the wrong map](lost-split-in-a-backup.md)
- [A split just after a restart broke the restore of moments before it](split-with-an-old-time.md)
- [A former leader took moments out of a backup](late-writes-to-the-archive.md)
- [`backup wait` printed a moment that lay between two maps](wait-between-two-maps.md)
- [One shipment by clocks that were ahead cut later restores short](shipment-by-a-wrong-clock.md)
- [A copy of the map was deleted while moments still needed it](map-copy-expired-early.md)
- [A backup kept the damage of its leader's store](backup-kept-the-leaders-damage.md)
- [A restore gave writes that the shard had lost](moments-after-a-rollback.md)
- [An older build called a newer one's backup sound, and its restore never ended](newer-backup-called-sound.md)
- [A restore that was given again revived a revoked right](restore-revives-a-right.md)
- [A snapshot never ended if S3 throttled now and then](throttled-snapshot-never-ended.md)
- [A lost child made a restore without `--at` fail](lost-child-hid-the-latest-moment.md)
- [Half a restore passed for a healthy cluster](unfinished-restore-looks-healthy.md)
- [A whole restore never ended once a node had died](restore-needs-its-builder.md)
- [An instance could not be restored while a node was dead](instance-restore-needs-every-node.md)
- [Restores of instances made the whole backup unrestorable](instance-restores-use-up-the-tokens.md)
- [A backup went to the store in the environment, and not to the one named](backup-went-to-another-endpoint.md)
- [An epoch of the map that began while the clocks were ahead had no true moment](epoch-began-in-the-future.md)
- [The parts of failed snapshots kept a backup's disk full](failed-snapshots-filled-the-archive.md)
- [A sound backup was called incomplete after a split](new-shard-made-a-backup-incomplete.md)
- [One wall clock that was a year ahead ended `backup wait` for a year](one-fast-clock-ended-backup-wait.md)
- [A restore of a true time lacked writes, after the clocks had been ahead](restore-after-clocks-were-ahead.md)
- [`backup wait` printed a moment before a shard's last writes](wait-missed-a-shard-that-was-ahead.md)
- [`recover` emptied a restore that had not ended, and a new log blocked one](commands-during-an-unfinished-restore.md)
- [`backup wait` retried a refused login for an hour, in silence](wait-hid-a-refused-login.md)
- [A brief jump of the clocks had the moments before it refused](brief-jump-refused-earlier-moments.md)
- [A restored namespace and key-value store disagreed](restored-namespace-and-kv-disagreed.md)
- [`backup wait` took a round too many](wait-took-a-round-too-many.md)
- [An unfinished restore took changes that spoilt it](changes-during-a-restore.md)
- [An outage of the archive made a snapshot start over](outage-restarted-a-snapshot.md)
- [A repeated restore kept things of its first attempt](two-attempts-at-a-restore.md)
- [Changing a backup's schedule cut it to seven days](repeated-start-shortened-the-backup.md)
- [A restore had a later write, made in doubt during an upgrade](doubt-in-an-upgrade-went-unnoted.md)
- [`instance restore` hung after `recover`](instance-restore-hung-after-recover.md)
- [A leader's own late write took back moments](late-put-took-back-a-moment.md)
- [A backup that had lost a young shard was restored to before that shard](lost-shard-folder.md)
- [The restore of an instance in a newer format never ended](newer-instance-restore-never-ended.md)
- [Two restored instances shared a port](restored-instances-shared-a-port.md)
- [A restore lacked an instance that came and went between two looks](unseen-instance-missing.md)
- [A late `instance restore` brought back a dropped instance](late-restore-revived-an-instance.md)
- [A moment that `backup wait` printed had a later write](printed-moment-had-a-later-write.md)
- [Before format 5, a lease's end in doubt was restored too early](lease-end-in-doubt-restored-early.md)
- [A child shard was restored from the wrong history of its parent](child-built-from-another-history.md)
- [A dropped table came back without its last writes](dropped-table-lacked-its-last-writes.md)
- [A dropped instance came back without its last writes](dropped-instance-lacked-its-last-writes.md)
- [A lost batch of points hid the last whole one](lost-batch-hid-the-last-whole-point.md)
- [Pruning deleted an instance that `recover` had brought back](pruning-deleted-a-revived-instance.md)
- [Points of a lost history hid later moments](lost-finalization-hid-later-moments.md)
- [A slow clock put a later snapshot into an old moment](slow-clock-put-a-snapshot-into-a-moment.md)
- [0.7.0 refused its own backup after an upgrade](old-release-refused-its-moments.md)
- [A table's restore repeated four bugs of imports and other restores](restored-tables-repeated-old-bugs.md)
- [Many drops at once kept restore points from being taken](many-drops-stopped-points.md)
- [A cluster's restore overwrote a quota that was set meanwhile](restore-overwrote-a-quota.md)
- [A restore failed after a second of throttling](builder-gave-up-at-throttling.md)
- [The log that was kept for the archive filled the disks](kept-log-filled-the-disks.md)
- [A snapshot on its way kept a dropped table's space](snapshot-kept-a-dropped-tables-space.md)
- [Restores took no notice of room](restores-ignored-room.md)
- [One slow node lengthened restored rows' TTLs](slow-node-lengthened-restored-ttls.md)
- [A restore took an earlier table or instance of the same name](restore-took-an-earlier-namesake.md)
- [A dropped table lacked its last writes in another cluster](drop-unknown-to-another-cluster.md)
