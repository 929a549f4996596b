Replaced in part by [running beside one release](../cluster/running-beside-one-release.md) and [a table of features](../cluster/features-and-one-release.md). An entry still raises each shard's format.

# Mending `apply` without changing old entries

Several bugs were in `apply` itself. To mend them in place would make entries that are already in a log replay to another state, and
would make an old and a new replica diverge in the middle of a rolling upgrade.

- **A new command for each fix** is what [the rule for formats](../../../docs/formats.md) offered. Each fix would need its own switch, and an operator to turn it.
- **A version in every entry** needs no agreement, but the first upgraded node's first entry would stop the four old replicas.
- **One format for the shard, raised by an entry,** is what was built. The raise rides in the ticket of a replica's next entry, so it
  adds no entry, and no bytes afterwards. Replicas ask each other with the question about layers, which the old build answers too.

A new shard holds its first commands for up to half a second for those answers, so normally it has no command in the first format.

**Cost.** Once a shard's last replica is upgraded, or all but a minority that stays silent for ten seconds, that shard cannot go back to
e51ed8b. A shard that is founded with a replica down goes by the old rules for its first ten seconds.

The tests are in `replica/stack/tests/upgrades.rs`.

## Attacked
Run on five processes, with writes to all three databases and retried adds in sessions: a rolling upgrade from e51ed8b, with five splits,
snapshots into both builds, an old node down for 12 s, two nodes taken back before the last, and the last one silent for 16 s.
None of 7,000 rows was lost, each of 10,774 adds counted once, and the stores' digests agreed. Only the silent node had to be upgraded.

Only read: no way was found for two replicas to apply one entry in different formats. The raise is written outside any command, so
neither the meter nor a rollback can drop it. It precedes a skip, and travels with forks, snapshots and restores. A raised shard that
is moved to a node of e51ed8b waits there for the upgrade, so [it is kept off those](../../bugs/cluster/repair-onto-an-old-build.md).
