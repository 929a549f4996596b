# Two held one lock when its counter wrapped

Found by the customer's list: `ns_lock_two_holders_at_wrap`, which is also the test.

After 2^31 children a parent's counter goes negative, as ZooKeeper documents. `ns lock` and `ns elect` sorted the numbers as they were, so the newcomer came first.

**Fix.** They sort by the wrapping difference from any one of the nodes. That is the order of creation while the nodes that exist together are fewer than 2^31 apart.
Sorting by `czxid` has no such bound, but takes a call for each node in the queue. There is no cost.
