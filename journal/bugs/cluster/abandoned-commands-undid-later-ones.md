# A command that its operator had given up on undid a later one

Two independent testers (models) found five forms of it at 19faeba8. a3b352b3 has them all.

| script | how it showed |
| --- | --- |
| `late_drop_deletes_namesake_instance` | A frozen node woke, read a drop, and deleted a new instance of that name. |
| `abandoned_switch_puts_log_on_etcd` | A node froze within a switch. It woke, and put the log back on an etcd that was then retired, with 20 of 20 entries. |
| `abandoned_command_switches_leases_on` | Leases came on after `layer disable` had succeeded. |
| `late_try_stops_backup_and_grants` | A proxy delivered first tries late. Backups went off, and a revoked right came back. |
| `retried_switch_returns_log_to_drained` | A switch was ordered again with the servers that it had read before a move. |

## Cause
The earlier fix of late orders gave a version to what one node sends another. The hop before it, from the operator to the first node, had none.
That node also took a void order for a lost race, and gave it again.

## Options
| option | outcome |
| --- | --- |
| A version in each request, as tables have | Eleven endpoints, with a different thing to name in each. A layer's switch changes every shard. Not built. |
| A deadline by the node's clock | A frozen machine's clock stops too, and the next command can come sooner than any deadline. Not built. |
| One register for all commands | A script of grants would keep a switch of a thousand shards from ever ending. Not built. |
| A register for each subject, raised as a command begins | Commands that hash a password first would void each other, and none get through. Not built. |
| **The same, raised just before the first change** | Built, in `admin/tickets.rs`. Of rivals, the first to be ready wins. The others' callers repeat them, if they still wait. |

A switch now also reads the placement anew for each try, since the controller moves shards with no command.

## Cost
One more round trip, and one more write to the MetaStore, for each such command.

## The first fix fell short
A node can freeze between the check of its ticket and the write that follows. A later command that wrote the same record still won, but one that found nothing to change did not.
We took that for too narrow to matter. Another tester hit it in `spent_ticket_stops_restarted_backup`, and saw that the opposite of a command that has not landed *always* finds nothing to change.
So commands now write the backup's plan, the layers' switches and the users even if those stay the same. Only the first of these three has a test.

## What is left
A request with no ticket, as from an earlier program or from `etcdctl user`, is never void.
