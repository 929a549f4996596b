# An empty `:authority` was refused

Found by an independent tester (a model): `etcd_empty_authority_refused`. No client is known to send one unless it is told to.

## Cause
`h2` refuses it, and [the mending of odd authorities](odd-authority-refused.md) left it alone. It also left frames of headers over 2 KB, such as a list of 130 nodes, and those with padding, a priority or a continuation.
That mending changed the value in place, and was sound only because its one letter was never longer. A longer entry could leave HPACK's table at the node before it left the client's.

## Fix
If a connection's first call has such an authority, `h2` gets all of its headers as literals, and the node keeps the client's table itself. Other connections are not looked at again.

We had thought that this needs a whole decoder, to know each entry's size. It does not. A table that takes each entry to be as small as it can be has all that the client's has, at the same indexes,
and the strings can be copied still in Huffman's code. A block that would grow beyond 16 KiB ends the connection.

Two shortcuts were weighed, by reading. A larger table at the node must be announced, and some clients then use all of it. To leave the header out means renumbering every later index.

## Checks
The script, `each_odd_authority_changes_if_the_first_does_however_the_bytes_are_cut`, and `entries_keep_their_indexes_and_a_short_block_cannot_grow_without_limit`.
