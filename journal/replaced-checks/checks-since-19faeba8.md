# A second reading of checks that changed from 19faeba8 to c6f276d1

By a second reader (a model), who wrote none of those changes. Its own two changes, in bold, have had no other reader.

| check | verdict | how that was seen |
| --- | --- | --- |
| `imported_session_taken_over` | Stricter: it keeps the old attack, and adds three. | Both forms pass at c6f276d1. Both fail at a3b352b3, the new one with `--last-zxid` left out. |
| `zk_full_server_ends_kazoo` | It was weaker, and **was made stricter**. | See below. |
| `upgrade_in_doubt_renews_ttl_node_short` | As strict about the refusal, in a narrower scene. | See below. |
| `scripted_node.rs` | As strict. | By reading: it has no routes unless a test gives some, its sessions are still distinct, and `scripted_failures.rs` lost no line. |
| `lib/zookeeper_files.py` | As strict. | By reading: `srvr` only moved, with its timeout of 2 s. |
| the trap `21-watch-misses-change` | As strict: it plants the same bug. | Planted, it fails seed 7 by `NoMissedChange`. |
| the trap `21-watch-replays-change` | It planted a second bug, and **now plants only its own**. | By reading: `zxid + 1` also became the event's zxid, by which events are ordered. The new form fails seed 2 by `Linearizable`. |

## `zk_full_server_ends_kazoo`
With kazoo it demanded that a client whose node was killed reach the third server, and keep its lock. Its replacement demanded only that each login be answered.
A full server that then kept the client waiting, or ended its session, would have passed.

It now takes the lock and kills the node again. The server must be full, must answer or hang up after the login, and the lock must be there at the third.
That passed six runs of six at c6f276d1, and so did one run of the form with kazoo. The added demands were not seen to fail.

## `upgrade_in_doubt_renews_ttl_node_short`
It passes with a142a9c6, a3b352b3 and c6f276d1: the bug came and went between the last two. So a program was built in which the time layer's `is_refused` is always false.
The script failed three runs of three on that, with lives of 22.5 s in place of 30. Its two earlier forms failed too, with 6.8 s. At c6f276d1 its control renews the node, so the refusal comes of the clock.

It no longer restarts a node with a wrong clock. `upgrade_in_doubt_restores_later_write` still does, and failed on the same program.
CI sets no `OLD`, and so runs neither. There only `no_command_is_backdated_before_the_log_can_tell_of_doubt` checks the rule.
