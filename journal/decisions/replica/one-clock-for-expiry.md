# One clock for expiry

## The problem
Each bug in [liveness](liveness.md) had left a notion of its own: gaps, breaks, stalls, outages, trials, lag and slack, with three times and a count for each watch.
All of it lay in one file of 436 lines, mixed with I/O. And none of it knew of a frontend that is too busy to hear its clients, which is how
[a storm](../databases/storms-and-herds.md) expired live sessions.

## The design
`clock.rs` has no I/O. Each barrier that passes moves it on by the time since the last, up to 0.7 s. It stands while a commit is awaited, and runs at a quarter
of its speed while a frontend reports a backlog. A watch has one deadline on it. Since it is never faster than real time, no rule below can end a watch early.

| the log's answer | which watches get a full timeout anew |
| --- | --- |
| after a refusal, a failover, 5 s of silence or a new term | all |
| late, after a prompt one of its kind (barrier or commit) | those that have had fewer than six since their renewal |
| late, after a late one | those that have had none |

A replica deposes the expiry leader only after the log has served *it* meanwhile: three rounds of an empty entry and a barrier, or one for the log's leader.
That needs no estimate of how slow the log is, so lag and slack are gone. A leader that is down is replaced with no round.
A report whose receipt is 0.7 s late is followed by the next, so renewals reach the leader however slow its barriers are.

`apply` is as it was. A report has one more field, which stays false before the third format. The 31 older tests of liveness pass unchanged.
The layer is no shorter: the policy has moved out of the I/O, and has not shrunk.

## Options not taken
Reasoned against those tests, and not built.

| option | why not |
| --- | --- |
| A clock and nothing else, with no timeouts anew | `docs/kv.md` promises a full TTL after an outage, and a client that was hung up on needs it |
| No count of six, but a cap of so many timeouts in all | Seven keeps the promise, but a dead client on an uneven log then lasts about 52 s, where a test allows 40. Five breaks the promise |
| A stall counts when the log is prompt again | It needs a second probe and a pause between the two, which is the old mechanism |
| The clock stops for a backlog | One client that keeps hellos waiting would keep every lock alive |
| The leader confirms renewals while an expiry is in flight | One that cannot commit would not be deposed for 5 s |

## Cost
A client that keeps up a backlog makes dead sessions and leases of its shard last four times as long. Replicas that lose an expiry leader which is not down add up to three empty entries each.
On a log that is slow already, a longer stall of under 5 s adds only its length. It used to give a full timeout if it was as long as eight commits.
