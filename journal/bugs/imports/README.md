# Bugs: imports

Each entry is as it was written. [The known issues](../../../docs/known-issues.md) say what is open today.

- [A second import of an etcd lost its values](second-import-loses-values.md)
- [To discard a second import deleted the first one's past values](discarded-import-loses-history.md)
- [An imported lease ended before anyone could renew it](imported-lease-ends-in-import.md)
- [A repeated import succeeded, and tokens went back](repeated-import-lowers-tokens.md)
- [A restored cluster hung up on imported sessions](import-after-restore-drops-sessions.md)
- [An etcd that was restored with a bumped revision could not be imported](import-refuses-restored-etcd.md)
- [A ZooKeeper log that was cut short passed for whole](import-takes-cut-log.md)
- [One flipped bit hid the rest of a ZooKeeper log](import-skips-rest-of-damaged-log.md)
- [A missing ZooKeeper log went unnoticed](import-misses-a-lost-log.md)
- [A stale follower's folder was imported without a word](import-of-stale-follower.md)
- [An empty last log was refused with advice that could not help](import-refuses-empty-last-log.md)
- [An imported digest of SHA-256 locked its owner out](import-locks-out-digest-owner.md)
- [A live import made TTL nodes and containers persistent](live-import-makes-ttl-nodes-last.md)
- [A tab-separated export lost rows to a quote](import-tsv-swallows-rows.md)
- [Text that looked like NULL was dropped](import-drops-quoted-null-text.md)
- [A row of spaces was dropped, and a second header became a row](import-misjudges-blank-and-header-rows.md)
- [Two rows with one key passed if a chunk ended between them](import-repeated-key-unnoticed.md)
- [Four more imports that lost rows or nodes in silence](four-holes-in-the-fixes.md)
- [An import took a lone ZooKeeper's files without their last snapshot and last log](copy-without-last-snapshot-and-log.md)
- [An importer's wall clock ended rows early](importers-clock-ended-rows.md)
