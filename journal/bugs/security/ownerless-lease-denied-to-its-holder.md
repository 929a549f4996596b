# A lease with no owner was denied to its holder

Found by an independent tester (a model): `ownerless_lease_denied_to_holder`, which is the test. It was never released.

Leases gained an owner, so that one team cannot keep another's alive. One from before the upgrade, or before `auth enable`, has none, and so its holder was judged as a stranger.
If it had one key beyond the holder's rights, renewals were denied, and a live client lost its lock.

Nothing says who holds such a lease, so any writer may use it, as before. Nobody deletes a key beyond its rights by it.
