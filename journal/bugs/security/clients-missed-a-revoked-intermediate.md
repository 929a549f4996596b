# The Python and Go clients missed a revoked upper intermediate

**Found by** an independent tester (a model), in Python. Its fix's author then found it in Go, for a node that shows no chain.

## How it showed
The root issued A, A issued B, and B the node's certificate. With all three in `ca.pem` and A revoked, new clients wrote to the node.

## Cause
They checked the verified chain, which ends at the first certificate that is in `ca.pem`.

## Fix
They go up from the node's certificate through every issuer that it shows or that is in `ca.pem`. An issuer is known by its signature, so a revoked intermediate does not shut out a successor with its name.

## Cost
A few more signatures are checked for each connection, once a list names anybody. The Python client needs `cryptography` 42 in place of 38.

## Test
`python_misses_revoked_upper_intermediate`, for both clients.
