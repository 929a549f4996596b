# Mending `apply` without changing old entries

Several bugs were in `apply` itself. To mend them in place would make entries that are already in a log replay to another state, and
would make an old and a new replica diverge in the middle of a rolling upgrade.

- **A new command for each fix** is what [the rule for formats](../docs/formats.md) offered. Each fix would need its own switch, and an operator to turn it.
- **A version in every entry** needs no agreement, but the first upgraded node's first entry would stop the four old replicas.
- **One format for the shard, raised by an entry,** is what was built. The raise rides in the ticket of a replica's next entry, so it
  adds no entry, and no bytes afterwards. Replicas ask each other with the question about layers, which the old build answers too.

A new shard holds its first commands for up to half a second for those answers, so normally it has no command in the first format.

**Cost.** Once a shard's last replica is upgraded, or all but a minority that stays silent for ten seconds, that shard cannot go back to
e51ed8b. A shard that is founded with a replica down goes by the old rules for its first ten seconds.

The tests are in `replica/stack/tests/upgrades.rs`.
