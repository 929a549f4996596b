# `recover` believed a lone server whose disk had gone back

## How it showed
In the simulator, in an attack on [the count of a small log's servers](bug-new-recover-sure-of-a-wrong-end.md#cost). A local log took an entry, trimmed it and grew, unknown to any map.
Its first server was put back to before that entry. `recover` was sure that the segment ended there, moved the later entries down, and said nothing.

## Cause
A disk that may have gone back takes one witness more, but never more than there are servers. So one server was believed whatever its disk. A local segment had counted as one of five until that change.

## Fix
A lone server that is not proven intact must have had a record of a later segment. Otherwise the end is in doubt, and a fingerprint tells it, or `recover` says that it is not sure.

## Tests
`recover_does_not_take_a_local_segments_end_from_a_disk_that_went_back` fails without the fix on each of eight seeds.

## Cost
No message changed. If the log left that server at the seal, nobody copied the segment and no fingerprint tells, a shard loses its later unflushed writes, and `recover` says so.

## What is left
Only read: a server that was put back while the cluster still ran may have copied a later record since. It is then believed.

## Attacked
Only read, by a helper who wrote none of it, and nothing more was found. The rule only takes a witness away, so it can add a doubt and no wrong certainty.
Another ran [random scenes](bug-new-recover-counted-a-lost-server.md#attacked), some with a local log whose server was put back, and no entry moved unsaid.
