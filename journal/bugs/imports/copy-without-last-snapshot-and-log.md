# An import takes a lone ZooKeeper's files without their last snapshot and last log

Found by the customer's list. **It is open: the files cannot show it.**

## How it shows
Without `--last-zxid`, the import succeeds, and lacks the last log's transactions.

## Why the files cannot show it
Stop a lone server at zxid n, and copy its folder. That copy is whole. Start the server again, and write. It adds `snapshot.n` and `log.(n+1)`, and changes no older file.
A copy that lacks those two has the same names and bytes as the first. A lone server keeps no other file, such as an ensemble's `currentEpoch`.
So any rule on the files alone takes both copies, or refuses both.

## The fix that was taken back
b3cfb760 refused both: it demanded `--last-zxid` of every import of logs. That ended the loss, and deleted a guess.
But it refuses the documented command for every sound lone server. Eight of the customer's own reproductions give that command and expect an import, and the customer's list counts the refusal of a sound source as a bug.
The import is promised to notice a cut wherever the format can show one. If the stricter rule is wanted, that commit has it.

## A second reading
A second reader (a model) tried this on Debian's ZooKeeper. A restart and a write added `snapshot.4` and `log.5`, and left `snapshot.0` and `log.1` the same to the byte. So the argument holds for the files.
It does not show that the bug has no fix: b3cfb760 is a sound one. The bug is open by a choice, to keep a3b352b3's documented command working.
