# A live import made TTL nodes and containers persistent

Found by the customer's list: `live_import_makes_ttl_nodes_last`.

## How it showed
They stayed for good, and the importer said so only once it had published them.

## Cause
ZooKeeper does not tell a client which nodes those are.

## Fix
`--from` is refused until `--without-ttls` accepts that loss. The files keep both.

## Cost
Every live import needs the option.

## Tests
The script.
