# A split that began during `recover` left its child down

## How it showed
In [random faults](attacking-the-meta-store.md) on real processes, while an operator kept splitting shards. `recover` failed, and said that the child did not serve. A second `recover` brought it up, with every row.

## Cause
By the logs and by reading. A split can be planned as soon as the MetaStore is rebuilt. `given_away_by` then finds a child with no store, and seals its log with a gap. But the shards to recover were listed before that child was, so nobody skips the gap.

## Fix
Once a shard has skipped its gap, `recover` reads the map again. If the child of its unfinished split has a gap in its chain, it joins the shards that are yet to be recovered.
A child whose split began later has none, and is left alone.

## Tests
`recover_brings_up_the_child_of_a_split_that_begins_meanwhile` failed without the fix. The script that first showed it passes, and is gone.

## Cost
One more read of the map for each shard.

## Attacked
By no other helper.
