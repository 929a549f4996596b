# Decisions: the stack, its layers and the store

- [The `Layer` and `Database` contracts](layer-contract.md)
- [The order of the layers](order-of-the-layers.md) (replaced in part)
- [Roles, services and layers from outside](roles-and-services.md)
- [Mixing leases with follower reads](leases-and-follower-reads.md)
- [Sessions](sessions.md)
- [Replicated time](replicated-time.md) (replaced)
- [Time by a majority's poll](time-by-a-majoritys-poll.md) (replaced in part)
- [Time between two bounds](time-between-two-bounds.md) (replaced in part)
- [Liveness](liveness.md) (replaced in part)
- [One clock for expiry](one-clock-for-expiry.md)
- [Checksums](checksums.md)
- [Sessions under a flood, and after a wrong clock](sessions-under-floods-and-wrong-clocks.md)
- [Isolating apply, and skipping an entry](isolating-apply.md)
- [Bounded work](bounded-work.md)
- [Mending `apply` without changing old entries](raising-the-format.md) (replaced in part)
- [Wide rows and bare logs](wide-rows-and-bare-logs.md)
- [Splitting a shard by forking its store](splitting-by-forking.md)
- [Many snapshots at once](many-snapshots-at-once.md)
- [A checksum that stays with each row](row-checksums.md)
- [Leases are off by default](leases-off-by-default.md)
- [One answer to "can this replica serve?"](one-answer-to-can-it-serve.md)
- [One layer for background jobs](background-jobs.md)
- [Catching up in rounds](catching-up-in-rounds.md) (replaced in part)
- [Catching up as a pipeline](catching-up-as-a-pipeline.md) (replaced in part)
- [Catching up without a throttle](catching-up-without-a-throttle.md)
- [Catching up, measured](catching-up-measured.md)
- [What bounds a flood](what-bounds-a-flood.md)
- [Keeping the log by bytes](keeping-the-log-by-bytes.md)
- [Time as the clocks showed it](time-as-the-clocks-showed-it.md) (replaced in part)
- [Lifetimes with no poll before a write](lifetimes.md)
