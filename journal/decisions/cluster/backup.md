Replaced in part by [restore points](restore-points.md). A restore no longer cuts at a time, or refuses the moments around a split.

# Backup as rows and log, with the archive as the only record

**The problem.** Every database needs a restore to any moment, with no code of its own for it, and no cost while
backups are off. None of the options below was measured against another; they were settled by argument.

**What to ship between snapshots.** Each entry's writes to the store would make a restore trivial, but only the
replica that has just applied an entry has them, so a failover would leave a hole. The log is on five disks, and any
replica can read it again. So it is the log, and a restore plays it through the real stack.

**What a snapshot is.** The store's checkpoints are quicker to read and could be incremental, but they are RocksDB's
files, and reach only "at least" some position. Rows from a view are at an exact position, and work in the simulator.
The price is a whole copy each time. At Kestrel's 22 GB a shard and the cap of 64 MB/s, that is six minutes at best.

**Where progress is kept.** It could be in the log, as the layer's own entries. Then an idle shard would never be
idle, and the log could claim what the archive has since lost. Instead objects' names say what they hold, and a new
leader lists them. Two leaders at once write the same bytes or overlapping segments, so nobody is fenced. The layer
has no entries and no keys.

**How the log is held.** Every replica pins what is not shipped. Trim had a bound already, for replicas that answer
and do not catch up, and a pin of a playing replica now falls under that one.

**Cutting at a time.** The backup layer cannot read the time layer's header, and should not. So the replay applies
each entry in a transaction of its own, looks at `Txn::now`, and drops the first one that is too late.

**Splits.** A fork happens beside `apply` and not in it, so a replay passes a split's entry with no side effect. The
child has a backup of its own, and the moments at which the map was half-way are refused, not reconstructed.

**Restoring** gives each shard a log that begins past its history, so that all of its replicas are stranded. One
builds a store from the archive, and the rest need nothing new: they fetch a snapshot.

**A wrong guess.** The first version read segments up to the first one shipped at or after the chosen time. The
simulated test, which compares to the millisecond, then lacked one write: stamped at that very time, and committed
just after the shipper's barrier. A restore now reads one segment more.
