# What the cache evicted changed a simulation's run

Found by CI. Seed 5 of `splits` passed twice, with different runs.

## Cause
We first suspected the new code's `FuturesUnordered`s. But two logs agreed for 24 s, and then only one had `store.keys_ordered_aside`.
A write counts a key as created unless it finds the old row in memory, and from 256 such keys it starts a thread. Which rows are in memory follows from a secret hash.
That was so in 0.8.0 too. No replayed seed had happened to come near the threshold.

## Fix
A simulation's pool has fixed hashes, so nothing there depends on chance. To draw the hasher's seed from the host would have changed every seed's run, and weakened the real hash.

## Test
`splits_keep_every_promise`, which replays its first eight seeds.
