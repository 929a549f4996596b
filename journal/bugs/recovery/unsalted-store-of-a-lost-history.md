# Open: an unsalted store of a lost history plays on while the checksum layer is off

Found by the customer's list, from reading. `a_lost_store_is_not_put_in_a_backup_during_an_upgrade_without_the_checksum_layer` now shows it, and is expected to fail.

## Cause
Before format 3 a store has only a position. If most disks go back and the log passes that position again, the one store that did not go back fits the log by every sign that it has.
Only a comparison of rows can tell, and the operator has switched that off. By reading, its wrong rows outlast the upgrade, until the layer is switched on.

## Options
None was built.

| option | verdict |
| --- | --- |
| Take no snapshot of an unsalted store for a backup while the layer is off. | The store still serves, and is shipped once its log is salted. |
| An unsalted store does not serve while the layer is off. | Every upgrade of such a cluster becomes an outage, and the old build's nodes serve that store all the same. |
| Compare the rows once as a log is salted, in spite of the switch. | This would end the damage with the upgrade, and is the one to try. It does nothing for the time before. |
