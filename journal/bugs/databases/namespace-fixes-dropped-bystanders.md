# Three fixes to the namespace dropped clients who had no part in them

An independent tester (a model) found these before the fixes were released. Each is named for its script.

| script | cause | fix |
| --- | --- | --- |
| `zk_session_end_drops_pipeliners` | A parked read gave up its connection if its node had gained any child, and any large session had ended. | The hub notes which sessions made the claimed node or its children. Only the end of one of those counts. |
| `zk_slow_login_expires_others` | At a full server, logins kept their places, and those were all the places. So no other hello was read, and a live client lost its lock. | Logins have places of their own. |
| `zk_missed_events_never_fit` | To sort missed events, a connection gathered all, and was charged twice for them. 100 MB never fitted. | It sorts and sends them 16 MB at a time. Beyond that, the watches' events are not in order with each other. |
