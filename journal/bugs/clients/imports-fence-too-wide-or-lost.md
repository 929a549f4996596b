# An import's fence needed every shard, and was lost when the file changed

**Found by** independent testers (models). Both came with [the fence](killed-import-overwrote-later-lines.md) and [its first mending](../security/gaps-in-the-fixes-of-certificates.md).

## Every shard
An import failed while any shard of its table was down, since a token is first sent to all. But a late write can harm only a row that the new run has written, and so only a shard that has seen the new token.
The import's fence is now `is_shard_local`, a new field. A node that does not know the field fences the whole table, which is safe.

To send no round for a first run's token would have needed no field, but would not have helped a second run.

The test is `import_needs_every_shard`.

## A lost fence
A stopped run's late writes replaced 932 of the next run's 7,000 rows, if the file's first partition had changed. The lock was then renamed, so that a denied first line should not leave a forbidden name behind.
That also missed a run which had passed only the header.

Now a lock is never renamed. A write that changes nothing tries the name before it is saved, and before any row is sent. That costs an import one commit.
A client whose rights do not cover the name cannot go on with another's bookmark, even with `--restart`. An independent tester (a model) showed that in `restarted_import_keeps_forbidden_lock`.
Such a client cannot fence the earlier run off, so a new name would bring the lost rows back. But a run that stops at a bad line has had every write answered, and leaves nothing to fence off.
The bookmark now notes that, unless an earlier run ended in doubt, and `--restart` then takes a new lock. After any other end the client is still denied, as it must be, and is now told why.

The tests are `renamed_import_lock_fences_nothing`, `import_keeps_forbidden_lock` and `restarted_import_keeps_forbidden_lock`.

## A small run forgot the lock
An independent tester (a model) interrupted an import beside a hung node, imported one row with `--restart`, and then the whole file. When the node woke, up to 254 of 7,000 rows went back.
A run fences only the shards that it writes, and the small one had deleted the bookmark with the lock's name. A run that follows one in doubt now leaves the lock in the bookmark, which so stays until someone deletes it.
To fence every shard would need a right to each, which a client with a prefix lacks. `small_import_forgets_unfenced_run` shows it.
It has a cost, which the next tester found: a copy of a bookmark that was kept falls behind the lock's token, and its import is refused. That is open, as `copied_bookmark_fences_finished_import`.
