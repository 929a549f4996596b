# 0.7.0 refused its own backup after an upgrade

From the customer's list. Between format 8 and the first whole point, copies of the map for moments got fields of format 8. 0.7.0 reads every copy, and refuses an unknown field.

## Fix
Those copies leave out sealed secrets, quotas, the note of TLS and the floor of drops. This build takes all but the last from the newest point.

## Cost
If the cluster is lost before its first point is stored, its copy lacks those too. A restore by 0.7.0 has no secrets for SASL. An archive that 0.8.0 has written to stays unreadable for 0.7.0.

## Test
`old_release_refuses_its_moments`.
