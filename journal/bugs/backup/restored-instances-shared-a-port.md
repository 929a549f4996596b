# Two restored instances shared a port

Found by an independent tester (a model).

## How it showed
Two instances had ports ten apart, and were restored onto nodes of one machine, whose ports are ten apart too. An address that was listed for one served the other.

## Cause
A restore copied the offsets of their ports with no check.

## Fix
Once the nodes have joined, the restore is refused if an instance would have the address of another, or one of a node's own.
To give it another port would send its old clients to the wrong instance.

## Cost
Those nodes are founded by then, and must be emptied. A node that joins later on a shared machine is still not checked. An instance whose port would be out of range is restored with none, and has to be restored alone.

## Test
`restored_instances_share_a_port`.
