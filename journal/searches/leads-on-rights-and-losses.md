# Three leads of the customer's list on rights and losses

Each was tried on the unchanged program of 0.8.0, and each is a bug.

| lead | what the script showed | script | fix |
| --- | --- | --- | --- |
| A restarted node may borrow a revoked right from a stale lender. | It does. The node had confirmed the removal, so the command had not named it. | `restarted_node_borrows_revoked_right` | [a note on the disk](../bugs/security/restart-forgot-the-grants.md) |
| Audit actions are cut at 4,096 characters, which can hide a grant. | It can. So can 64 KiB of spaces after the request, which the lead did not know. | `audit_cuts_long_action` | [nothing is cut](../bugs/security/audit-log-was-neither-whole-nor-true.md) |
| A shard that went back takes duplicates, or holds a dropped table, also after `restore --allow-behind`, or while the table's first shard is down. | After the restore 24 rows got one unique value, and partitions stayed held. With the first shard down 13 did, and nothing would have ended that. | `restored_shard_behind_misses_changes`, `recovered_shard_needs_no_first_shard` | [settings that are due](../bugs/recovery/shard-served-before-it-had-its-settings.md) |
