# Feeds, exports and tokens counted from the earliest time

Found by an independent tester (a model).

## How it showed
Two of five nodes were down, and a third's wall clock was slow. A feed dropped changes of seconds ago, an exported row named too early an end, and an etcd token ended once the others returned.
In an upgrade from before format 5, a row ended up to a second early.

## Cause
[The rule](../../decisions/replica/time-between-two-bounds.md) is that a life begins at the latest that the time can be. Only the deletion of rows and nodes kept it.
The others had nothing to cut a life back by, so one clock a year ahead would have made them last a year.

## Fix
Each begins at the latest, and is cut back by what the log learns later.

| what | begins at the latest | is cut back |
| --- | --- | --- |
| a change in a feed | Its slot keeps the doubt. Ticks bear both bounds too, since expiries are changes. | to the latest time of the entry that first finds it due, or of a later one |
| the end that a row names | It is the latest end. | by a second entry of expiry, at the earliest end |
| an etcd token | It names both ends, and the login notes the doubt in the log. | to the end of that spell of doubt |
| anything, before format 5 | The proposer waits until the earliest has passed what was the latest. The idea is Spanner's commit wait. | not at all |

A later write can name the same end as one in doubt, and must not be cut back for it. So the second entry counts only while the one at the named end is of the same write.

## Options not taken
- A row that names both ends changes the API, three clients and the export's format.
- A token that is good for a day from either end needs no log, but one from a fast clock would work again a year later.
- To refuse logins in doubt takes the store away with a majority up.
- To cut a feed back by `doubt_ended` would need ticks to note doubts, and a backup would refuse more moments. Each new spell would also put all trimming off.

## Cost
While a fast clock cannot be outvoted, feeds are not trimmed past a change of that time, and its tokens do not end, for up to the clock's error.
A row of that time names too late an end, as a TTL node's `mtime` does. It may go before that, and an imported copy lives until then. [A check changed](../../replaced-checks/rows-cut-back.md) for this.
A login in doubt is a write to the log. Before format 5 a batch of writes waits for as long as the clocks differ, or for one more poll where servers are far apart.
In formats 5 and 6, feeds, rows and tokens are as they were until the upgrade ends.

## Tests
`feed_in_doubt_is_trimmed_early`, `export_in_doubt_shortens_life`, `token_in_doubt_ends_early`, `upgrade_with_small_doubt_ends_rows_early`,
`a_small_doubt_is_waited_out_before_the_log_can_tell_of_it`, and `databases/table/tests/model/doubts.rs`.
