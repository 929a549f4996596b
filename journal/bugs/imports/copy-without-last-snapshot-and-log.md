# An import takes a lone ZooKeeper's files without their last snapshot and last log

Found by the customer's list. **It is open: the files cannot show it.**

## How it shows
Without `--last-zxid`, the import succeeds, and lacks the last log's transactions.

## Why the files cannot show it
Stop a lone server at zxid n, and copy its folder. That copy is whole. Start the server again, and write. It adds `snapshot.n` and `log.(n+1)`, and changes no older file.
A copy that lacks those two has the same names and bytes as the first. A lone server keeps no other file, such as an ensemble's `currentEpoch`.
So any rule on the files alone takes both copies, or refuses both.

## What is left to try
Refuse both: demand `--last-zxid` of every import from files. With it, this copy is refused today. That changes the command for every lone server, and was not tried.
