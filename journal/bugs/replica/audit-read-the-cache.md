# A comparison of replicas read the cache, and not the disk

Found by the customer's list: `verify_misses_damage_behind_cache`.

## How it showed
`verify` said that a replica agreed, though half of its largest file was zeros.

## Cause
An audit adds nothing to the cache of blocks, but takes what is there, and a compaction leaves all of its output there. The kernel's page cache would have hidden a failing disk in the same way.

## Fix
Beside its digest, an audit now scrubs the store: it opens the folder a second time, read-only, with a cache of its own and direct reads, and checks every row. It goes at the digest's pace.
A compaction may delete a file under it, so a failure counts only if it comes three times while the store's files stay the same. The audit of a fresh copy by one partner does not scrub, since those files were checked as they arrived.

## What was rejected
- **Emptying the cache first.** That is two lines, but one cache serves all of a node's shards, pinned indexes stay, and so does the page cache.
- **Reading a checkpoint.** Its links keep replaced files on the disk for as long as the audit takes, and a full disk cannot make one.
- **RocksDB's `VerifyChecksum`.** The Rust binding lacks it, and it can be neither paced nor stopped.

## Cost
An audit reads the store twice, once from the disk and on one thread. Filters are not read: RocksDB takes a damaged one for "may be there".
If the second opening fails for another reason than damage, such as a lack of open files, the node logs an error and the audit goes by its digest alone.

## Tests
The script, and `it_finds_damage_that_the_cache_of_blocks_hides`. `files_that_are_replaced_meanwhile_are_no_damage` guards against a false alarm.
