# A scene that ended a segment without sealing it

`a_shard_whose_chain_fills_during_a_split_comes_back` failed on seed 1 after an unrelated change of timing. The scene writes a full chain into the MetaStore itself.
It ended the live segment at the position of a barrier. On that seed the split committed two more entries, and the nodes rightly raised the alarm of lost entries.

The scene now seals the segment, and ends it where the seal says. Its seeds and assertions are as they were.

`a_replica_with_no_room_for_its_store_is_replaced` failed on seed 0 because the store did fit: a restart freed some of the log, which left 18,273 bytes, and it needed 18,088.
The disk of that scene, and of its twin, is now smaller by half a store.

`a_subject_counts_on_an_open_connection_as_soon_as_every_replica_can_read_it` now raises the format itself, as a cluster does, since replicas no longer agree on one among themselves.

An independent tester (a model) read both. The first scene is as strict. The certificates' test is weaker, since it no longer shows *when* the format rises; the map's tests show that.
Nobody else has read the change of the disk's size.

The old test showed two things, and one has a check again. The certificates' test demands a refusal after each restart, and success with the first command after the format has risen to 3 or beyond.
That the format rises unasked is not checked there. A try in `golden_clusters.rs` was dropped: status does not show the format, and its line in the log can be missing.
