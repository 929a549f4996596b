# A restarted relay found nobody to borrow a map from

**Found by** an independent tester (a model). [The fix before](restarted-relay-needed-the-meta-store.md) had left it.

With all five seeds dead, a relay that restarted kept its ports shut. It knew of no other node, and none called it.

While the MetaStore is out of reach, each node now watches the nodes after it by ID, up to the first that answers. So a node that returns is called, and borrows from its caller.
To save the addresses on each disk would also serve two neighbours that restart together, of which the second still finds no lender. But it would add a stored format.

It costs each node one more watched peer during an outage. `restarted_relay_finds_no_lender` shows it.
