# The keys that a dropped table leaves, now that its last version outlives it

`a_dropped_table_takes_no_write_and_leaves_only_its_tombstone` wanted exactly one key to be left. In format 8 a shard also keeps the highest version of any table
that it has dropped, in one key for all of them, so that a later table of that name gives out none of its versions again.

The test still wants exactly one key in format 7. In format 8 it wants exactly two, and that one of them is that version. Nobody else has checked this yet.
