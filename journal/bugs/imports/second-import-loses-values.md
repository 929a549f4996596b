# A second import of an etcd lost its values

Found by the customer's list: `second_import_loses_values`.

## How it showed
An etcd was imported, all keys were deleted, and it was imported again. That was "verified". A second later the unchanged keys had no value on any replica.

## Cause
A value's row is named by its stamp, and an imported stamp was the key's revision and its place in the source. Both imports wrote the same rows.
The second compacts the history, and the sweep then deleted the first's values.

## Fix
From format 4 on, each import takes its stamps' indexes from a ring of 2^30, where the last one ended. The service begins no import before format 4, and publishes none that began before it.

## Option not taken
To spare live values in the sweep leaves [the discard](discarded-import-loses-history.md).

## Cost
A new field in the store's totals. No import during an upgrade.

## What went wrong
The two new tests failed at first: they set their scene of format 3 through the service, which now refuses that. They propose those steps to the log instead.

## Tests
The script, and `an_import_shares_no_value_with_an_earlier_one_of_this_format_or_the_last`.
