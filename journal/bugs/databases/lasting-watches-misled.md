# Lasting watches missed deletions, and heard of some that never were

Found by the customer's list: `zk_lasting_watch_misled_after_restart`, `zk_remade_hidden_deletion_untold` and `zk_watch_lists_once_hidden_names`. Those are the tests,
with `the_store_keeps_the_latest_deletions_in_order_and_knows_how_far_they_reach`.

## Causes
- Deleted names were only in a server's memory. After a restart it had to guess from the parent's counters.
- It kept one deletion for each path, and judged it by the ACLs of now. So a later, hidden life covered up an earlier one, and a folder that was opened gave away the names that it once hid.

## Fix
- From format 4, each deletion and each replaced ACL is also written to a ring of 65,536 rows. A server reads that once, when a watch first reaches back before its own memory.
- All of them are kept, in order. A deletion is told if the client could list the way to it *then*, and still can as far as that way exists.
  That replaced the rule by which a server forgot everything before an ACL that it had lost.

The ring is written blindly, so it costs a deletion one more small write and no read. A budget in bytes would need the size of the row that goes.
So a row takes one slot for each KB. At first a larger one only marked that nothing before it was known. An independent tester (a model) showed that one ACL of 30 users then
erased all history: `zk_long_acl_erases_deletions`.

## What no fix can do
A client may name any old zxid. Take two histories in which one child of `/a` was made and deleted: `/a/x` in one, and `/a/y` in the other. A server with bounded room
must in the end keep the same state for some such pair. A watch on `/a/x` is owed "deleted" in one, and nothing in the other, and the protocol has no event for "I do not know".

That leaves silence, a deletion that may be false, or ending the session. A client that only listens never moves its zxid on, so ending sessions would take the locks of healthy clients
at any reconnect in a busy namespace. Of the other two, "deleted" leaves the client with a true picture: the node is not there. It stays, and is in the known issues.
