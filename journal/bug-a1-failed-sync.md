# A1: writes after a failed sync reached no disk

## How it showed
`healed_log_reuses_failed_file` and `healed_log_rewrites_in_vain`. Thin-provisioned disks ran out for a moment, the nodes healed,
and what they then acknowledged was on none of the five.

## Cause
When the first write to a block fails, ext4 keeps the page and leaves the block marked as unwritten. Later writes and syncs of it
succeed, and it still reads as zeros once the page is gone. Recovery wrote to such blocks in two ways. It took the file whose zeros
had failed for a spare. And it wrote the last commit again in place, to make it durable. The simulated disk let both work.

## Fix
**No file that recovery finds is ever written to again.** A failure leaves no trace that outlives the process, so this holds for
every start, and also covers files that an older build left.

- Only files made since storage was opened are recycled. Any other spare is removed, and a new file takes its room.
- The last commit is synced and read back past the page cache (`Disk::read_durable`). If it is not there, its sync never succeeded,
  so it was never acknowledged, and it is dropped like a torn one. We did not copy it to a new file, which needs room on a full disk.
- The log and the MetaStore cut off what they have just failed to sync (`File::append_durably`). Our first fix did not, and
  `healed_log_rewrites_in_vain` showed that its nodes never healed: on Linux 7.3, such blocks give `EIO` once they are not cached. If the
  process dies before it can cut, recovery does so, provided that the machine's watermark shows the commit to be unacknowledged.
  Any other error in reading it fails the opening, and changes nothing.

The other writers were read, and are sound. The MetaStore drops its file at a failure, and writes a whole new one before it serves.
Manifests, stamps and a store's `current` go to a draft that is emptied first, which frees its blocks and pages. A store's drafts and
arriving files are given up at their first error, and RocksDB makes new files when it opens.

## Tests
The simulated disk now fails a sync as ext4 does (`new_blocks_whose_sync_failed_may_be_written_again_in_vain`). Without the fix these
were seen to fail on it: the new `a_file_whose_sync_failed_is_never_written_again_however_many_restarts_later`, and the old
`crashes_and_disk_faults_leave_a_prefix_of_the_writes`, `what_recovery_reports_from_the_page_cache_is_durable` and
`reopened_storage_shows_and_acknowledges_only_what_is_durable`. So did the `log` simulation, at seeds 69 and 88 (`CopiesRestored`).
The last step has `a_commit_whose_sync_failed_just_before_a_kill_is_not_trusted`
and `a_failed_read_of_the_last_commit_does_not_pass_for_a_failed_sync`, each seen to fail with its check taken out.

## Cost
After a start, the files from before it are removed and made anew, where they were recycled. So zeros are written once more for as
much log as the node then held. Removing a 32 MB spare can delay a start by 0.16 s. No format has changed.
