# Packages, names, probes and removing nodes

A trial on nine nodes survived every fault, and still could not be adopted. There was no package, a pod could not be called by its name,
a probe needed a certificate, and a dead node stayed on the list for good.
This was first built in ec261224, which also has one `--node` for every command, and a reload at SIGHUP. Those two were not ported.
Only the chosen options below were built. The others lost on paper.

## Names

| option | against it |
| --- | --- |
| Text in place of the 32-bit ID | Every stored and sent type has IDs, and the last release must talk to this one. |
| A hash of the name | Logs would say `n2837462311`, and groups and placement go by the order of IDs. |
| A table of names in the MetaStore | Seeds and certificates need IDs before there is a MetaStore, and `resume` needs them while it is down. |
| `stratum-0` is n1 | An operator who reads `n3 does not answer` would restart the wrong pod. |
| **The number that a name ends in is its ID** | `east-1` and `west-1` clash. Seeds, registration, `drain` and `remove` check for that. Other commands go by the number alone. |

A config could always say `n0`, but two places took 0 for nobody. The etcd port gave it as a member's and a leader's ID, where clients read it as
"no leader". And a shard with no replica in sight named n0 as its leader. Both were found by reading, which missed the ID in each
reply's header: `etcdctl endpoint status` then showed a member 0 and no leader.

ec261224 hid the name and the version among a record's frontends, so that the release before could read it. They are fields now, which a node fills in once format 8 is final.
A register of their own would have needed no wait, but could disagree with the address, and would outlive a step back to the last release.

## Probes

Optional certificates on the first port would let strangers reach the code behind it, and draw on the budgets that clients share. A command as the probe
would start a 70 MB program every two seconds. So there is a plain port with one path, no reasons and 64 connections, of which the oldest gives way. That needs no timeout.
It is off unless `health_port` is set, since an upgrade should not open a port without TLS, and +5 may be an instance's. So it may not be one of the node's ten.

## Removing

ec261224 drained the node as a part of it. One wrong digit would then have moved a stopped node's data, so a node that holds any is refused. It has the drain's ticket.

The record becomes `null`, and then the node leaves the roll. In the other order it could be given work in between. Two traps, both seen by reading:

- A node serves only if most of its seeds are on the map, so removing three of the first five would have stopped every node. Removed nodes count as having joined.
- The controller goes on probing whoever was down in its last round, so it would have put a removed node back among the lost for good.

etcd bans a removed member. We do not, since a StatefulSet that shrinks and grows uses the name again, and an old disk is safe anyway.
At ec261224, on nine nodes upgraded from a142a9c6 under puts: removing three seeds took 0.4 to 0.7 s each, a paused node that was removed rejoined when it woke,
and after a restart of all no acknowledged row was missing.

## The version

Only the program's two crates went to 0.8.0, after the format. No library is released by itself. The ZooKeeper port's version string had a library's number, and now has none.

## A join that fails

It asked to be admitted, and only then found that it could not write its config. It now first tries all that a start needs of its machine: the five ports, the data folder and the config's.
Undoing the admission was not built, since the ID may have been on the map before. A later failure names `stratum node remove`.

## The image

ec261224 compiled in the image. The profile-guided build runs a cluster under load, which a builder may not allow, so the image now only installs the package.
