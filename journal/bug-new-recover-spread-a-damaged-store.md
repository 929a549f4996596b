# `recover` copied a damaged store over a sound one

## How it showed
By reading, in the attack on [the audit](bug-new-four-ways-past-the-audit.md), and then in the simulator. Three of a shard's disks were lost, a fourth node was down, and the fifth store was damaged.
That store was tried again during a `recover` that was cut short. The fourth node came back with a sound store at the same position. The next `recover` copied the damaged one to all five, and said nothing.

## Cause
`recover` chose by position alone. A store that has met damage is passed over only until it is tried again. Its audit cannot end before the gap, and after the gap it is the only store, and passes on its own word.

## Fix
`recover` asks for the reports that status uses. A store that awaits an audit is chosen only if no sound one reaches the trim point. It says so if it goes on from such a store,
or if it has passed over one that was further.

## Tests
`recover_prefers_a_sound_store_to_one_that_awaits_an_audit` failed without the fix on each of four seeds. No test has a damaged store that is further than the sound one. Nobody else has attacked the fix.

## Cost
Entries that only a store that has met damage still has are given up for a sound store, though it may only have been misread. No message changed.

## What is left
If every store that is left has met damage, `recover` takes the furthest, and says so. Another may only have been misread.
`recover_finds_the_sound_one_of_two_stores_that_await_an_audit` shows it, and is expected to fail.

The fix above was run against it, and only tells of it. Two other ways were weighed and not built:
- To compare the stores. An audit is an entry, and none can be applied before the gap, so it takes a new message. And of two stores that differ, nothing shows which is right.
- To refuse. That keeps a shard down whose stores all met one bug and are alike, and the operator can tell no better.

A node whose report does not come within 5 s is taken for sound, as all were before.
