# Two checks that demanded a bug

- `a_frontend_that_is_cut_only_from_the_expiry_leader_or_the_log_knows_and_holds_up_no_expiry` demanded that renewals go unconfirmed when one link is cut.
  They now go round it. The same assertions are made of a replica that is cut from all its peers, and `renewals_go_round_a_cut_link_to_the_expiry_leader` has the single link.
- The comparison with ZooKeeper 3.8.0 demanded that a `create2` in a multi gets no `Stat`. Its multis now have `create` in those places, with the same random draws.
  `zk39_multi_create_has_no_stat` checks `create2`.
