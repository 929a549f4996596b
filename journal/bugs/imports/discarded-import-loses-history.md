# To discard a second import deleted the first one's past values

Found by the customer's list: `discarded_import_loses_history`.

## How it showed
After `--discard`, a read at an earlier revision failed, and the replica logged "a key has lost its value".

## Cause
[Both imports shared their values' rows](second-import-loses-values.md).

## Fix
The same. An import that was staged in format 3 has overwritten those rows already, so its discard compacts the history, and readers are told so.

## Tests
The script, and `a_second_import_that_format_3_left_unfinished_can_only_be_discarded_with_the_history`.
