# Showing that the checks can fail

## The problem
A simulation that passes may only be blind. So we plant the bugs that others shipped, one at a time,
and insist that each is caught.

## How
Switches in the code, behind a feature, would put thirty wrong branches in front of every reader.
So a trap is a patch of a line or two in `sim/traps/`, which names a check and how it must fail.
`sim/traps/plant` applies each to a copy of the tree. Patches have no lines of context, so that only
a change to the very line breaks one, and a test says when that has happened.

At first any failure counted, and two traps were "caught" falsely: one by a real bug in the MetaStore
that the same seed hit without it, and one because our patch broke something else. Now a patch names
its checker, and the failing seed must pass without the trap.

## Results
Numbers up to 22 follow the list of traps in the research notes; the rest are our own. Seeds count from zero, and
move with any change to the code.

TABLE

## What we learned
- Trap 15 as others had it, an acknowledgement before apply, cannot be written here: the stack hears
  of success only by playing the entry. We planted its mirror, a refusal of a write that was sent.
- Trap 23 (an outage counts as silence) passed 2,000 seeds and the two tests named for it. A long
  outage also ends the judge's term, which resets the count a second way, and the simulated clients
  try every node, the judge's too. A new test has a short outage.
- Trap 24 passed 1,000 seeds. A write must fail while the next on its connection succeeds, which takes
  overload, and the simulation has none.
- Trap 20 had no test. Trap 18 trips over that very check before any client sees a stale read.
