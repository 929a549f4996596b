# The promises at e48733ea

*2027-01-09.* An independent tester (a model) recorded its own load on all three databases, and judged it with its own checker.
[The list](../../testing/PROMISES.md) has each verdict: 80 held, some only in part; 23 were broken; 110 were not judged.

There were 20 runs on five or seven nodes, with 2,550 faults, 213,589 acknowledged writes, and 1.1 million reads and events. They had leases, network delay, power cuts and wrong clocks.
The load was light, at about 100 writes a second, and had no TLS. The checker did catch reads that were stale on purpose.

It found no new loss or wrong answer. Of the broken promises, 21 were known bugs. F19 and I1 fell to a relay that stopped.
It did not judge scale, overload, corruption, custom databases, or most of security, backups and upgrades. G14 and G15 are false as worded, by decision. F28's quarter second took 0.23 to 0.27 s.

## Outside suites
Each ran once on five nodes, with the sequencer killed. Patroni passed 5 of 5 on etcd and on ZooKeeper, and Kubernetes' API server 15 of 15.

## A lead that was no bug
A short lease after a long one ends 14 ms sooner than the long one, so the holder might serve on. But no follower applies the short claim until the holder has, or the long term is over.
`a_short_renewal_cuts_no_wait_short_until_its_holder_has_applied_it` passed with no change.
