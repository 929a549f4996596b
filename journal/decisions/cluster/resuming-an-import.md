# When an import may resume

2027-01-01. The samples were [later replaced](../../bugs/clients/import-resumed-past-a-restore.md).

**The problem.** The bookmark knew the table's name and a digest of the last 8 MB. An independent check dropped the table,
made it again and resumed: "imported 500 rows", with 100 there. Reading the code showed three more ways to that end: an
edit before the last chunk, a drop while the import ran, and another cluster.

**The table's ID** covers a drop, since IDs are never used twice. It is checked after each chunk, which costs one call in
8 MB. Our first guess was that this would be enough. But every new cluster calls its first table 1, and a restore or a
recovery keeps the ID while it loses rows.

**A cluster's ID and each shard's era** would be exact, but would add both to the public API for one command, and eras are
per shard while shards split. **Reading every imported row back** costs as much as importing it. So the bookmark keeps the
newest row in each of 256 ranges of hashes, with its version, and a resumed import reads those. A shard loses writes only
from the end, so it loses its sample first. This is not exact where a range spans two shards, and rows that expire are no
samples. If a client has deleted a sampled row, the import refuses needlessly, and `--restart` goes on.

**The file** is digested from its start. Resuming reads the imported part once more, without parsing it.
