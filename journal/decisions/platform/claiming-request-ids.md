# Claiming the request IDs that callers choose

## The problem
Only the shard of a write's first part knows its ID. So [a transaction in another order](../../bugs/clients/transaction-in-another-order.md) took effect twice,
and [a different write under a used ID](../../bugs/clients/request-id-reused-on-another-shard.md) took effect on another shard. Both need one place that every use of an ID passes.

## The choice
**Claim an ID that the caller chose at one shard, which follows from the session. The claim keeps a digest that no order changes, and the first try's order.**

| option | why not |
| --- | --- |
| claim every ID | Every write would take two commits and need two shards, though a library cannot make either mistake. |
| sort a transaction's parts | It mends only the first bug. The busiest part could no longer be first, which takes a partition from 40,000 transactions a second to 125. A retry across the upgrade would apply twice. |
| claim at the least of a transaction's places | It needs no other shard, but mends only the first bug. |
| claim in the write's own table | One ID could still be used once in each table. |
| go on without the claim while its shard is down | Both bugs would return in an outage, which is when callers retry. |
| name the shard in the session | A healthy one could be chosen, but sessions from before the upgrade would have none, and a restore may lack it. |

- **Which IDs.** A library always sets `settled_below`, and `once` never has, also in 0.8.0. So 0 means a claim, and HTTP asks for one with a new field. A program that numbers its own writes over gRPC and settles them is taken for a library.
- **Which shard.** One of the first eight, which the founding makes and nothing removes, so no split or drop moves a claim. The home shard is spared if there is another.
- **How.** It is an ordinary command under the same request number, in a twin of the session. The sessions layer gives it its bounds, its expiry and its refusal of another digest, with no new rule.

## What it costs
One commit more, and nothing for a write that a library numbers. These are medians in ms of 300 calls in a row over HTTP, to three nodes with four shards.
They ran on four cores of a crowded machine, three times in turn, so only the step of about 3 ms counts. Rates under load were not measured.

| with an ID | 0.8.0 | claimed | the same build with no ID |
| --- | --- | --- | --- |
| a put of 100 bytes | 2.5, 3.9, 2.9 | 5.2, 6.4, 7.8 | 2.3, 2.5, 3.2 |
| a put of 100 KB | 4.5, 5.5, 6.7 | 7.6, 8.0, 8.6 | 6.0, 4.7, 6.0 |
| a transaction of 2 parts | 6.8, 8.2, 8.7 | 8.9, 11.6, 11.2 | 5.8, 10.0, 10.1 |
| one of 50 parts | 11.8, 16.9, 12.2 | 17.1, 18.7, 22.6 | 13.8, 15.3, 15.8 |

- **While a session's shard is down, all of its claimed writes are refused**, also those for healthy shards. With eight shards that is one session in seven. A new session has its shard drawn anew.
- All claims of a cluster go to seven shards at most, and each of those keeps 250,000 sessions. One session keeps about 50,000 claims that are not settled, where each shard used to keep that many answers.
- A write that was refused has used up its ID. It may be sent again, but another write may not have it.
- A first try from before format 9 has no claim, so [its retry asks every part's shard](../../bugs/clients/retry-in-another-order-across-the-upgrade.md).

## What was checked
Five nodes ran for 90 s under 18 kills and pauses and four splits. Four callers sent each transaction until it had been answered twice, in a new order and at any node each time. All 5,882 answers were the first.
All 2,880 other writes under those IDs that got an answer were refused. On 0.8.0 each caller failed at once. The refusal while a session's shard is down was not staged.
