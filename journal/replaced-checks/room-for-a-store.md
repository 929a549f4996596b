# A disk that was to have no room for a store had some

`a_replica_with_no_room_for_its_store_is_replaced` sized the disk to its files, and then took the store away. That left the store's room, and whatever the restart freed.
After a change of timing, the snapshot of 9 kB fitted at seed 0, and the scene failed its own check that there had been no room.

It now sizes the disk once the store is gone. Seeds and assertions are the same.
