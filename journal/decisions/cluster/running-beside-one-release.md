Replaced in part by [a table of features, and a floor at format 7](features-and-one-release.md).

# A release runs only beside the one before it

**The problem.** About twenty places asked whether a peer might still run e51ed8b. Frontends chose an older command, cursors were
padded by 6 KiB so that the old program would refuse them, a watch kept track of which spans came from its client, and one check of
rights was racy for the old format's sake. A third format would have added a second layer of these.

The agreement on formats also knew only two: it waited for the newest, and stayed in the first until then. A shard of e51ed8b's
with one replica on a142a9c6 would have stayed there, though all had the second.

**Options.**
- Agree step by step, on the highest format that all replicas have. That keeps every branch alive.
- Raise the range of peer protocols, so that e51ed8b is refused at the handshake. It cannot be done: a142a9c6 speaks the same single protocol.
- Start every replica from `Format::PREVIOUS`, with no question asked. Its next entry raises an older shard. **Chosen.** Whatever
  *proposes* may then assume that format, and only `apply` keeps the first one's rules, for the entries that are already in logs and backups.
  A replica of e51ed8b that is left running stops at that entry, and says to upgrade.

**What stays, and why.**
- Reading a padded cursor: a142a9c6 gives those out during a rolling upgrade. Without that, one row would be skipped in silence.
- The formats' names among a node's frontends: a142a9c6 refuses a record with a new field, and looks for `format 2` there.
- The repair of an etcd deletion that lost its timer, which concerns stored data. Taking its check of the format away too made the test's
  stand-in for the old build repair itself, so the check went back in.

**Golden folders.** Five clusters of a142a9c6 are kept whole: killed, with two members sealed out, grown from one node, recovered, and
killed in mid-split. They take 200 KB together.
