# Checks that need a join to fail after its admission

`sessions_are_bound_also_while_a_node_has_joined_and_not_yet_started` and `failed_join_lets_one_grow_undeclared` set their scenes with `--config /dev/null/n2.toml`.
[A join now finds that out before it asks the cluster](../decisions/cluster/deploying.md#a-join-that-fails), so neither scene came about.

Both now name a symbolic link that leads nowhere. Its folder can be written, so the join is admitted and then fails, as before. No assertion has changed.
A second reader, a model that did not write it, finds both as strict: each still demands that the join fails, and judges the same state afterwards.
