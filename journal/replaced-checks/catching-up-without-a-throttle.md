# Checks that changed when the shard's throttle was deleted

A returning replica was promised never to slow its shard, and [the throttle](../bugs/overload/snapshots-never-closed-the-gap.md) broke that to keep another promise.
These three are in `replica/services/tests/catching_up.rs`. Their scene is unchanged: a copy that is slower than the log, and a player that is no faster.

| was | is |
| --- | --- |
| `a_shard_that_outruns_both_copy_and_player_is_throttled_until_its_replica_has_caught_up`: the replica catches up within 80 s of flood, and the shard keeps 20% | `..._keeps_its_rate_and_its_replica_catches_up_afterwards`: the shard keeps 85% throughout, and the replica has the same rows a minute after the flood |
| `a_throttle_ends_when_its_replica_dies` | deleted; `a_replica_that_dies_or_hangs_while_it_catches_up_holds_nobody_back` stays |
| `a_replica_that_no_throttle_helps_costs_its_shard_little` | only renamed |

The first is stricter on the rate and **weaker on the replica**: in that scene nothing but a throttle can bring it back during the flood. That trade is the decision, and not a slip of the test.
`a_replica_that_plays_no_faster_than_the_others_catches_up_while_the_flood_lasts` is unchanged, and has a copy that outruns the log.

The store's contract finds the file of a store in memory by the start of its name, since each round's now has a number.

## The old check is back
[A second reader](checks-since-59003223.md) found the first replacement weaker. The old test is restored, with the same scene and every assertion unchanged, as
`a_shard_that_outruns_both_copy_and_player_has_its_replica_back_while_the_flood_lasts`. It passes with no throttle: the replica is back at 32 s of the 80 that are allowed, and the shard keeps 97% or more.
So the claim above, that only a throttle could do that, does not hold for this build. The replacement stays beside it, so both the rate and the return are checked.
