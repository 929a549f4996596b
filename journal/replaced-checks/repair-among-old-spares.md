# `repair_among_old_spares` required the early raise that caused its bug

Its scene `straggler` gave no verdict unless an old replica had stopped for its format. A shard now [waits for the cluster's format](../bugs/cluster/format-fell.md),
so that replica serves. The script accepts either, and also goes on under a controller of either build. Its verdict is stricter: the dead node
must be replaced, as before, and five replicas must play the shard.

Tests of the deleted rules went with them: those of `common_format` and `nodes_too_old_for` on the map, two of the planner, and one of a drain.
Three tests in `replica/stack/tests/upgrades.rs` now set the cluster's format, where they waited for replicas to ask each other.
