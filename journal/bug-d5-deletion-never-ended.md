# D5: a large deletion never ended while keys were added after it

## How it showed
`etcd_deletion_never_ends`.

## Cause
Each step left the last key that it found for the next, even if it had found all. So it ended only if no key came between two steps.

## Fix
In the second format, a step that has seen the end of the range finishes.

## Tests
`it_ends_though_new_keys_keep_coming_after_its_last`, seen to fail without the fix.

## Cost
A step differs between the formats. Writers who add more than a step's 2,000 keys between every two steps could still keep it going.
