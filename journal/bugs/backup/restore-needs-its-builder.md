# A whole restore never ended once a node had died

Found by the customer's list: `restore_needs_its_builder`.

## How it showed
With four of five nodes up, every repeat failed with "every named member must be running".

## Cause
A repeat founded the MetaStore again. Behind that were [a fixed builder, and a wait for every replica](instance-restore-needs-every-node.md).

## Fix
A repeat whose record is on the map skips the founding. The token floor was chosen at each attempt, so a second builder would have made another store than the first. The record now keeps the first choice.

## What went wrong
The script still failed. A lone donor waits 30 s for a second opinion on its store, except from nodes that are given up, and it looked only once at which those are.
It now stops waiting for a node as soon as that is given up.

## Tests
The script. It now also ends the first command, since that may succeed in spite of the death.
