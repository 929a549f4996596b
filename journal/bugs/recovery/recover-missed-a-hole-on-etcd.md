# `recover` named no hole in a bare log whose etcd was emptied

Found by an independent tester (a model): `recover_misses_hole_on_etcd`, which is its test.

## How it showed
`recover` said that the log served again. Its readers waited at the first lost entry for good.

## Cause
The search for holes left out segments that have no servers, since no node has their entries.

## Fix
It reads those from their engine, as a reader would. An etcd that does not answer shows as a hole too, so the message says to start it, or to trim.

## Cost
`recover` reads each ended segment on etcd that is still kept.
