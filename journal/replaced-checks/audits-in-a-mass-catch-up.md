# A mass catch-up no longer shares audits

`shards_of_twenty_replicas_keep_every_promise` demanded that one of its 11 seeds reach `checksum.audit_shared`. Its scene was made for that: donors' audits overlapped.
Since `AuditsByPairs` a donor audits with one partner, and shares nothing. The mark was then reached only by chance, and at 882d1703 by no seed. No promise was broken.

It now demands `checksum.passed_by_pair`, which is that scene's path. Its seeds, faults and checks are unchanged.
`many_verifications_at_once_all_get_every_digest` now demands `checksum.audit_shared`, in each of its ten seeds.

## Checked independently
A model that did not write the change found the checks as strict. Shared audits are now demanded only in a test without that simulation's faults.
