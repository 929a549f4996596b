# During `recover`, a parent took writes that its child never got

## How it showed
Both halves of an unfinished split were down. The parent went back to before the fork, and a store of the child was past it. The parent
acknowledged a write to one of the child's rows.

## Cause
The parent gave up those rows only if the child served. Otherwise it kept them until the fork was repeated, and that passes over a store
that has begun.

## Fix
It gives them up also if any running replica of the child has such a store. One that starts between the two halves' recoveries, which are
seconds apart, is still not seen (by reading).

## Tests
`a_parent_takes_no_write_that_its_unfinished_child_would_lack` failed without the fix on each of four seeds, and passes on 32.

## Cost
None.
