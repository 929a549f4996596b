# One answer to "can this replica serve?"

Code: `replica/stack/src/readiness.rs`, and `replica/symptoms.rs` beside it.

## The problem
A design review found the question decided in eight places, each with its own timers. They disagreed. Status took a replica that was cut off for serving until
something stalled, while its frontends were sending clients away. etcd's `/readyz` knew nothing of a replica behind the trim point. The etcd frontend
rebuilt "is it still cut off?" from the gaps between repeated alarms, and so was up to half a second late.

## The design
Sensors stay where they were: the log's outage, the watchdog's stall, the replica's status and lag, the peers' health, and the barriers that watchers keep asking for.
They give `Symptoms`. One pure function turns those into a `Readiness`, with a reason for each thing that cannot be done.

| who | reads |
| --- | --- |
| status, the gauge, the controller | `reads` and `writes` |
| `/healthz` | those, `durable`, and one barrier |
| etcd's probes | `new_clients`, `reads`, and one barrier |
| routing | `calls` |
| a node's port, and relays | `views`, `new_clients` |
| ZooKeeper's sessions | `views`, `in_touch` |
| etcd's renewals and rights; its watches | `in_touch`; `watches` |

Whoever asks gets a fresh answer. Whoever waits is woken by one task for each replica, at each change of status or of a cut, and otherwise on the second's tick that the watchdog has already.

## Options not taken
- *Only a published copy.* Routing would go by a lag that is up to a second old, or an idle shard would have to look often.
- *The whole answer for each call.* It takes five locks and builds reasons. `takes_calls` shares the rule and skips the rest.
- *One flag.* A log that takes no appends can still be read, and a replica that is cut off must still answer serializable reads.
- *Leadership from the same answer.* A stalled replica steps down if a peer is fitter, and that is one of the symptoms. So fitness comes before the answer, and cannot follow from it.
- *A `renews` for sessions.* Whether a session is at risk depends on its own timeout, so the ZooKeeper frontend still compares that with the last confirmed renewal.
- *A relay's own isolation.* It has no replica, and so no symptoms but its links.

## A wrong guess
Sending watchers away at every look while no barrier passes seemed simplest. But then the whole shard may be down, and each watcher would come back four times a second. They still stay for 3 s.
