# A JSON watch was cut at a large revision, with no reason

Found by the customer's list: `etcd_json_watch_cut_in_silence`.

## How it showed
A watcher's connection was closed at a deletion of 36 MB, each time that it resumed.

## Cause
The page was charged at its size in protobuf. Its JSON then overflowed the client's budget, and the connection was evicted.

## Fix
A gateway's page is charged with its copies from the start. One that finds no room cancels the watch as compacted, as for gRPC, so that the client lists again.

## Cost
None for gRPC.

## Tests
The script.
