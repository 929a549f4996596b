# A second reading of the checks that changed from 151918b8 to 6344f0f1

*2027-01-08.* The reader wrote none of those changes. Only the lane's tests were run against the new code, and the other verdicts are from reading.

## The lane's seven tests: the replacements were weaker, and hid a bug
`FairQueue`'s tests are stricter about overload and stalls, but know nothing of the lane's limits. Six of the seven are back in `lane.rs`.

| old test | against the new lane |
| --- | --- |
| twice the load is halved; a stall of 400 ms refuses nothing; overload ends behind a late log | They pass with their old numbers. |
| a full lane takes four commands from another client | **It failed**: the lane took 10,923. |
| behind a slow log a command waits 1 s at most | **Weaker.** It waits 2.5 s of a deadline of 3 s, and 4 s if it has none. The test now demands 2.5 s. |
| a stall of 19 s refuses nothing | **Weaker, by [decision](../decisions/speed/one-fair-queue.md).** With deadlines, 16,501 of 30,000 are refused as theirs near. The test now has none. |
| a client that fills the lane keeps no other waiting | `a_full_queue_spares_a_light_client_however_many_wait_and_serves_it_soon` covers it, for one command where it was three. |

A full lane let each flow add half of a share, and shares grew with the queue. In a stall, 10 clients that came in turn left 92,991 commands in a lane for 32,768. A hundred left 290,839, and a thousand 919,354.
That room is now a kind's, and its clients share it. **It still grows so with the number of kinds**, and each table has its own. Any number of clients may also add four small commands each, where it was 64 clients.
Nobody else has read this mend, or the two weaker tests.

## The others

| check | verdict |
| --- | --- |
| slack's five, now `catching_up.rs` | As strict. Flood, seed and faults are the same, and one floor rose from 40% to 95%. The replica now dies or hangs once a transfer has begun. |
| rushed ticks, now `costly_steps_go_one_at_a_time…` | Stricter: a write waits behind one step, and not 19. It has one job, since no work is rushed. |
| `congestion.rs`'s three | As strict or stricter, but for a burst that comes in one instant, which now takes 50 ms. |
| the backlog finishes a message that it has begun | That behaviour is gone, as kinds are shed apart. `a_backlog_refuses_only_the_kind_that_floods_it` demands more of what took its place. |
| the run queue's probes | **A little weaker.** It asserts when shedding is to lapse, and no longer that it does. |
| growth | The cases of size, of 9 and 10 nodes, and of a hot key are kept. One is reversed on purpose: a lone shard of 22 GiB now spreads over idle nodes. |
| a buffer drains for deletions | It follows a new rule: 131,072 deletions of any keys, where it was 65,536 of those that clients range over. |
| liveness and failover | Their tests were only added to, but for one argument. |
| the tables' model | It runs in the third format and no longer in the second. Only the chores run in both. |
| four known issues that lost `should_panic` | Stricter, with the same bodies. |
| [the operator in `disasters`](an-operator-who-chooses.md) | As strict about rows and attempts. It would excuse a needless demand for `--from` that names a paused node. |
| the two pinned disasters | Both asserted a failure. Neither seed is now pinned to pass. |
| `index_among_deleted_rows.py` | Removed by its folder's rule, after it passed. Two deterministic tests replace it, in `jobs.rs` and `over_rocksdb.rs`. None times a bystander on a real node. |
| the referee | As strict. It reports more, and `--no-retries` is off by default. |
| the audit | As strict. Its judges are unchanged, and `-instances` is off by default. |

All 48 planted bugs apply. Numbers 23 and 25 were rewritten, and by reading plant the same faults. None was run.
