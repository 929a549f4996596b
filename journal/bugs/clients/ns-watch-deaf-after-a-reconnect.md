# `ns watch` fell silent after one reconnect

Found by the customer's list: `ns_watch_deaf_after_reconnect`, which is also the test.

We took it that the library sends its persistent watches to the new node. It means to, but `resend_watches` of zookeeper-client 0.11.2 has `index.max(index)`, so it
always sends the older request, which has no room for them.

**Fix.** After each reconnect the command adds its watch anew, and then reads. The new watcher is made before the old one is dropped, since the library
removes the server's watch with its last watcher. It costs one call for each reconnect. Users' own programs on that library must do the same.
