# A split that has begun is known by its parent

`a_split_that_is_caught_half_way_loses_no_rows_and_holds_no_log` waited for status to list two shards. Status [now leaves a child out until its fork](../bugs/cluster/child-was-down-before-its-fork.md), so the test failed while it set its scene.
It now waits for the parent's `splitting`. Every assertion after that is as it was, and the next one still requires `recover` to name the child.
A second reader (a model) found it as strict.
