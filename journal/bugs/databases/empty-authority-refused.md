# An empty `:authority` is refused (open)

Found by an independent tester (a model): `etcd_empty_authority_refused`, which is expected to fail. No client is known to send one unless it is told to.

## Cause
`h2` refuses it, and [the mending of odd authorities](odd-authority-refused.md) leaves it alone. It also leaves frames of headers over 2 KB, such as a list of 130 nodes.

## Why it is open
That mending is sound only because its one letter is never longer than what it replaces. A longer entry could leave HPACK's table at the node before it leaves the client's, which ends the connection with all of its calls.
A sound fix decodes and encodes every block of headers anew, or changes `h2`. Neither was built.

Two shortcuts were weighed later, by reading. A larger table at the node must be announced, and some clients then use all of it. To leave the header out means renumbering every later index,
also in the frames that are passed on unread.
