# A listing of 16 MB was refused as one of over 64 MB

Found by the customer's list: `zk_large_listing_refused`.

## How it showed
`getChildren` failed with `MarshallingError` before a queue had a million children, so nobody could drain it.

## Cause
The meter counted each row's key, and 64 bytes besides, as kept. A listing keeps only the names, end to end.

## Fix
It skims the rows, and counts the bytes of its answer. The limit on a read's work still stops it at about five million children.

## Tests
`zk_large_listing_refused`.
