# `recover` copied a damaged store over a sound one

## How it showed
By reading, in the attack on [the audit](bug-new-four-ways-past-the-audit.md), and then in the simulator. Three of a shard's disks were lost, a fourth node was down, and the fifth store was damaged.
That store was tried again during a `recover` that was cut short. The fourth node came back with a sound store at the same position. The next `recover` copied the damaged one to all five, and said nothing.

## Cause
`recover` chose by position alone. A store that has met damage is passed over only until it is tried again. Its audit cannot end before the gap, and after the gap it is the only store, and passes on its own word.

## Fix
`recover` asks for the reports that status uses. A store that awaits an audit is chosen only if no sound one reaches the trim point. It says so if it goes on from such a store,
or if it has passed over one that awaits an audit and was further.

## Tests
`recover_prefers_a_sound_store_to_one_that_awaits_an_audit` failed without the fix on each of four seeds.

## Cost
Entries that only a store that has met damage still has are given up for a sound store, though it may only have been misread. No message changed.

## What is left
If every store that is left has met damage, `recover` takes the furthest, and says so. Another may only have been misread.
`recover_finds_the_sound_one_of_two_stores_that_await_an_audit` shows it, and is expected to fail.

The fix above was run against it, and only tells of it. Two other ways were weighed and not built:
- To compare the stores. An audit is an entry, and none can be applied before the gap, so it takes a new message. And of two stores that differ, nothing shows which is right.
- To refuse. That keeps a shard down whose stores all met one bug and are alike, and the operator can tell no better.

A node whose report does not come within 5 s is taken for sound, as all were before.

## Attacked
By a helper who wrote none of it. Run in the simulator, on four seeds each: the sound store's node missed three writes, the damaged store has them, and three disks are lost. `recover` ended every time.
- The log still has the writes. The sound store plays them, nothing is lost, and no damage spreads: `recover_plays_a_sound_store_as_far_as_a_damaged_one`.
- The log has lost them. The shard has all the old rows, none of the new and no damage, and a caveat says from where it lacks entries: `recover_says_what_only_a_damaged_store_had`.
- The same, but the damaged store has not been tried again: `recover_passes_over_a_damaged_store_that_is_further`. The rows are the same. But such a store tells no position, so **no caveat says that it was further**.
  `recover` names only the position that the shard goes on from.
- The log is trimmed past the sound store. The damaged one is chosen, with every write, and a caveat says so: `recover_says_that_it_took_a_damaged_store_over_an_old_one`. So its damage replaces a sound store that is old.

Only read: the chosen node trims the log to the gap before it skips it. If it dies between the two, no store reaches the trim point, and the next `recover` chooses by position alone. If that is the damaged store, it says so.
