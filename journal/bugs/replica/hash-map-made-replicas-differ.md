# A `HashMap` in a row made all replicas differ, and status said healthy

Found by an independent tester (a model). Tested by `hash_map_in_own_row_diverges_unseen`.

The encoding wrote a map in the order given, which for a `HashMap` differs at each decoding. So a retry had another digest, and each replica another row.
With no majority the checksum layer only logged that.

Sorting every map was no option: a `BTreeMap`'s order is not that of its varints, an `IndexMap`'s order is data, and old entries must replay to the same bytes.
Serde says nothing of order, but hands over the collection itself, so the writer goes by its type's name. It sorts only the standard library's and hashbrown's maps and sets, and only with a random hasher.
Those never had fixed bytes, so this needs no format. The compiler does not promise its names for types, so tests in `base/types/tests/wire.rs` pin both sides.
A collection with a serializer of its own is not recognized.

For that, and for any other `apply` that is not deterministic, a replica now reports a dispute until a majority agrees, and status has a finding. `replicas_differ_unseen_with_no_majority` tests it.

Cost: an allocation for each item of such a collection, and a sort.
