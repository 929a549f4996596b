# The scene of a delete under a new lock

`full_disks_take_a_delete_under_a_lock_that_is_new_to_the_shard` was expected to fail. It sent cleanup under new locks until one was refused for want of space, and then demanded that the next be taken.
The two requests differed only in the lock's name, so no rule could pass it.

It now fills the disk until the quota refuses data, and demands that 40 more new locks are taken, and that each fences. It does so in two spells.
`full_disks_take_no_new_lock_and_still_take_cleanup_under_a_known_one` still demands that a flood is refused. Its count of rows allows for the one that has the sum.
