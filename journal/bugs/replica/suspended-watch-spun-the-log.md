# The expiry of a suspended session was proposed without pause

Found by its author, when `a_watch_that_was_suspended_has_its_whole_timeout_from_the_restart` took minutes once each such entry polled the time.

## Cause
An import suspends all sessions and leases. The expiry of an overdue one was void, but left it overdue. So the leader proposed it again at once, until the import ended.

## Fix
A void expiry renews the deadline. Deadlines are each node's own, so that needs no format, and it can only make a life longer.

## Test
That test now counts the entries.
