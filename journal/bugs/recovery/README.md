# Bugs: `stratum recover`

Each entry is as it was written. [The known issues](../../../docs/known-issues.md) say what is open today.

- [A7: a parent that went back served its child's old rows](a7-parent-takes-back-its-childs-rows.md)
- [A7: `recover` believed an old map](a7-recover-on-an-old-map.md)
- [D13: a local log could not be recovered](d13-local-log-cannot-be-recovered.md)
- [D13: after `recover`, a lock's true holder was fenced out](d13-recover-fences-out-holders.md)
- [D13: `recover` waited an hour for a replica that had left](d13-recover-waits-for-leaver.md)
- [`recover` found no MetaStore, on an empty node whose only seed was empty too](recover-on-a-node-that-knew-nobody.md)
- [A store of an earlier recovery played on after a later one](store-of-an-earlier-recovery.md) (replaced)
- [A split that began during `recover` left its child down](split-during-recovery.md)
- [A third recovery went on from a store of the first](third-recovery-chose-the-first.md)
- [Two recoveries gave out the same IDs](two-recoveries-one-id.md)
- [`recover` copied an empty store over the last full one](recover-chose-an-empty-store.md)
- [`recover` emptied a shard whose move no node had saved](recover-deletes-stray-stores.md)
- [`recover` found no MetaStore when the map was large](recover-large-map.md)
- [`recover` left out the entries of a log whose move no node had saved](recover-loses-a-moved-log.md)
- [`recover` left out the child of a split that no node had saved](recover-loses-a-split.md)
- [`recover` left out a child whose elder was lost](recover-loses-a-younger-child.md)
- [A lost child came back empty, though its parent's store had its rows](lost-child-came-back-empty.md) (replaced)
- [`recover` left out trimmed entries that a running node still held](recover-skips-trimmed-entries.md)
- [A former replica dropped the last copies of entries that its store needed](former-replica-dropped-the-last-entries.md)
- [`recover` did not end beside an adopted store and an unfinished split](recover-stuck-at-a-fork.md)
- [`recover` failed if a split was only planned](recover-misses-a-planned-child.md)
- [During `recover`, a parent took writes that its child never got](recover-parent-takes-childs-write.md)
- [`recover` took a server that had lagged for one that was told a segment's end](recover-believed-a-laggard.md)
- [`recover` took disks that were known to have gone back for witnesses](recover-believed-known-rollbacks.md)
- [`recover` believed an intact server that had been repaired on another machine](recover-missed-a-repair-elsewhere.md)
- [`recover` believed servers that were still copying a segment](recover-sure-of-a-wrong-end.md)
- [`recover` counted a lost server as a witness, because a segment had left it out](recover-counted-a-lost-server.md)
- [`recover` left out writes in silence, beside servers of e51ed8b](recover-silent-beside-an-old-build.md)
- [`recover` looked for lost segments only at its first try](recover-looked-only-once.md)
- [`recover` took a node that was still starting for an empty one](recover-took-a-starting-node-for-empty.md)
- [`recover` failed though it had succeeded](recover-doubted-its-own-seal.md)
- [`recover` took a saved map from a recovery that had been given up](map-of-a-recent-recovery.md)
- [`recover` gave back a right that had been revoked](recover-revives-rights.md)
- [`recover` copied a damaged store over a sound one](recover-spread-a-damaged-store.md)
- [`recover` chose a store with a bad block that nobody had met](recover-chose-a-bad-block.md)
- [`recover` did not compare the stores that seemed sound](recover-did-not-compare-stores.md)
- [`recover` passed over the right store, which gave no digest](recover-passed-over-a-silent-store.md)
- [`recover` chose an emptied node over the store that was kept](recover-chose-an-emptied-node.md)
- [`recover` went on beside nodes of an earlier build](recover-beside-an-earlier-build.md)
- [`recover` waited for an hour for copies that nobody would take](recover-waited-for-an-hour.md)
- [`recover` left a hole in a bare log, and said that it served](recover-left-a-hole.md)
- [`recover` trimmed a healthy log on the word of another history](recover-repeated-a-foreign-trim.md)
- [`recover` believed a lone server whose disk had gone back](recover-believed-a-lone-server.md)
- [`recover` took a damaged store for sound after its node's restart](recover-missed-a-restart.md)
- [Rows' versions and etcd's revisions were given out again after `recover`](versions-used-again.md)
- [An etcd watch went on across `recover`, and kept keys that were lost](etcd-watch-crossed-a-loss.md)
- [A sequencer that woke during a recovery acknowledged a write that only it had](late-sequencer-acknowledged.md)
- [`resume` took a node that was still starting for one of an earlier build](resume-met-a-starting-node.md)
- [`recover` switched the backup off](recover-forgot-the-backup.md)
- [`recover` named no hole in a bare log whose etcd was emptied](recover-missed-a-hole-on-etcd.md)
- [`recover` gave up trimmed entries that lay on another disk than the store](trimmed-entries-on-another-disk.md)
- [A disk that was short of room dropped the last copies of trimmed entries](full-disk-dropped-the-last-entries.md)
- [A fork replaced a child's last store, because that would not open](fork-replaced-an-unopened-store.md)
- [`recover` emptied an instance that was being restored](recover-emptied-a-restoring-instance.md)
- [`recover` failed if no member of the MetaStore had its disk](no-members-disk-left.md)
- [A paused recovery made the map forget the era of a later one](paused-attempt-overwrote-an-era.md)
- [A serving parent's old store was replaced, though it had the last rows of a lost child](serving-parent-destroyed-a-childs-last-rows.md)
- [Tokens fell after a recovery that missed two others](tokens-fell-after-two-missed-recoveries.md)
- [Tokens fell if most survivors' clocks were behind](tokens-fall-beside-slow-clocks.md)
- [A replica went past a fork, and swept out the last rows of a lost grandchild](fork-swept-a-lost-grandchild.md)
- [`recover` never ended beside a store that had no files yet](survey-missed-an-unflushed-store.md)
- [`recover` waited for a seed that was drained](recover-awaited-a-drained-seed.md)
- [A `recover` that woke from a pause recovered a shard that served again](woken-recover-recovered-a-serving-shard.md)
- [An unsalted store of a lost history played on while the checksum layer was off](unsalted-store-of-a-lost-history.md)
- [A shard that went back took writes before it had its tables' settings](shard-served-before-it-had-its-settings.md)
