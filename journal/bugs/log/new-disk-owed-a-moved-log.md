# A former server with a new disk owed a moved log at every start

Found by an independent tester (a model): `wiped_former_server_never_healthy`, which is its test.

## How it showed
After a plain restart, such a node failed `/healthz` for as long as the log's present servers were down.

## Cause
The only lasting sign of [a finished handover](../cluster/healthy-before-durable.md) is the record that frees the copies. A disk that had no copies never wrote it.

## Fix
Every former server writes that record once all the new servers have the log.

## Cost
One small write. Until then the node keeps asking the new servers, as one with copies does.

## The fix that failed
Writing the record alone changed nothing, since storage marks only the loglets that it knows. An empty write now comes first.
