# A lease with long keys lost one in each step

Found by the customer's list: `etcd_lease_of_long_keys_lingers`.

## How it showed
A lease of 10,000 keys of 2 KB held its lock for minutes after its TTL.

## Cause
A step first listed up to 4,096 keys. With long ones, that used up the step's work.

## Fix
From format 4 a step lists at most 1 MiB. The script's lease then took 20 steps. The end of a ZooKeeper session had the same mistake, and has the same fix.

## Cost
A new rule of `apply`.

## Tests
The script, and `a_leases_end_is_recorded_soon_though_its_keys_are_long`.
