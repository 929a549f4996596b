# An import took a lone ZooKeeper's files without their last snapshot and last log

Found by the customer's list.

## How it showed
Without `--last-zxid`, the import succeeded, and lacked the last log's transactions.

## Why the files cannot show it
Stop a lone server at zxid n, and copy its folder. That copy is whole. Start the server again, and write. It adds `snapshot.n` and `log.(n+1)`, and changes no older file.
A copy that lacks those two has the same names and bytes as the first. A lone server keeps no other file, such as an ensemble's `currentEpoch`.
So any rule on the files alone takes both copies, or refuses both. A second reader (a model) confirmed this on Debian's ZooKeeper.

## Fix
Refuse both. Every import of logs needs `--last-zxid`, or `--without-last-zxid`, by which the operator says that it cannot be had.
That word waives nothing else: the checks of the files, and the guess from the zxids in their names, hold as before.

## The fix that was taken back
b3cfb760 demanded `--last-zxid` with no way round, and deleted the guess. It was taken back to keep a3b352b3's documented command working, which left the loss open for four releases.
Its other fault: an operator with only a copy had to type in the zxid that the refusal showed, which looks like a check and is none.

## Cost
The command for a lone server has one more option. The changelog says so.

## Tests
`a_copy_without_its_last_snapshot_and_last_log_is_refused`. [Other tests now give one of the two options.](../../replaced-checks/imports-with-last-zxid.md)
