# A valid multi failed among nodes of 2 KB

Found by the customer's list.

## How it showed
18,000 creations below a node of 2,000 bytes failed with `BadArguments`. So did 10,000 deletions of such nodes.

## Cause
Data of up to 2 KB shares its node's row. Each step wrote the parent's row again, and a command may write 32 MB.

## Fix
From format 6, once a command has done a quarter of its work, a parent's data moves to the row that large data has. Short commands leave it, so most reads still take one look-up.

## What is left
A deletion also rewrites the sibling that moves into its slot. So over about 15,000 deletions among siblings of 2 KB still fail.
By arithmetic, a row apart for the slot would only double that, since to read both nodes then uses up the work of all parts. To allow more would let one command hold 100 MB.

## Cost
Such a parent's data takes two look-ups, until it is next set.

## Tests
`zk_multi_among_small_nodes`, and `a_long_multi_keeps_the_data_of_the_parent`. `the_longest_multi_may_delete_nodes_of_two_kilobytes` is expected to fail.
