# Restores took no notice of room

Found by an independent tester (a model). With one small disk of three, `restore` failed at every repeat, or never ended. An `instance restore` that could not fit filled a serving node's disk, and then waited for ever.

## Cause
One fixed replica built each shard, with no limit. The command then waited for every replica that was up, also one that had refused the snapshot for want of room.

## Fix
A builder that runs out of room empties its store, and the next replica tries. In a cluster that serves clients it stops short of the reserve.
The command does not wait for a minority that has no room. If a majority has none, it fails and names the nodes: at once for builders, and after 30 s for the others, whose room may come back.

No size is checked beforehand, since the archive's names give none, and the log may delete what the snapshot has. A cluster's restore may still use a disk to its end: the rule for writes counts each store twice, and would refuse some restores that fit.

At first a builder judged its failure only by the room that it measured afterwards. CI then failed once: the store had met a full disk, and the measurement did not show that. The store's own error now counts too.

## Cost
A restore that cannot fit reads the archive on most of the shard's nodes in turn before it says so.

## Tests
`one_small_disk_stops_restore` and `instance_restore_that_cannot_fit_never_ends`.
