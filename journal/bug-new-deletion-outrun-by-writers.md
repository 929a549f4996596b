# Open: a large etcd deletion is outrun by fast writers, and crawls over long keys

## How it showed
In an attack on [D5's fix](bug-d5-deletion-never-ended.md), on five processes. The keys are gone at once, and nothing is lost. But until the deletion
is recorded its watchers hear nothing, and other large deletions are refused.
- 3,000 keys were deleted while transactions of 125 puts added keys after them. With 32 in flight the watcher heard after 7 s. With 128 it had not after 12 s,
  and did 3 s after the writers stopped.
- With no writers, 5,000 keys of 5,000 bytes took 70 s, and 68 s at e51ed8b. With keys of 3,000 bytes it took 1 s.

## Cause
A step passes 2,000 keys, old or new, and the deletion ends only at the end of its range.

A step also reads all of its keys before it records any. From about 4 KB a key, the reading uses up the step's work, and it records only one.

## What was tried
No fix was built. Each of these changes what an entry of the log does, so it needs a new format, and the round's last session began no change of protocol.
- To end the range at its last old key would not help if new keys come before that one.
- To count the keys that are left would end it with the last old key, but it must still pass the new ones on its way there.
- To stop reading at half of a step's work would mend the long keys.

## Tests
Both are expected to fail: `it_ends_though_more_new_keys_come_between_two_steps_than_a_step_passes` and `it_ends_soon_though_its_keys_are_long`.
Neither fails with few writers, or with keys of 1,000 bytes.
