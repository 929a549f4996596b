# A retry in another order took effect twice across the upgrade

**Found by** an independent tester (a model), in [the claims of request IDs](../../decisions/platform/claiming-request-ids.md), before their release.

## Cause
A first try from before format 9 left no claim. So the retry's claim was the first, and kept the retry's order, and the shard with the answer was never asked.

## Fix
A session that is issued in format 9 says so, in one more byte. For any other, a transaction under a caller's ID first asks each part's shard whether it has an answer for that ID.
If one has, the transaction is sent in the way that a quota's refusal is, which changes nothing and still finds a first answer. Without that it is refused, and told to keep its order.

| option | why not |
| --- | --- |
| Refuse old sessions. | A caller may keep one for ever, and its retries across the upgrade would lose their answers. |
| Tell old sessions by their time. | Nothing records when format 9 began, and clocks differ. |
| Leave a mark at the other shards, which would stop a late first try too. | A mark at the first part's own shard would stop the retry itself, and a node's map may be behind a split. |

## Cost
One more commit at each part's shard, only for such sessions.

## What is left
A first try that is still on its way when format 9 begins may land after the question. That is the known issue of the time before format 9.

## Test
`retry_in_another_order_applies_twice_across_upgrade`.

## A gap in the fix
An independent tester (a model) paused a node through `finalize`, and sent it a new session's first try as it woke. It had not heard of format 9, and claimed nothing. Another node trusted the session's mark, and applied the retry too.
A node now claims whenever the session has the mark. `retry_at_node_that_missed_finalize_applies_twice` shows it.
