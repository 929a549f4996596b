# A transaction took effect twice, when its retry had the parts in another order

**Found by** the customer's list.

## How it showed
Java sent a get and an add under an ID of the caller's own. Python sent the same calls again, and the add took effect twice.

## Cause
Only the first part's shard keeps the answer. Python and Go put the partitions with writes first, and so asked another shard.

## Fix
The node [claims such an ID](../../decisions/platform/claiming-request-ids.md) at one shard, which keeps the first try's order. Every try is then sent in that order, and its answer is put back in the caller's.
All four clients also keep one order now. That alone would have passed the script, and left HTTP callers, and clients of 0.8.0, with the bug.

## Tests
`same_transaction_applies_twice_across_clients`, `transaction_in_another_order_applies_once`, and `a_retry_with_its_parts_in_another_order_gets_the_first_answer_in_its_own_order`.
