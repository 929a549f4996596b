# A test restored a watch that it had never set

`a_frontend_remembers_only_so_many_deletions` demands that a persistent watch hears of a deletion past the horizon. Its client only claimed that watch when it came back, which no library does.
[Watches are now recorded](../bugs/databases/watch-told-of-a-deletion-that-never-was.md), so it sets the watch first. It demands the same events.

The old scene cannot be kept beside `a_watch_past_the_horizon_hears_of_no_deletion_that_never_was`: both claim an unknown watch on an absent node, and demand opposite answers.
