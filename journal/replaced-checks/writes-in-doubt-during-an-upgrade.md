# Checks that changed when writes in doubt came to be refused during an upgrade

See [the bug](../bugs/backup/doubt-in-an-upgrade-went-unnoted.md).

| check | change | why |
| --- | --- | --- |
| `upgrade_in_doubt_restores_later_write` | The overwrite may be refused, if it is told that the clocks disagree. The verdict is the same. | That is the fix. |
| `upgrade_in_doubt_renews_ttl_node_short` | The session is opened before the doubt, so that its renewal is what is judged. To keep it connected, the clock is set back after the quiet 8 s, without a restart. The clock is corrected before the node is read, and not after. | To open a session is a write. |
