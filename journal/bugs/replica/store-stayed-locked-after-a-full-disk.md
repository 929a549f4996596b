# A store stayed locked after a full disk

## What happened
A replica that meets a full disk stops, and starts over on a store that it opens again. On 400 servers one could not do so for nine minutes, until its node restarted.
In a later run on 400 servers, 16 nodes had such a stop, and logged 12 failures to open: 8 of "cannot lock", which is the store's own lock, and 4 of "lock hold by current process", which is RocksDB's.
A success was not logged, so we do not know how long most of those lasted. One had ended within 30 s. About sixty stops of small stores on three nodes had shown none.

## The cause
To open a store again had to wait until *every* holder of the old one had let go, and RocksDB had closed. Nothing told them to. By the code, these can take minutes. **Which of them it was is not shown.**

- A disk that is short starts a reclaim, which rewrites the whole store at compaction's pace, from 40 MB/s. Its thread holds the store, and could not be cancelled. That fits "cannot lock", and why small stores never showed it.
- A held view is taken back only by a later apply batch, and a stopped replica has none.
- RocksDB's close waits for its recovery from an error. `ClearBGError` ends that recovery without waking the closer. And the store gave up its own lock only after that close.

## The fix
No holder matters any more.

- A replica that starts over [closes](../../../replica/store/src/contract.rs) its store. That cancels compactions, and gives up the folder's lock once the changes that are under way have ended. Later ones fail.
- If RocksDB still has the database open after 5 s, the files are [linked into a new generation](../../../replica/store/src/rocks/root.rs), which is opened instead. The old one can only compact, so the rows are the same.
  If it has deleted a file meanwhile, the open fails as a disk's error and not as damage, and is tried again.
- A late success is logged.

The tests are `a_store_that_is_closed_opens_again_whoever_holds_it_and_takes_no_more_changes` and `a_reader_that_outlives_its_store_does_not_keep_that_from_being_opened_again`.

## What is left
A reader that never lets go keeps the old files' space until they are compacted away, and its memory.
