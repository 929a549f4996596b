# `ns lock` made its ancestors containers, and data in them vanished

Found by the customer's list: `ns_lock_takes_parents_data`, which is also the test.

`stratum ns lock /app/lock -- stratum ns set /app v2` succeeded, and 20 s later `/app` was gone. The lock made every missing node on its path a container, as
Curator does, and a container goes with its last child whatever data it has. `ns elect` shares that code.

**Fix.** They are ordinary nodes, and stay, as `flock`'s file does. Keeping only the last part a container was not enough: `ns lock /counter -- ns set /counter 7` loses
data the same way. Nor can `ns set` refuse a container, since ZooKeeper's `Stat` does not show one.

**Cost.** A program that uses a new lock name each time leaves an empty node for each, and must delete it.
