# A certificate of version 1 from an intermediate was refused

Found by its author, as a cost of [the first fix](version-1-client-refused.md).

## How it showed
The node refused it unless the intermediate was in `ca.pem`, though the client showed the whole chain.

## Cause
Only a direct issuer was looked for. webpki cannot check the rest of the path either, since it takes no authority as the end of one.

## Fix
The node follows up to six shown intermediates to an authority. Each must be an authority, in date, within its path length, allowed to sign certificates and to serve clients, and free of unknown critical extensions.

## Cost
It took the first fitting issuer at each step, which [refused cross-signed ones](cross-signed-version-1-refused.md). A path with name constraints is still refused.

## Tests
`a_certificate_of_version_1_counts_through_intermediates_that_may_issue_it`, with nine refusals.
