# A shard that went back took writes before it had its tables' settings

Found by the customer's list: `recovered_shard_takes_duplicates` and `recover_revives_hold_of_dropped_table`.

## How it showed
A shard that `recover` had started empty knew of no unique index for some seconds, and took a hundred rows with one value. With the table's first shard down, that never ended.
A restore with `--allow-behind` did the same. And a shard that went back to before a table's drop held that table's partitions for ever.

## Cause
Settings reached such a shard by the ordinary repair: its leader marked the map's record as unsettled, and the first shard's leader sent them to all. Nothing kept writes out meanwhile, and nothing repeated a drop.
The resolver finished an intent by way of the map, and took "no such table" for "it has ended".

## Fix
The write that takes a store across its loss also notes each configuration of the map that is newer than the shard's own, and each drop that the map remembers. Those datasets are listed in the shard's `Ownership`, and the stack
refuses their commands, at the cost of one branch. The shard's own leader then proposes what is due, which needs neither the map nor another shard. `recover` waits for that. The resolver finishes an intent at its own replica.

## What was rejected
- **Applying the settings in the loss's own write.** The loss may revive intents, and a promised command must not meet new settings. To drop those intents would tear transactions that lie wholly on that shard.
- **Checking the map at each write.** A node that returns with an old map would let writes through.
- **Dropping every table that the map lacks.** The map may itself have gone back, and a table that is being made is not on it yet. So only the drops that the map lists are repeated.

## Cost
It needs format 9, since the list is stored. Such a table refuses writes on that shard for up to half a second after the shard is back, or until the revived intents have ended. Reads are not held up.

## What is left
The rows of a dropped table stay on the disk, out of reach, if about 150 drops came after it, or after a restore, whose map lists no drops. Until the rebuild of a global index has begun, the shards that did not go back answer from the old one.

## Tests
The two scripts, `recovered_shard_needs_no_first_shard` and `restored_shard_behind_misses_changes`. All four fail on 0.8.0.
