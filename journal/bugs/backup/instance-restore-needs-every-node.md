# An instance could not be restored while a node was dead

Found by the customer's list: `instance_restore_needs_every_node`.

## How it showed
With one of five nodes lost, `instance drop` succeeded, and every `instance restore` failed.

## Cause
The builder was chosen by the shard's number, dead or not, and the command then waited for every replica.

## Fix
The builder is the first in that order that answers. The command waits for a majority, and for every other replica that is up.

## Cost
A dead replica is waited for for 10 s.

## Tests
The script.
