# A deletion looked like a put to a JSON watcher

Found by the customer's list: `etcd_json_deletion_is_a_put`.

## How it showed
Patroni's driver saw a leader whose key had been deleted.

## Cause
Our `etcd.proto` has names of its own, and gives etcd's by hand where they differ. `Event.kind` lacked its `type`. The comparison with a real etcd had no watch.

## Fix
The name. A test now walks both messages of every method, beside the descriptors in etcd's Go module. It also showed four fields that etcd's messages lack, in `Lock`, `Resign` and `Hash`.
The gateway has messages without them.

## Cost
A client that had learnt to read `kind` must read `type`.

## Tests
The script, and `every_field_has_etcds_name_in_json`.
