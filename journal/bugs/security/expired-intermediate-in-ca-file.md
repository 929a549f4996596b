# An expired intermediate in `ca.pem` went on vouching

**Found by** an independent tester (a model). Its clients were served, on open connections and on new ones.

## Cause
Each certificate in `ca.pem` is a trust anchor, and webpki ignores an anchor's dates.

## Fix
An intermediate is an anchor only while it is in date. When one ends, the next reload makes the trust anew, and so every connection is checked again.
If no anchor is left, one with no key stands in. A failed reload would have kept the old trust.

A root's dates still do not count, as in RFC 5280.

## Cost
A cluster that runs below an expired intermediate must renew it before the upgrade.

## Test
`a_trusted_intermediate_counts_until_it_expires_even_if_it_is_the_only_authority`.
