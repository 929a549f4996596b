# A store was left behind after a move

*2027-01-08.* Seed 20 of `instances` failed once, on a build just before 38e9d6ad: "n5 still has a store of s1". Nothing was lost.

The shard came to n5 at 9.3 s and left at 12.4 s. At 14.7 s n5, which had not yet heard, began to fetch a snapshot. It never began to discard the store.
The seed passes at 5b781f6b, whose timing differs, so that shows nothing.

Two guesses, neither tested:
- `discard_old_stores` notes a store only if it sees the shard hosted while the map still has a replica here. A node that takes both maps in quick succession might miss it until its next start.
- A reply was lost, and the call never ended, since a node that skips its pings gets no pong. 38e9d6ad mends that.

## Mended
The first guess was near. A replica that a move drops runs on for its transfer. The node looked for its store two seconds after the move, when a simulated store
has no file yet, and never looked again. A real store that was opened late could be missed in the same way.
The node now lists its stores whenever one is opened, or a replica starts or ends.

`a_store_that_arrives_after_its_shard_has_left_is_deleted` stages that, and failed before the fix. It has since been made to speed its copy up after 4 s, so that it does not depend on the store's size.
Seed 20 was not replayed on its own build, so we only infer that this was its cause.
