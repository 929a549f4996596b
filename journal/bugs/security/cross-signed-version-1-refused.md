# A certificate of version 1 below a cross-signed intermediate was refused

**Found by** the author of [the fix before](version-1-from-an-intermediate.md).

A client showed two certificates of its intermediate, the first from a root that the node does not trust. The node followed only the first issuer that fitted, and refused it.

It now searches breadth first. Each intermediate is taken once, at its least depth, which suits any limit on a path's length best. So the search stays small, whatever a caller shows.

The test is `a_certificate_of_version_1_counts_through_a_cross_signed_intermediate`.
