# An unknown comparison took another branch than in etcd

Found by the customer's list: `etcd_unknown_comparison_differs`.

## How it showed
Four transactions with an unknown relation or target each took the other branch.

## Cause
prost's accessors give the first variant for an unknown number.

## Fix
The frontend refuses it with INVALID_ARGUMENT. etcd takes an unknown relation to hold, which no caller can have meant. Entries already in a log replay as before.

## Cost
None.

## Tests
The script.
