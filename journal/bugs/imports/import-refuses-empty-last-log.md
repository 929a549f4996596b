# An empty last log was refused with advice that could not help

Found by the customer's list: `import_refuses_empty_last_log`.

## How it showed
"It is cut short or damaged; copy it again", though the original was empty too.

## Cause
A ZooKeeper that dies as it begins a log leaves a file with no header.

## Fix
It [leaves a doubt](import-takes-cut-log.md), and the message says that the file is empty, and to give `--last-zxid`.

## Tests
The script, and `stratum/src/commands/import/zookeeper/tests.rs`, which also cuts and damages real files at every byte.
