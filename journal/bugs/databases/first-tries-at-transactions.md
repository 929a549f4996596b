# What a tester found in transactions

An independent tester (a model) tried them for a quarter of an hour. It recorded 180,000 operations of the Go client under 69 kills and pauses, with splits, moves and switches of layers.
The record was strictly serializable, its checker caught a planted fault, and 29 restores kept their sums. It did not try overload, cuts, losses of power or `recover`. None of these was released.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| After one kill, the drop of a table never ended, and a partition of another table stayed held. | The decider's shard had dropped its part, and answered Resolve with `Moved`. The map loses a table only when every shard has dropped it, and one was waiting for that answer. | A shard answers for the places that it owned when it dropped them. It had no record then, so the answer is an abort. | `drop_waits_for_orphaned_intent` |
| The same with a record: its Finish got `Moved` for ever. | the same | the same; such a shard has no intent left | `drop_waits_for_unforgotten_record` |
| An old holder overwrote a partition that a new one had fenced with `is_shard_local`. | Only the decider checked the fence, and the higher token was known only to another shard. | Each Prepare in the fence's table carries it. | `transaction_passes_shard_local_fence` |
| In Python, conditions that were given as a generator were gone when the mutation was used again. | They are read at each use. | Only a sequence is taken. | the client's `calls.py` |

The simulation missed the first two because the table that it drops has one shard. That is still so.

The tester also read the change that slows the simulation's clients after 30 s. It saw no hidden fault, but drains and replacements now meet up to 80 times fewer transactions.
It would be better to slow them only where snapshots are slowest.
