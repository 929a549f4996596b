# A store that would not open left no room for its replacement

Found by an independent tester (a model): `unopened_store_leaves_no_room`, which is the test.

A replica with room for only one store discards its old one, once a donor is known to be sound. But a store that would not open gave its size as 0, so that never seemed to help.
It now counts its files.
