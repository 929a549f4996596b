# `shard split s8` said that s8 had half of s8

An independent tester (a model) saw it once, at a3b352b3. The command exited with 0, and nothing was split.

While a shard is being split off, its record holds its parent's plan. The command finishes any plan that it finds, and took that for its own.
It now goes on to the split that was asked for. `a_shard_that_is_told_to_split_while_it_is_split_off_gets_a_child_of_its_own` failed without that.
