# An import took a lone ZooKeeper's files without their last snapshot and last log

Found by the customer's list.

## How it showed
Without `--last-zxid`, the import succeeded, and lacked the last log's transactions.

## Why the files cannot show it
Stop a lone server at zxid n, and copy its folder. That copy is whole. Start the server again, and write. It adds `snapshot.n` and `log.(n+1)`, and changes no older file.
A copy that lacks those two has the same names and bytes as the first. A lone server keeps no other file, such as an ensemble's `currentEpoch`.
So any rule on the files alone takes both copies, or refuses both.

## Fix
Refuse both: every import of logs needs `--last-zxid`. The guess from the zxids in the files' names is gone.

## Cost
The command for a lone server has one more option. The changelog says so.

## Tests
`a_copy_without_its_last_snapshot_and_last_log_is_refused`, and `import_misses_lone_last_log`. [Other tests now give the option.](../../replaced-checks/imports-with-last-zxid.md)
