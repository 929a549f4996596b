# A node opened its logs on an old chain

## How it showed
In 5 of the first 300 seeds of the new simulation `growth`, with [A2](bug-a2-grown-first-node.md) mended. The first node returned on its
old disk. In seed 13 a write that was acknowledged was gone, and in the others the replicas diverged.

## Cause
Just after a restart of the MetaStore, a follower counts as current before the new leader has committed anything, so a watch may
first show registers of any age. A node opened its logs on those. A native loglet has its seals to stop it. A local loglet has only its
own disk, and if that is from before the seal, it takes writes again. This was reasoned from the seed's log, and the fix bears it out.

## Fix
A node reads the chains linearizably once, before it opens any log. A local segment is sealed only by its owner, so that is enough.

## Tests
`the_first_node_of_a_grown_cluster_knows_a_wrong_disk` failed on seed 13 without it. With it, 600 seeds pass.

## Cost
One read of the MetaStore at each start.
