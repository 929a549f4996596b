# An import of expiring rows went on in a table that lacked the earlier ones

**Found by** an independent tester (a model). a3b352b3 has it too.

## How it showed
An import whose rows all had a time to live stopped at a bad line, and was repeated on another cluster. It said "imported 1000 rows", and the table had 10.

## Cause
The bookmark sampled only rows that never expire, and an empty sample fitted every table.

## Fix
For each range of hashes it keeps the newest row and the one that lasts longest. Each must be in the table until its time is up. If the second has expired, so has all of its range.
An earlier release's bookmark with no sample needs `--restart`.

To keep only the newest would have been simpler, but an export with a few expired rows could then never go on, or would go on unchecked.

## What is left
If a range's newest row has expired, and a restore took back only rows that were written after the one that lasts longest, that range shows nothing. Other ranges of its shard usually do.

## Test
`import_of_expiring_rows_resumes_blindly`.
