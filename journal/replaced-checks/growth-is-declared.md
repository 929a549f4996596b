# Clusters of one that are now founded with `--may-grow`

[Without it, no second node can join.](../decisions/log/declared-growth.md) So every test that grows one gives it: `grown_first_node_serves_alone` and its kin,
those in `members.rs`, `rights.rs` and `golden_clusters.rs`, `loopback`, the audit's `growth`, and the simulation `growth`. Their faults and their verdicts are the same.

In `troubled-growth`, the first node may lose power before it has grown. It then waits, as it must. So while the simulation awaits the growth, it gives `resume` if status asks for just that.
It gives none after the disk has been put back.
