# A bit that flipped during a flush got a good checksum, and was served

## How it showed
A draft of `testing/promises/flipped_bit.py` changed a value in a replica's memory while its buffer was being flushed, and 5 rounds in 12 served the wrong value.

## Cause
A drain [checked all its rows](bug-new-flipped-bit-in-memory.md) first, and then handed them on unchecked, for as long as compaction and the disk made it wait.
A fork did the same with its copy of the origin's buffers. And a drain left a row out unnoticed if its key had changed in the buffer's ordered index.

## Fix
`Store::write_if` asks for the check last: when the sorted file is written, and before it is ingested. If it fails the file is removed, so nothing of the batch can be
read, after a crash either, and the store counts as damaged. A drain lends the very bytes that are checked, keys too, and a key that it cannot find is damage.
A fork sums its copy before and after.

## Tests
`a_row_that_changes_while_its_buffer_drains_is_not_flushed` and `a_row_that_changes_while_a_fork_is_written_is_not_flushed` flip a bit just as RocksDB takes the row.
They and `a_key_that_has_changed_in_the_index_is_not_left_out_unnoticed` were seen to fail without the fix. The case on real processes was not run again with it.

## Cost
None for a drain, whose one check has moved. A fork hashes its copy twice, in the background. That was not measured. No format changes.

## What is left
RocksDB's copy of a row has no checksum until its block is full, in a flush and in every compaction. A fork's copy has none until all of it is made.
To read each new file back would cover the flush, but not the compactions, which happen inside RocksDB and rewrite a row many times. It was not tried.
`a_row_that_changes_in_the_block_that_is_being_built_is_not_flushed` stands in for those, with a store that spoils its own copy, and is expected to fail.
