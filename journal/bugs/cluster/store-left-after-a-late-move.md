# A store was left behind after a move

*2027-01-08.* **Open.** Seed 20 of `instances` failed once, on a build just before 38e9d6ad: "n5 still has a store of s1". Nothing was lost.

The shard came to n5 at 9.3 s and left at 12.4 s. At 14.7 s n5, which had not yet heard, began to fetch a snapshot. It never began to discard the store.
The seed passes at 5b781f6b, whose timing differs, so that shows nothing.

Two guesses, neither tested:
- `discard_old_stores` notes a store only if it sees the shard hosted while the map still has a replica here. A node that takes both maps in quick succession might miss it until its next start.
- A reply was lost, and the call never ended, since a node that skips its pings gets no pong. 38e9d6ad mends that.
