# Fixes to the namespace dropped clients who had no part in them

An independent tester (a model) found these before the fixes were released. Each is named for its script.

| script | cause | fix |
| --- | --- | --- |
| `zk_session_end_drops_pipeliners` | A parked read gave up its connection if its node had gained any child, and any large session had ended. | The hub notes which sessions made the claimed node or its children. Only the end of one of those counts. |
| `zk_slow_login_expires_others` | At a full server, logins kept their places, and those were all the places. So no other hello was read, and a live client lost its lock. | Logins have places of their own. |
| `zk_missed_events_never_fit` | To sort missed events, a connection gathered all, and was charged twice for them. 100 MB never fitted. | It sorts and sends them 16 MB at a time. Beyond that, the watches' events are not in order with each other. |
| `zk_returning_watchers_called_slow` | A connection waited for its client's turn with some watches already set, and their events overflowed its mailbox. | A trial comparison, which sets no watch, shows first whether the turn is needed. A request with several lasting watches so compares up to twice. |
| `zk_missed_multi_child_before_parent` | Events of one multi were in the order of their watches. | They go by depth. |
| `zk_http_look_sees_half_ended` | The fix of half-ended sessions had missed `/v1/tree`. | That waits too. |
| `zk_session_ends_starve_reads` | A read above the nodes of large sessions waits for a moment at which none is half ended. If their ends keep overlapping, there is none. | [Mended later.](session-ends-starved-reads.md) |

## Cost
With 300 sessions, `zk_returning_watchers_called_slow` takes 18 to 23 s on four busy cores, where a3b352b3 takes 3.3 s. They are one client's, and so gather their events in turn.
None was dropped. Another session's read and write, and its own return with two recursive watches, each took under 40 ms meanwhile. At a3b352b3 those took up to 140 ms.
