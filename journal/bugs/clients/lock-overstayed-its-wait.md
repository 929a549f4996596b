# `ns lock --wait` hung for as long as the cluster stalled

Found by an independent tester (a model): `ns_lock_overstays_its_wait`, which is the test. It was never released.

Our fix for `--wait 0` caused it. That moved the time limit from the whole attempt to the wait for a watch, and so no request had one.
The whole attempt has a limit again, three seconds longer, so that a free lock is still taken. It then fails as a timeout, and does not say that the lock is held.
