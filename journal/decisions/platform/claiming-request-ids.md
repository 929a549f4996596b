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
FIGURES

- **While a session's shard is down, all of its claimed writes are refused**, also those for healthy shards. With eight shards that is one session in seven. A new session has its shard drawn anew.
- All claims of a cluster go to seven shards at most, and each of those keeps 250,000 sessions. One session keeps about 50,000 claims that are not settled, where each shard used to keep that many answers.
- A write that was refused has used up its ID. It may be sent again, but another write may not have it.
- A first try from before format 9 has no claim, so its retry must keep its order.
