# One flipped bit hid the rest of a ZooKeeper log

Found by the customer's list: `import_skips_rest_of_damaged_log`.

## How it showed
"Imported and verified 8 nodes", of 1,000.

## Cause
A damaged length made a record end in the padding, where it passed for torn.

## Fix
A record whose checksum fits a shorter length is damaged. One that still looks torn [leaves a doubt](import-takes-cut-log.md).

## Tests
The script, and `stratum/src/commands/import/zookeeper/tests.rs`, which also cuts and damages real files at every byte.
