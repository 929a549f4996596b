# Three scripts upgraded from 0.7.0 node by node

This build never runs beside 0.7.0, so it cannot set their scenes. What each demands is unchanged.

- In `lost_finalization_hides_later_moments` and `slow_clock_snapshot_enters_old_moment`, 0.8.0 takes its place as the node, and this build restores. Both fail if 0.8.0 restores.
- In `old_release_refuses_its_moments`, all nodes are stopped and then started with this build. It fails on 0.8.0 in that form too.
