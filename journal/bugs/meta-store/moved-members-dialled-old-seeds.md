# Members that had moved dialled only their old seeds

## How it showed
Two of three members got new addresses, one at a time. After a stop of all three, those two never found each other, although their logs had the addresses.

## Cause
An address from the log was taken only if none was known, and the config's `seeds` came first. The simulated test of this case left the moved nodes out of the seeds.

## Fix
A seed's address is unconfirmed until the node answers there, calls us, or is on the live map. Until then, a dial that fails goes on to each address that was heard at second hand.

## Options not taken
- *The log wins over the seeds.* An operator who moves all nodes at once can tell them only by the seeds.
- *Keep trying old addresses for good.* A replaced machine that still runs there would be taken for the node.

## Test
`moved_members_dial_old_seeds`.
