# Packages, names, probes and removing nodes

A trial on nine nodes survived every fault, and still could not be adopted. There was no package, a pod could not be called by its name,
a probe needed a certificate, a dead node stayed on the list for good, SIGHUP killed a node, and `--node` meant another port for each command.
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

## One address

`--node` with a database's own port had to keep working. So a command sends `HEAD /`, which only the first port answers, and then adds the database's offset.
Asking the node for its addresses lost, since those are wrong behind a forwarded port or a Service.

**A wrong guess:** that a hang-up shows a database's port. With three addresses given and nodes being killed, 2 of 711 puts failed, in three runs. The one whose
error was kept had taken first ports for table ports, as happens if a node dies while it is asked. Now two addresses must hang up, and none of 2,307 failed, in four runs.
If none can be reached, they are still taken as the database's own.
On a busy machine, with that call, 30 runs of `ns get` took 31 ms each by the first port, and 39 ms by the namespace's.

## Probes

Optional certificates on the first port would let strangers reach the code behind it, and draw on the budgets that clients share. A command as the probe
would start a 70 MB program every two seconds. So there is a plain port with one path, no reasons and 64 connections, of which the oldest gives way. That needs no timeout.
It is off unless `health_port` is set, since an upgrade should not open a port without TLS, and +5 may be an instance's.

## Removing

The record becomes `null`, and then the node leaves the roll. In the other order it could be given work in between. Two traps, both seen by reading:

- A node serves only if most of its seeds are on the map, so removing three of the first five would have stopped every node. Removed nodes count as having joined.
- The controller goes on probing whoever was down in its last round, so it would have put a removed node back among the lost for good.

etcd bans a removed member. We do not, since a StatefulSet that shrinks and grows uses the name again, and an old disk is safe anyway.
In a script, on nine nodes upgraded from a142a9c6 under puts: removing three seeds took 0.4 to 0.7 s each, a paused node that was removed rejoined when it woke,
and after a restart of all no acknowledged row was missing.

## SIGHUP

Certificates were reloaded every second already. Of the config, only the controller's five settings are reloaded: they are the ones to change before
maintenance. Budgets, threads and layers are built once at the start. Since nodes now outlive SIGHUP, closing the terminal of `stratum up` would have left them
running, so it stops them. It listens only if it has a terminal, or it would undo `nohup`.

## Overflow checks

Cargo ignores a dependency's profile, so a database built outside the checkout lost the checks in all of Stratum's crates too. `cfg(overflow_checks)` is
not stable, so a node adds 1 to 255 as it starts. The tutorial's crate was built outside, unoptimised and with a prebuilt RocksDB: its commands printed what the page shows,
and with the checks off in `stratum` and in the crate, it refused to start.

## The version

Only the program's crate went to 0.2.0. No library is released by itself. The ZooKeeper port's version string had a library's number, and now has none.
