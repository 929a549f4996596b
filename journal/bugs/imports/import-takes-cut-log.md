# A ZooKeeper log that was cut short passed for whole

Found by the customer's list: `import_takes_cut_log`.

## How it showed
"Imported and verified 110 nodes", of 3,000.

## Cause
Any number of final zeros, even none, passed for a log's end. ZooKeeper pads a log with zeros before it writes.

## Fix
A log with no padding, or with a torn record, leaves a doubt. The next log ends it by going on at the next zxid, or the operator does with `--last-zxid`.

## Cost
A log that a crash tore needs that option too, since a bad copy looks the same.

## Tests
The script, and `stratum/src/commands/import/zookeeper/tests.rs`, which also cuts and damages real files at every byte.
