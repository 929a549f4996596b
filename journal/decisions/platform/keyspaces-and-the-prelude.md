# What a newcomer had to know

*2027-01-01.* Code: `replica/stack/src/keyspace.rs`, `stratum/src/prelude.rs` and `stratum/node/src/http_cursors.rs`.

The tutorial's queue lived on one shard. Sharding it was the first use of the serving path from outside, and the test kit's own
sharded database showed what that would take. Its author chooses a hash function, lays a dataset and a big-endian hash into each key,
and tells `hash_in_key` the offset. The kit tests six ways to get that wrong. Two more it cannot see: a hash that changes with the
compiler, as `DefaultHasher` may, and two names with one hash. A watch then gives bytes to take apart, and a cursor that does not fit in a URL.

| option | for | against |
| --- | --- | --- |
| Explain the layout in the tutorial | no new code | every author writes the same code, with the same chances to lose rows |
| Functions that build a key and a prefix | small | listings and watches still take keys apart by hand |
| A typed `Keyspace<K, V>` over a `Partition` | one layout, which can also be decoded, so a watch over HTTP is one call | each key carries 17 bytes and the partition's name |
| Make that layout part of `Database` | `hash_in_key` would go | the table has another layout, and needs it |

We took the third. It is optional, and the stack still knows only `place_of` and `hash_in_key`. The name is in the key, after its
length, so partitions whose hashes collide stay apart, and one's prefix never matches another's.

`stratum::prelude` takes the example from seven dependencies to two. The price is that a database's crate depends on the whole program,
and so the compiler no longer stops its `apply` from reaching the network. The built-in databases keep their narrow imports.

`watch_rows` waits for the first batch before it answers. `json_lines` alone would send status 200 and then the failure, even for a
cursor that was never valid.

We expected the example to need 250 lines. Sharded, with a listing and a watch, it has 199, where the plain one had 150.
