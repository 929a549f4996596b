# Counted times vouched for wrong clocks

Found by an independent tester (a model), in [time between two bounds](../../decisions/replica/time-between-two-bounds.md) before its release. Each script is the test.

| script | how it showed | cause | fix |
| --- | --- | --- | --- |
| `creeping_calendar_drags_the_time` | Lives of 15 s ended after 0.7 s. | Right nodes counted on from a clock that was under a second slow, and then vouched for its next step. | Only wall clocks vote. |
| `old_leap_vouches_for_fast_calendar` | Lives of an hour ended after 1.3 s. | A count stayed ahead after a leap of its steady clock, and later sided with a fast wall clock. | The same. |
| `upgrade_in_doubt_renews_ttl_node_short` | A renewal of 30 s lasted 7 s. | Before format 5 there is no latest bound, and to set data did not count as starting a life. | It counts, and is refused then. |
| `slow_calendar_stops_backup` | The backup fell behind in silence. | In doubt, an idle shard counted on from its last entry. | Its replicas poll each round, and the doubt counts as delay. |
| `past_doubt_refuses_later_moments` | `--at` refused moments long after the repair. | A backup's note of a doubt was never narrowed. | A narrower note replaces it. |

The vote's model missed the first two. It took a right node's counts to be true, though they come from earlier polls.

## Cost
A wall clock that steps while two of five servers are silent now puts the time in doubt. Before, the steady clocks outvoted it.
