Replaced in part by [one loop](one-loop.md). ZooKeeper has no threads of its own any more.

# ZooKeeper on fair threads

*2027-01-01.* Code: `databases/namespace/src/frontend`, above all `connection/exchange.rs`. The fan-out has since
[moved](../platform/one-subscription-core.md) to `cluster/serving/src/hub`.

## The problem

ZooKeeper's connections ran on the protocols' thread, and took turns by connection. [An independent tester](../../searches/costly-inputs.md) held up
a bystander at every node with them. One client, five nodes with TLS, one run each. The machine was shared, with a load average near
90 before and 25 to 50 after, so the figures are rough and flatter the change.

| the client | longest wait before, ms | after | growth before, MB | after |
| --- | --- | --- | --- | --- |
| 50 sessions pipeline `exists` on a long ACL | 2,000 to 3,000 | 20 | | 5 |
| 1,000 sessions pipeline `exists /` | 1,000 | 32 | | 31 |
| 1,000 sessions leave twenty gets of 1 MB unread | 2,645 | 29 | 14 | 171 |
| a reader's 100 creates with 74,000 ACL entries | 1,932 | 19 | 700 | 118 |
| 100 sessions watch 120 ancestors of 3,000 sets | 1,685 | 32 | 17 | 51 |
| 1,000 sessions watch 8,000 sets | 932 | 26 | 72 | 29 |
| 50 sessions keep sets of 1 MB in flight | 600 to 1,200 | 191 | | 183 |

## What we chose

**Threads of its own, in [each client's share](fair-threads.md).** All that takes the hub's lock went there, so the protocols never wait for
it. An idle node starts one more thread. A connection yields after 200 µs by the clock, which replaced the estimates of each step's cost.

**A list of notices for each watch.** Other threads alone would not do: every ZooKeeper read waits for the hub's lock. The options, reasoned:

| option | work under the lock | verdict |
| --- | --- | --- |
| a notice into each hearer's mailbox, as before | changes × hearers | 8 million for one multi |
| the same in pieces, letting go between | the same, and a read must wait for the last piece | no |
| a list for each set of watches that fire together | sets × hearers | one session can make every change a set |
| each connection matches the feed by itself | none | every change wakes every connection |
| **a list for each watch that fires, shared by its holders** | changes × depth + watches | chosen |

A mailbox merges its lists by the notices' numbers. Each hearer still checks the ACL, since it has its own logins, but in its own time.

**Requests stay as they came.** One is decoded when it is served, and a reader's write never. A write in flight keeps its frame, and is decoded
again if it must be sent again.

**Large writes give way**, as the other databases' do. A session's writes in flight are all in one lane, which keeps their order.

## What went wrong

- The first yield came before the output was charged. 1,000 connections each made a reply and yielded: 1.9 GB.
- We deleted the pacing of large answers, and put it back. It is also what lets a crowd read one large node without filling its budget.
- A sweep of seeds failed `SessionOrder`. The check took an update to be beyond refusal, but a full disk had refused one, in its turn.
- With nothing refused for swelling, a writer's 100 large creates took 292 MB. A request is now charged twice, as at the gRPC frontends: 213 MB.

## What is left

Sets of 60 KB from all five nodes still held a bystander for 0.6 to 0.9 s. They do not give way, and a proposal batch is sized by the time to apply it, not to
replicate it, so each node may have 8 MB in the log ahead of a small write. That belongs to the stack. With 1 MB in
flight at most, the wait was 181 ms and no fewer sets were answered. We did not keep that, since it would slow a shard whose replicas are far apart.
