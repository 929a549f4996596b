# Checks of missed events, and of `exists`

| Test | It demanded | It demands | Why |
| --- | --- | --- | --- |
| `a_persistent_watch_hears_of_its_node_and_that_its_children_changed`, `after_a_snapshot_the_tree_tells_of_writes_and_of_the_watched_nodes_own_deletion` | the order of the watches | the order of the changes | [That was the bug.](../bugs/databases/missed-changes-out-of-order.md) |
| the comparison with a real ZooKeeper | 3.8.0's answer to `exists` without a watch | `NoAuth` just when ZooKeeper refuses `getData`, or else its answer | [Later ZooKeepers check it.](../bugs/security/reader-saw-past-acls.md) |
| `an_expiry_deletes_very_many_nodes_in_steps` | a reader sees steps of under 2,000 nodes | a reader sees all or none, and each zxid deletes under 2,000 | [That was the bug.](../bugs/databases/half-ended-session.md) |
| `a_watch_that_could_never_fire_is_refused`, `whatever_clients_send_the_tree_stays_whole_and_the_replicas_agree` | the `Stat` of an unreadable node | `NoAuth` | As for the comparison. The second takes a hidden node's `Stat` from the store, and checks all that it did. |
