# A second import lost its values

**Lost data.** The test that restores the default key-value store twice failed on its sixth run. The replica said "a key has lost its value", and the shard served no more.
Any rehearsal of `stratum import etcd` would do the same: import, delete the keys, and import again. No release had imports.

A value is kept under its version's stamp: a revision and an index. An import keeps the source's revisions, and numbered the indexes from 2<sup>31</sup> each time.
So the second import gave each key the stamp of its own deleted version. Publishing compacts, and a second later the sweep deleted the old versions' values, which were now the new ones'.
The test mostly read the keys within that second.

Each import's indexes now go on from the last one's. `keys_that_are_imported_again_keep_their_values_when_their_deleted_versions_are_swept` waits for the sweep, and failed before.
