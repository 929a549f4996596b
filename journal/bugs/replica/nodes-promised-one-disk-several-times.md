# Nodes that shared a disk each promised all of its room

Found on 400 servers, three to a disk, and then put on the customer's list. Five nodes on a disk of 2 GB were bulk-loaded until all five logs had stopped for want of room.

## Cause
Each node took all free bytes for its own, less what only its own stores owed. A disk that is short also has each store rewritten whole, and all began that at once.

## Fix
Each measurement of the disk now exchanges a record through one file in `/dev/shm`: what the node owes for flushes and snapshots, what its compactions still need, and whether it is rewriting.
A rewrite for want of room waits its turn, and does not begin if the shortage is only the others' compactions.

| option | why not, or why |
| --- | --- |
| Divide the disk by the number of nodes | An idle node would waste its part, and one large store would be refused beside free room. |
| Add up all needs | Three stores of 4.2 GB on 24 GB would keep 12 GiB for compactions, and refuse for good a load that fits. That is by arithmetic. |
| Let a compaction begin only with a claim | It is exact, but RocksDB begins them by itself. |
| A file for each node | A thousand nodes on one machine would open half a million files a second. |
| **Add up, but keep at most an eighth of the disk, or 4 GiB, for compactions** | Chosen. Small stores compact in step, and count in full. So do large ones on a large disk. |

## What is left
Large stores on a small disk can still fill it if they happen to compact at once. Containers with a `/dev/shm` each do not see each other.
The cost is two small reads and a write of memory for each measurement, which is about one a second.

## Test
`bulk_load_fills_shared_disk`. On the old build it fails with twelve idle cores, and passed once on a busy machine, where the load is slow. Unit tests in `budget.rs` and `neighbours.rs` have the arithmetic.
