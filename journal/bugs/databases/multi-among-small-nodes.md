# A valid multi failed among nodes of 2 KB

Found by the customer's list.

## How it showed
18,000 creations below a node of 2,000 bytes failed with `BadArguments`. So did 10,000 deletions of such nodes.

## Cause
Data of up to 2 KB shares its node's row. Each step wrote the parent's row again, and a command may write 32 MB.

## Fix
From format 6, once a command has done a quarter of its work, a parent's data moves to the row that large data has. Short commands leave it, so most reads still take one look-up.

## Deletions
A deletion also rewrites the sibling that moves into its slot. So over about 15,000 deletions among siblings of 2 KB still failed.
From format 8, once a command's moves have rewritten 12 MB, each further move notes its slot in a row of its own, and does not read the sibling. The totals count those rows, so while there are none no deletion looks for one.

The first version did so once the command had done a quarter of its work. That made long multis of small nodes dearer than before, and their look-ups were out of order.

## What is left
- 38,000 deletions of such nodes pass, and 45,000 use up the work of all parts. Only paths of under ten bytes fit so many in a request.
- A multi whose steps each change a *different* parent of 2 KB must write each of those, so over about 15,000 fail. To allow more would let one command hold 100 MB.

## Cost
Such a parent's data takes two look-ups, until it is next set.

## Tests
`zk_multi_among_small_nodes`, and `a_long_multi_keeps_the_data_of_the_parent`. `the_longest_multi_may_delete_nodes_of_two_kilobytes`, and `the_nodes_that_a_long_multi_has_moved_are_listed_and_deleted_like_any_others`.
`the_longest_multi_may_change_the_children_of_many_nodes_of_two_kilobytes` is expected to fail.
